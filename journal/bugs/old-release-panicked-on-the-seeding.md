# After going back, d32179ec panicked on a new roster's removals (DR3)

**Found by** [a drill](../drills.md) with a million removals.

**How it showed.** Within ten minutes of a restore, the cluster went back to `d32179ec`, and each coordinator panicked as it replayed the roster's log.

**The cause.** It is that release's [ST1](seeding-a-new-roster.md), on entries that today's had written. At each 100,000th removal a new roster folds those that are older than that one, which may be earlier in the same entry.

**The fix.** An entry has its calls in the order of their newest removals, latest first. No removal can then fold away all of an earlier call's. `Apply` is as it was.
A snapshot after the seeding would not have covered a coordinator of that release which is running meanwhile.

**What it cost.** Sorting each thousand. A restore by `d32179ec` itself still panics, as may one in which such a coordinator offers removals too.

**Tests.** `TestNoEntryThatSeedsARosterHasItsOwnCallsFoldedAway`, and the last step of `scripts/drill large`.
