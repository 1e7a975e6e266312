# Webhooks that were still to be sent were lost with the disks (K10)

**How it showed.** After a restore, 250 of 1,250 reports were never told. And with the receiver down, all that waited was lost by a restore, or by replacing each disk in turn.

**Found by** the independent review of `a965b38`.

**Cause.** What was owed was written only in each coordinator's own spool and cursor. A new disk began a thousand reports before the end, and took it that the others had told the rest.

**Fix.** Reports: the store keeps `Untold`, the first whose webhook may still be owed. The leader puts its own figure in the entry that it already writes each second, so it is in refills and backups.
A coordinator starts there if its disk is new, its cursor is another cluster's, or a file of its spool is damaged.
Joins and leaves need no majority, so they stay out of Raft. Each coordinator copies those that wait at the others: when it starts, and for as long as the receiver fails. It is not ready until the first copy is done. A backup holds them too.
One that is stopped first gives the others what they have not copied.

**Test.** `TestNoDocumentedProcedureLosesWhatWasAcknowledged` keeps the receiver down through an upgrade, three new disks, two resizes, a restore and a rotation of the key, and then wants every webhook. With the first fix alone, 775 never came.
`TestOnlyReportsThatWereDeliveredCountAsTold` and `TestANewDiskTakesUpTheJoinsThatWaitAtAnotherCoordinator` test the parts, and `TestEveryReportIsToldThoughEveryDiskIsNew` is the first case.

**Cost.** One number in the log's entries, in pages and on disk; the spool's files have other names. Each coordinator asks each other four times a second. While the receiver is down they read each other's retries, up to about 512 kB a second,
keep up to 100 MB of ids, and copy a whole spool before a restart is ready. Those are by reading, and not measured. A stop may take 2 s longer. One report that the receiver always refuses holds `Untold` back for seven days, so a new disk may then send many again.

**What failed.** Copying only when a disk is new lost 32 joins in that test. We took them to be those that a restarting or stopped coordinator had not heard; copying all along ended it.

**Review.** The first fix only looked further back, to before the process had started. That is kept for a store that has never had a receiver.
A second, independent review stopped a coordinator before its first try, as replacing its disk does, and the joins that only it had heard were lost. Hence the giving: `TestACoordinatorThatStopsPassesOnTheJoinsThatOnlyItHeard` fails without it.
A third broke both the copying and the giving. Files are numbered from the date, so after a restart with an earlier date the others asked for files past every new one, and those counted as copied.
Such a place now stands for the start: `TestJoinsAreCopiedAndPassedOnThoughTheDateHasGoneBack` fails without that. The case was not run with real processes. A fourth read that change, for dates that step either way and for an old disk, and found nothing.

**Still open.** What is left of K10b has [its own page](join-on-one-disk.md).
