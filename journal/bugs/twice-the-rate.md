# UDP and TLS together got twice a party's rate (U3)

**How it showed.** On the kernel's path, a party that sent by both got 1,733 packets through a relay where 868 were allowed.

**Found** during the fixes or their review.

**Cause.** The kernel's program and the process each kept the party's rate.

**Fix.** They share one due time, in the kernel's memory. Each charges for the packets that it forwards itself.

**Test.** `TestUDPAndTLSTogetherGetOnePartysRate`, which is the first case, and failed before.

**Cost.** One more load and store for each packet that the process forwards beside the kernel. `bench relay` shows [no difference](../results-to-833328a.md#what-the-bug-fixes-cost) in the kernel.

**Review.** By reading only. Both sides date the due time by the monotonic clock, so a step of the date cannot shut a party out, and a party that leaves drops its pointer into the kernel's memory.
