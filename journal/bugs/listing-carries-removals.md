# The list of live calls got 503, as it carried every room's removals (G21)

**How it showed.** With 999 live rooms that each had 90 earlier removals, and coordinators 150 ms apart, the first `GET /v1/live` after a start got 503, 9 times of 9.

**Found by** an independent review of the fix for [V2c](delete-outruns-a-slow-coordinator.md), which caused it.

**Cause.** A `DELETE` needs its call's removals from each coordinator, and every question about calls was answered with them: 8 MB for a page.

**Fix.** Only a `DELETE` asks for them.

**Test.** `TestAListingDoesNotCarryRemovalsBetweenCoordinators` fails without the fix. The review's case now gets 200 in 9 of 9, and takes 0.6 to 1.1 s.

**Cost.** The question between coordinators has one more field.

**Review.** An independent review read the fix, and removed ten parties on real processes, among 150 other removals, with coordinators restarted, wiped or paused. Each fell silent, and its token stayed out. The large listing was not run again.
