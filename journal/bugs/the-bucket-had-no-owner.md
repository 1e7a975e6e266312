# The bucket had no owner

K4, K5, K7. Known, and shown on real processes by a review of the known issues.

**How it showed.** A trial restore with a shorter retention deleted the live cluster's files. Two clocks that were weeks ahead expired everything. With `--bootstrap` left on, a cluster that had lost every disk started empty.

**The cause.** Whoever had the folder's name deleted there, by its own positions, clocks and settings, and nothing in the folder spoke for its cluster.

**The fix.** [A claim in the folder](../every-file-is-accounted-for.md), with its costs. Files go by date alone, past the longest retention of any claim. No date counts that is later than the storage's own, from its `Date` header. No cluster is formed over a folder in use.

**What is left.** With no bucket, nothing outvotes most clocks, or remembers a cluster.

**Tests.** `TestATrialClusterOnlyReadsTheLiveOnesBucket`, `TestClocksThatAreWeeksAheadOfTheBucketsExpireNothing`, `TestNoNewClusterIsFormedOverAnothersBucket`, `TestNothingIsSealedIntoAFolderThatLacksTheClustersFiles`.
