# One report that was dated ahead stopped all sealing and expiry (M5)

**How it showed.** With one coordinator out and another's clock an hour ahead, a report was stored. Nothing after it was sealed or expired until that date came, and the status said ready.

**Found by** the independent review of `a965b38`.

**Cause.** Of two clocks the leader dates by the later. Sealing and expiry go in order, and stop at the first report that is not due.

**Fix.** When the log's time jumps back by over a minute, the archive notes that all reports so far were stored by then. Each later jump forward moves that bound by as much, since it may have been the jump back that was wrong.

**Test.** `TestOneReportThatWasDatedAheadDoesNotStopSealingAndExpiry` fails without the fix. `TestClocksThatWereBehindForAWhileExpireNothingOnceTheyAreRight` guards the other way.

**Cost.** Two numbers in the archive's summary. Reports from before a jump back are kept longer by the length of later outages.

**Review.** The first fix set the bound to the present at any jump, and an outage of a minute is one. So a cluster that was down once a month never expired the report, or any after it.
`TestAReportThatWasDatedAheadExpiresThoughTheClusterIsOftenDown` failed with that fix, and passes now. A second wrong clock within the retention still starts the wait again, once.
A second, independent review ran the first case with real processes: the report that was dated an hour ahead and the ten after it were sealed within 8 s, and had expired within 16.
