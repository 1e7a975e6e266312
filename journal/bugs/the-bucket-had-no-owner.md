# The bucket had no owner

K4, K5, K7. Known, and shown on real processes by a review of the known issues.

**How it showed.** A trial restore with a shorter retention deleted the live cluster's files. Two clocks that were weeks ahead expired everything. With `--bootstrap` left on, a cluster that had lost every disk started empty.

**The cause.** Whoever had the folder's name deleted there, by its own positions, clocks and settings, and nothing in the folder spoke for its cluster.

**The fix.** [A claim in the folder](../every-file-is-accounted-for.md), with its costs. Files go by date alone, past the longest retention of any claim. No date counts that is later than the storage's own, from its `Date` header. No cluster is formed over a folder in use.

**What is left.** With no bucket, nothing outvotes most clocks, or remembers a cluster.

**Tests.** `TestATrialClusterOnlyReadsTheLiveOnesBucket`, `TestClocksThatAreWeeksAheadOfTheBucketsExpireNothing`, `TestNoNewClusterIsFormedOverAnothersBucket`, `TestNothingIsSealedIntoAFolderThatLacksTheClustersFiles`.

## Who is alive (the rest of K4, OT1, OT3)

An independent test of the operator's procedures found the last two.

| | How it showed | The cause | The fix | Test |
|---|---|---|---|---|
| K4 | A trial sealed into the live folder once the live cluster had been down for hours. | It forgot that it had seen that one at work. | Each node saves that, and then only an operator's object frees the folder. | `TestATrialThatHasSeenTheLiveClusterSealsOnlyOnceItIsToldThatThatIsGone` |
| OT1 | Putting a file back stopped sealing for four hours, in which a trial took over. | Any write of an earlier cluster's file passed for a sign of life. | Only its last file counts, unless its claim names that. For the folder's owner, it must hold reports from after the owner's claim. | `TestAFileThatIsPutBackIsNoSignThatItsClusterRuns` |
| OT3 | After a resize, a shorter retention deleted no file, and `status` passed. | Every file was kept for the longest retention of any claim. | A cluster that stopped before this one's claim holds none of this one's files. For its own, `status` fails and names that same object. | `TestFilesThatOutliveAShortenedRetentionAreToldOfAndGoAsTheStatusSays` |

**The cost.** Whoever starts a restored cluster before stopping the old one must make one object before it seals.

**What no design can mend.** A trial that never sees the live cluster write has the same backup, settings and bucket as a true restore, which must seal and delete. A live `d32179ec` writes only when it has reports to seal, and never states its retention.
When the live cluster returns, it has the same disks and bucket as one that was put back to before a true restore, which must take that one's reports in.
