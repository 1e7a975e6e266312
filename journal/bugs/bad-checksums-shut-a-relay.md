# Four packets a second from a stranger shut a relay (R1)

**How it showed.** After 16 UDP packets with a bad checksum, an idle relay had a health of 0.03 and refused new calls.

**Found by** the independent review of `a965b38`.

**Cause.** Linux counts such a packet as a socket's drop, and the relay took every drop for its own loss.

**Fix.** In each interval it takes off the host's bad checksums, and counts no more than the host's full buffers (`server/host_linux.go`).

**Test.** `TestAFewPacketsWithBadChecksumsDoNotShutARelay`, which is the first case, and `TestWhatAnotherProgramLosesDoesNotShutAnIdleRelay`.

**Cost.** Two small files are read with each report of load. Without `/proc` every drop counts, as before.

**Review.** The trial fix compared totals since the start. So once another program's socket had overflowed, the attack worked again for as many packets. The second test shows that, and fails with the trial fix.

**What failed.** The bound by full buffers was not enough. The first test failed once in CI, and the second shows how that can be: another program's socket overflows in the same interval. Taking off the bad checksums mends that, and has had no review.
Since those are the whole host's, a flood of them at another port can hide as many of the relay's own drops.
