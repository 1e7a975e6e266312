# Two tests of the store failed on a busy machine (T8)

**How it showed.** On three cores of a busy machine, beside nine busy loops, `TestAFullLinkBetweenFarCoordinatorsDoesNotStopTheStore` failed 2 of 8 runs, and `TestReportsAreStoredAndListedDuringAFloodOfHellos` 3 of 3.

**Found** in development, in a run of the tests.

**Cause.** The tests' own rigs. The far link's packets were carried by the process that also made 4,000 requests a second, and waited behind its goroutines. In the failed runs they were up to 480 and 1,135 ms late each way.
Those that had waited to be read then entered the link's queue at once, and were dropped, though the link was half empty.

The flood's coordinators had much less than the core each that the test means them to have, and answered so few Hellos that it found its flood too thin to show anything.

**Fix.** A process of its own, `harborline bench ferry`, carries the packets, at real-time priority where that is allowed. The flood and its coordinators run before other work, as far coordinators already did.
No link, load, limit or seed has changed.

**Test.** Beside the same loops, though the rest of the machine's load varied, the far test passed 10 of 10, with at least 999 acknowledged in each 3 s that counts, where the limit is 300. The flood passed 4 of 4.

**Cost.** On a busy machine both tests take more of the processor from others. A change of leader during the flood, which was seen once before, did not recur and was not traced.

**Review.** An independent review read both changes against the tests as they were. The link's delay, loss, rate and queue, the loads and the limits are the same, and the flood, which gains the same priority as the coordinators, must still be thick enough.
Both are as strict on an idle machine. Neither now shows how the store fares when it is short of CPU, which they never said that they did.
