# A call could not fail over to a relay that was replaced or moved meanwhile (J1, J2)

**How it showed.** With real processes, the idle relays were replaced during a call, and 15 s later the one in use was killed. With a new id at the old address, as after `keys revoke`, the call often never played again (J1). With the old id at a new address, it stopped for 1.6 to 7.4 s (J2). With new ids and addresses for 5 to 19 relays, it stopped for 8 to 14 s.

**Found by** an independent review of operations.

**Cause.** A reply was checked only with the key of the first relay that a party knew at its address, so the newcomer could never answer. And a relay's news cannot move another relay, since it may be a lie, but the party asked no coordinator until the failover had failed. News of new relays comes one at a time, and not at all once ten are known.

**Fix.** A reply that fails that check is tried with any other relay at the address, and the one that signed it has the address from then on. A party asks its home about a standby that has been silent for 5 s.
If a silent relay is said to be elsewhere, it counts as unhealthy, and the party says Hello within 2 s, without waiting for news. So it does if it knows over three relays, and only its home has answered for 5 s. It does so again after 10 s at the soonest, and then ever less often.

**Test.** Both cases of `TestACallFailsOverToARelayThatWasReplacedMeanwhile` fail without the fix, and so does `TestACallFailsOverThoughAllItsOtherRelaysWereReplaced`. With the review's real processes and 2 to 20 relays, the longest gap in 3, 16 and 4 runs of the three cases was 266 ms.

**Cost.** A relay that moves draws one Hello from each party that hears of it, and so does the loss of both of a call's standbys. A stolen relay can draw one from its own parties every 10 s, for a while.

**What failed.** The first form passed that test, and still failed with real processes. A standby that ignores only probes is never found down, so its news was not heeded. And a party that hears only one relay leaves its Hellos waiting at the coordinators, so the list did not come. `TestACallLearnsThatItsSilentStandbyHasMoved` is for the second of those.

**While no coordinator answers (K78).** Only a coordinator could move a relay, so one that moved then was as good as dead. Once a party has asked for the list in vain for a second, it now tries the address that the news gave.
That may be a lie, so while the relay stays silent the two addresses take turns of 5 s, and a coordinator's next word of it ends the trial. At first any list did, even one that lacked the relay, and an independent test (RX2) saw a call sent back to the dead address. Such a relay now stays where it answers, trusted no more than one that is known only from news: `TestAListThatLacksARelayDoesNotUndoItsMove`.
`TestACallFailsOverToARelayThatMovedWhileNoCoordinatorAnswered` has lost its mark, and `TestAFalseWordThatASilentRelayHasMovedDoesNotLoseIt` is new.

**What remains.** A party takes about 10 s to learn of a move, so a relay that moved within that time counts as down. It was down, for its restart. If no relay hears a coordinator either, nobody can tell the party. A browser reaches only relays that a coordinator named.

**Tested.** An independent review read both mends, and ran 10 real calls, over UDP and TLS, while the busiest of two relays was killed and replaced every 16 s: four times with a new id at its address, and four with its id at a new one. No picture stopped for over 0.8 s. More than three relays were not tried.
