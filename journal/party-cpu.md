# A party's CPU is mostly waking up

**Problem.** A native party takes 7 to 9% of a core at 2.5 Mbit/s each way, and the target is 5%. The endpoint's own logic takes under 1% in the simulator.

**What it is.** A party wakes about 1,000 times a second: for 400 packets, 160 alarms and 80 ticks of its sources, and again for each hand-over between threads.
Go's runtime also has a monitor thread, which sleeps while the process is idle. Any ordinary system call wakes it, and it then looks round every 20 µs.
The driver made such a call for each packet, and for each reading of its clock, since `CLOCK_BOOTTIME` has no fast path in Go.

**Choice.** On Linux the clock, the alarm and the UDP sockets make raw calls, which the scheduler is not told of. None of them can block.

| `scripts/party-cpu 15`, three runs each in turn on an idle machine of 32 cores | User, s | Kernel, s | Share of a core |
|---|---|---|---|
| Before | 0.70 to 0.81 | 0.63 to 0.86 | 9.1 to 9.8% |
| **With raw calls** | 0.64 to 0.71 | 0.40 to 0.41 | **6.6 to 7.3%** |

That includes the command's synthetic camera and its records. **The target is still missed.**

**What is left,** by `perf` on a busy machine: 31% is Go's scheduler finding nothing to run, 12% is the kernel sending, and 26% is the endpoint, whose caches are cold after each sleep.
The monitor still looks round about 450 times a second, probably woken by Go's own timers. Fewer wake-ups would take sending a frame's packets in one call, and polling once for all the packets that wait. Neither is built.
