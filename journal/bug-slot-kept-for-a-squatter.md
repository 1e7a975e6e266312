# A slot that was kept for a squatter held up a failover (P14)

**How it showed.** `TestNothingThatOtherTokensDoDisturbsTwoWhoTalk` was run on 1,000 new seeds with each of its four faults. Three squatted failovers took 1.7 to 2.6 s (seeds 1529, 1670 and 1702), though nobody had a copy of a token.

**Cause.** A party that is moved to an [annex](bug-two-pairs-in-one-seat.md) leaves its slot empty for 4 s. One whose peer sat beside such a slot was sent there, was refused, and opened no annex of its own.

**Fix.** Such a slot no longer counts as room beside a friend. The party opens its annex, and its peer is moved to it.

**Test.** `TestASlotThatIsKeptForOneWhoMovedKeepsNobodyFromItsPeer`, which fails without the fix. The three seeds pass.

**Cost.** The pair may hold one more seat for those 4 s. No format changed.

**What else showed.** That run was made because the test had once said that an intruder "was let in", on code that was never kept. It said so in 1 of the 4,000 (`none/1046`), and nobody had been.
A device with a good token and a name of its own had been given the free slot 3, was heard, and left. One of the two then made room into slot 3, and the test compares with the slots that they have at the end.
That move paused a voice for 102 ms, and in `none/1444` the arrival of a third party did for 104, where the test allows 100. The test was left as it is.
