# A founder's rollback went unnoticed by peers of d32179ec, and emptied peers were called lost (GX5, GX4)

**Found by** an independent test of the mends of [GB4](a-founder-put-back-before-its-election.md) and [GB1](advice-to-drop-the-good-disks.md).

**How it showed.** GB4 remained if the other two coordinators of the restore ran `d32179ec`: acknowledged reports were 404, and `status` passed (GX5).
An operator who moved the others' folders aside, when the founder rightly said to, was then told that reports may be lost (GX4).

**The cause.** The proof that a founder has passed its gate is saved by whoever copies it, and that release saves none. And the founder remembered how many writes the emptied disks had made.

**The fix.** A founder stays at its gate, and gives no page, until its empty peers run today's release. The writes of a store that has no log yet are not counted against it.
The same test noted that a node which waits for a copy wrote at each try, and so could look old. It now writes only if its term or its verdict changes. That has no test of its own.

**What it cost.** A restore or a resize needs one release on every coordinator, and `status` says so. Those of `d32179ec` would also have given 404 for a file that the restore went past.

**Tests.** `TestAFounderWaitsForPeersOfTheLastReleaseToBeUpgraded`, `TestEmptyingTheOthersBeforeTheFirstElectionIsNoLoss`.
