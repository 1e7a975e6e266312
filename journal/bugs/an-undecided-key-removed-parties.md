# A key that no majority had could remove parties

**Found by** CI, where `TestAKeyThatOnlyOneCoordinatorHasOpensNothingThere` failed once under the race detector. It was no flake.

**How it showed.** A backend's key was in `backends.pem` at one coordinator of three. `DELETE /v1/live/c1` with its token got 204 there. `2af154d0` has the same code.

**Cause.** A removal was refused only if the roster knew that a majority lack the key. With one coordinator for it, one against and the third not heard, the key is undecided.
That lasts a moment in a new roster, as in the test, and for as long as the third is down. Joins and listings already asked for a majority's word.

**Fix.** A removal asks for it too. A request waits up to 2 s for a new roster to decide, so that a good key is not refused just after a start.

**Test.** `TestAKeyThatNoMajorityHasRemovesNobody` keeps the third coordinator down. It failed without the fix, and passed with it. Its first form passed without the fix too, since the leader goes by a silent member's last word for 10 s.
