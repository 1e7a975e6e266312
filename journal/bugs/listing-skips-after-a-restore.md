# After a restore, a listing that went on skipped reports in silence (K15)

**How it showed.** A follower had read 200 reports, and a backup of the first 100 was restored. Of 150 that were acknowledged after that, it was shown 50.

**Found by** an independent review of the operator's tools, with real processes.

**Cause.** `next` was a bare position, and a store that is put back gives that to another report.

**Fix.** `next` also has a checksum of the last report's id and date. If the store has no such report there, it answers 409, and says to begin again (`listing.go`).
The cluster's id would have been cheaper, but disks that come back from snapshots keep it, and a resize does not.

**Test.** `TestAListingSkipsNothingInSilenceOnceTheStoreIsPutBack`.

**Cost.** `next` has a new form. Each page reads one more report, and among sealed reports the part before it, so an export fetches up to twice as much from the bucket. That was not timed.

**Tried.** An independent review followed the listing on real processes, at random coordinators, through 130 kills, restarts and wipes, and went on from 82 cursors after their reports were sealed: nothing was skipped, repeated or wrongly refused. After a restore the old cursor got 409 everywhere, also once new reports had passed it.
