# Two sound coordinators copied a step that was never committed (GB2)

**Found by** an independent test of the mend of WI2, which caused it.

**How it showed.** The leader began to take a silent coordinator out, just as the other was killed. It was then stopped, and restarted on a full disk. The two sound ones elected nobody until it had room.

**The cause.** They copied all of its log, though it had shown that the last entry was never committed. That entry took away the vote of one of them.

**The fix.** A node copies only as far as the last entry that may have been committed. Copying nothing where its own log is long enough would not do: the silent one is behind, and would still copy the step.
The gate's model now cuts a copy short by the real rule, in about 250 of 5,000 plays of each size, and loses nothing.

**What it cost.** Nothing. If the leader crashes at that moment, the step may have been committed, and the others must wait as they do in U2.

**Tests.** `TestNobodyCopiesFromAFullDiskAStepOutThatWasNeverCommitted`, `TestCopyingTheLongestLogAtTheGateLosesNothing`.
