# A founder that was put back before the first election went unnoticed (GB4)

**Found by** an independent test of the mend of OT2.

**How it showed.** The first coordinator of a restore was killed just after the others had copied it, and rolled back. It led, and gave 404 for seven reports that were acknowledged afterwards.

**The cause.** A disk is known to be old by what its peers have saved of its count of writes. An empty peer did not note that count at its gate, and saved nothing more until Raft began.

**The fix.** A node notes the counts as it joins, and one with no log saves them before it copies anything. The first alone would not do, since it may pass its gate before the founder does.
The founder also gives no page for a refill until it has passed its own, since the asker may last have heard from its earlier process. Refusing every page stopped upgrades, whose copies come first.

**What it cost.** An fsync or two before an empty disk's refill.

**Test.** `TestAFounderThatIsPutBackBeforeTheFirstElectionNumbersReportsAsTheOthersDo`.
