# Four packets a second from a stranger shut a relay (R1)

**How it showed.** After 16 UDP packets with a bad checksum, an idle relay had a health of 0.03 and refused new calls.

**Cause.** Linux counts such a packet as a socket's drop, and the relay took every drop for its own loss.

**Fix.** In each interval it counts no more than the host's count of full buffers rose by (`server/host_linux.go`).

**Test.** `TestAFewPacketsWithBadChecksumsDoNotShutARelay`, which is the first case, and `TestWhatAnotherProgramLosesDoesNotShutAnIdleRelay`.

**Cost.** Two small files are read with each report of load. Without `/proc` every drop counts, as before.

**Review.** The trial fix compared totals since the start. So once another program's socket had overflowed, the attack worked again for as many packets. The second test shows that, and fails with the trial fix.
