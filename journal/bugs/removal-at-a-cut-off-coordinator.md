# A DELETE said 204 while a coordinator still took the token (A11)

**How it showed.** A `DELETE` got 204 while one coordinator was cut off. Half a second after the cut healed, that one accepted the removed token (plays `chaos` and `evictions`).

**Found by** the independent review of `a965b38`.

**Cause.** 204 meant a majority, and any one coordinator admits a party.

**Fix.** One that is cut off cannot know of a later removal. Either it stops admitting, or the `DELETE` says so. The first would end all new calls whenever two of three are down, so we chose the second.
204 now means that every coordinator has the removal in force. Otherwise the answer is 202, with the ids of those that were not reached.
And a coordinator that has not heard from a majority for that second tries the others, on new connections, before it admits anyone. So one that was paused, or whose cut has healed, catches up first.

**Test.** `TestADeleteNamesTheCoordinatorThatItHasNotReached`, which gets 204 without the fix, and `TestACoordinatorThatWasPausedTakesNoTokenThatWasRemovedMeanwhile`, which fails without its second part. `TestARemovalOutlastsTheCoordinatorThatTookIt` removes with one node dead, so it now waits for a leader and expects 202.
Other tests that remove a party now ask until they get 204, since an election or a late coordinator gives another answer.
The audit's `removals` starts its 2 s at a 202 as at a 204.
In the play `evictions` the token was accepted after a pause, a healed cut and during a cut with only the first part. With both, on another seed, it was accepted only during the cut, and played nothing.

**Cost.** While any coordinator is down or cut off, each `DELETE` takes a second and gives 202, though it is in force at once. A backend that needs certainty must ask again until 204.
A coordinator whose peers are silent takes up to 0.85 s longer to admit a party, or 0.1 s if their machines refuse connections. Each asks each other five times a second.

**Review.** By reading: a follower counts only once it asks for what comes next, and a cursor from before a restart counts for nothing, so a 204 is true with five nodes and with cuts in one direction too. The changed tests are as strict, except that those which ask until they get 204 start their 2 s at that answer.

**Fix, by way of relays.** Relays report to every coordinator twice a second, and often hear both sides of a cut. Each now takes every new removal from one coordinator to the others, sealed, so that it can neither read nor forge one (`coordinator/carried.go`).
The one that is cut off then refuses the token, and tells the parties that reach only it. `TestARelayCarriesARemovalToACoordinatorThatIsCutOff` has real processes, and fails without the fix.
Each relay gets about 150 bytes more for a removal from each coordinator, and keeps up to 4,096 for one that is down. The load was not measured.

**Review, of that.** An independent review read the carrying as a stolen relay would, and ran no attack. It cannot make or alter a sealed removal. One that it repeats is known already, or has expired and is dropped, so it fills no memory and voids no later token. It can only fail to carry.

**Still open.** If no relay hears both sides, that coordinator takes the token between the 202 and the end of the cut. Parties that reach any other coordinator still refuse its wearer.
`TestACoordinatorThatIsStillCutOffTakesNoTokenThatWasRemoved` shows it with real processes, and is marked.

No rule at that coordinator can pass that test and keep the promise that any one coordinator sets up calls. Run the test without its `DELETE`: the coordinator sleeps, and wakes to find two others dead. It has the same disk, clock and messages,
and now must admit the same token. A lease, or doubting the tokens from before the cut, only chooses the other promise to break. Nor can the call's parties carry it: one that knows of the removal already refuses the wearer, and one that does not has nothing to carry.
`TestAPartyThatACutOffCoordinatorLetsInHearsNobodyWhoReachedAnother` holds what is kept meanwhile.
