# Two sound coordinators copied a step that was never committed (GB2)

**Found by** an independent test of the mend of WI2, which caused it.

**How it showed.** The leader began to take a silent coordinator out, just as the other was killed. It was then stopped, and restarted on a full disk. The two sound ones elected nobody until it had room.

**The cause.** They copied all of its log, though it had shown that the last entry was never committed. That entry took away the vote of one of them.

**The fix.** A copy stops short of a change of members that was surely not committed. Copying nothing where a node's own log is long enough would not do: the silent one is behind, and would still copy the step.
The gate's model cuts copies short by the real rule, and loses nothing.

**What failed.** We first copied nothing at all past the last entry that may have been committed. An independent test of that found [two new waits](floors-above-the-copy.md).

**What it cost.** Nothing. If the leader crashes at that moment, the step may have been committed, and the others must wait as they do in U2.

**Tests.** `TestNobodyCopiesFromAFullDiskAStepOutThatWasNeverCommitted`, `TestCopyingTheLongestLogAtTheGateLosesNothing`.
