# An upgrade rested on one copy

OP1, OP2. Found by an independent test of the operator's tools.

**How it showed.** In the upgrade from `a965b38`, losing the founder while the others refilled lost most reports (OP1). Going back by `before-upgrade/`, and forward again, lost those from between (OP2).

**The cause.** Each node gave up its old disk on hearing that the founder had a new one. Nothing read the old files again.

**The fix.** A node copies the founder's store into its draft, with the first entry of its log, and only then swaps. Until then it answers from its old disk, so the rest can found again.
At each start, old files that have gone on are converted to a file in the data folder. The node is not ready until the cluster has stored what it lacks of that: reports with their dates, and removals.

**What was weighed.** Refusing to start would have left the operator to choose between two copies, each with reports of its own. So would upgrading afresh.

**What it cost.** A copy that is interrupted begins again.

**Tests.** `TestAnUpgradeSurvivesTheLossOfItsFounder`, `TestUpgradingAgainKeepsWhatBothReleasesStoredSinceTheFirstTime`.
