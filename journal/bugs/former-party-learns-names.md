# A former party learns the next patient's name (D11)

**How it showed.** A party of a call that had been ended stayed at the relay, shook hands with the next caller, and read the name in its badge. One whose token had only expired could do the same.

**Found by** the independent review of `a965b38`.

**Cause.** The seat and the call key depended only on the call's name. And each end showed its badge before it had seen the other's.

**Fix.** The seat and the key derive from the time of the call's last ending too, so its old tickets and key fit nothing. Places carry that time, so a desk that missed the ending learns it from a party, and moves whoever is not yet talking.
Tickets no longer carry it. And a party first shows a badge with no name, in its offer. It shows its name only to one that it may meet, which takes no more round trips.
The documents and `harborline up` no longer ask for a new name for each call.

**Test.** `TestAPartyOfAnEndedCallDoesNotLearnWhoComesNext` and `TestAPartyWhoseTokenHasExpiredDoesNotLearnWhoComesNext` fail without it. `TestTheNextVisitMeetsThoughADeskMissedTheEnding`,
`TestThoseWhoTalkInAVisitThatWasEndedStayAndStillHearOfRemovals` and `TestEveryVisitHearsOfItsEnding` guard against what a change of seats could break.

**Cost.** Places, tickets and offers change, so nodes and SDKs from before do not work with these. An offer is about 100 bytes longer, a grant takes a second signature, and a handshake one more check. Set-up time was not measured.
The longer packets drew the simulated calls anew: seed 39 of `TestRandomCallsBreakNoPromise` now passes, and seed 2, which failed by chance before (T3), has its mark.
Two who are talking on tokens newer than an ending that came late keep the old seat. A third is told `Apart`, until one of them dials again.

**Review.** An independent review read the nameless badge's path. A copy of another's badge draws an answer that only its owner can open. It found no way for an expired token to learn a name.

**Still open.** By reading: a caller whose first answer comes from a desk that has missed the ending is at the old seat until another desk answers.
What a former party could learn of [addresses](former-party-learns-addresses.md), and a removed one of [names](removed-party-spoils-a-handshake.md), was mended later.
