# The floors stayed above what had been copied (GX1, GX2)

**Found by** an independent test of the first mend of [GB2](copied-a-step-that-was-never-committed.md), which caused both.

**How it showed.** The leader stopped with entries that it could not commit, and restarted on a full disk. The other two elected nobody if one of them ran `d32179ec` (GX1), or if the full one died within a second of their start (GX2).

**The cause.** They no longer copied those entries, and still refused any candidate that lacked them. A floor was lowered only at a later survey that all had answered, and by `d32179ec` never.

**The fix.** They copy those entries again, up to any change of members. And a node lowers its floor at the gate itself, by the answers that let it pass. The model does both, and loses nothing in 10,000 plays of each size.

**What it cost.** Nothing.

**Tests.** `TestAFullDisksLogIsCopiedEvenWhereItWasNeverCommitted`, `TestTwoSoundNodesElectALeaderThoughTheFullOneDiesOnceTheyHavePassedTheirGates`.
