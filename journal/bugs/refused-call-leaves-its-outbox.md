# A refused call did not send the report that waited (DI12)

**Found** by a rerun of an independent test of disks and keys.

**How it showed.** After `keys inherit`, `harborline call` with an old token was refused, and its earlier report stayed in the outbox: 4 of 9 first dials, on loaded cores. It went by the fourth dial.

**Cause.** `Join` sends what waits in the background, until the call is closed. A refusal can come first.

**Fix.** The command resubmits for up to 5 s after a refusal. To have `Close` wait was rejected, since applications count on its returning at once. One that exits as soon as it is refused should call `Resubmit`.

**Cost.** A refused call takes 5 s to exit if its outbox has a report for a cluster that cannot be reached.

**Test.** `TestACallThatIsRefusedStillSendsTheReportThatWaits`.
