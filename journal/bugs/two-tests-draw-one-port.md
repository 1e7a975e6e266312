# Two tests could be given the same port (G6)

**How it showed.** A coordinator in a test could not start: "address already in use". It was 1 of 46 runs, on a machine that ran many tests at once.

**Found by** stressing the new tests of [V2c](delete-outruns-a-slow-coordinator.md).

**Cause.** `ports.Free` drew ports that nothing listened on. That includes those of another test's nodes, before they start and whenever they are stopped. Who had this one was not traced.

**Fix.** On Linux it also claims each port, by an abstract socket that lasts as long as the process, and passes over those that are claimed.

**Test.** `TestNoAddressIsGivenOutTwice` fails without the fix.

**Cost.** One open file for each port.

**It came back** once in CI, on a busy machine: a coordinator that was started just after it had stopped found its UDP port in use. That was not reproduced. By reading, either its own last socket outlived its closing for a moment, or another test was trying that port.
A coordinator now waits up to a second for a port, which covers both: `TestACoordinatorWaitsAMomentForItsPort`. One whose port is really taken says so a second later.

**Review.** An independent review read that, and 11 times restarted three real coordinators without waiting for the killed or stopped ones to end. All came up.
