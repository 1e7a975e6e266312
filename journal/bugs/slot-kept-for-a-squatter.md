# Squatters kept a pair in different seats of a relay (P14)

**How it showed.** `TestNothingThatOtherTokensDoDisturbsTwoWhoTalk` was run on new seeds. Of 2,000 squatted failovers, six took 1.7 to 2.6 s, though no copy of a token took part.
In a seventh (2149) the pair was kept apart for over 5 s, and another device with a good token for the same name then took the party's place.

**Found** in development, in a run of the tests.

**Cause.** There were three, all in [annexes](two-pairs-in-one-seat.md). A party that is moved leaves a trace, which keeps its slot empty for 4 s.

- One whose peer sat beside another's trace was sent there, was refused, and opened no annex of its own (seeds 1529, 1670, 1702).
- A party's own trace kept it from being moved back beside its peer (2047, 2087, 2231).
- A third party had met the rival first. It, the rival and the peer sat in the annex that the party had once opened. The party could open no other, and did not ask for its slot there when the third had gone. Nor could the peer be moved without the rival (2149).

**Fix.** A Join goes to a friend's seat whenever its slot there is not taken, by the rule of any seat. A trace does not keep out its own holder. A token that has left its annex to others may open a second.
At first a party was moved alone if its group had somebody in a slot where it heard another. Liars could [abuse that](chain-keeps-a-pair-apart.md), so packets now pass between seats instead.

**Test.** `TestASlotThatIsKeptForOneWhoMovedKeepsNobodyFromItsPeer`, `TestAPartyIsNotKeptFromItsPeerByItsOwnTrace` and `TestAFriendsFriendDoesNotKeepAPartyFromItsPeer`. Each fails without the fix. The seven seeds pass, and so did 1,200 new ones.

**Cost.** A token with an accomplice can hold three seats at a relay, where it held two. No format changed.

**Review.** One independent review found P14b. Another read the second annex and the traces, had ten devices name each other at random (`TestAnyTwoWhoNameEachOtherAreCarried`), and found nothing more.

**What else showed.** Those runs were made because the test had once said that an intruder "was let in", on code that was never kept. Besides 2149, it said so in `none/1046`, of 1,000 seeds with each of the other faults, and there nobody had been.
A device with a good token and a name of its own had been given the free slot 3, was heard, and left. One of the two then made room into slot 3, and the test compares with the slots that they have at the end.
That move paused a voice for 102 ms, and in `none/1444` it paused for 104 as a third party came, where the test allows 100. The test was left as it is.
