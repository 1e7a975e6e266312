# Reports through an overfilled queue

**Problem.** On 9 of 12,000 jammed links (`sweep --jams`) a report was never acknowledged, and on 6 the party never got a
Welcome, so nothing was accounted for. We had blamed the loss, of 25 to 40%.

**The cause was size.** A queue that counts bytes, and that others keep full with packets of 1,200, frees 1,200 bytes at a time. A
larger packet needs two places at once, and at 30% overfill that almost never happens. The coordinator's first TLS flight was such a packet,
so every connection stuck at the same point, however many were tried.

**The simulator was too kind.** It sent the report on the Hello's open connection, while the SDK opens new ones. It now does
as the SDK does, and that showed the fault to be far commoner. The table is of jams that are over 20% overfilled, from seed 1.

| Option | Calls with a broken promise | Time to deliver: median, 99th percentile |
|---|---|---|
| As it was | 32 of 600 | 3.5 s, over 30 s |
| Segments of 536 bytes for reports and extra Hellos | 5 of 600 | 3.5 s, 28 s |
| Segments of 536 bytes on every connection to a coordinator | 0 of 600 | 3.5 s, 14 s; the slowest 24 s |
| Segments of 256 bytes | 1 of 600 | 4.1 s, 17 s |
| **536 bytes, and fresh connections while nobody answers** | **0 of 3,000** | 3.5 s, 9.6 s; the slowest 17.5 s |

**Choice.** The party sets `TCP_MAXSEG`, which binds both ends. From 3 s on, a report that has had no answer also goes by one more
connection each second, and less often as the silence lasts (`client/insist.go`). Those offer the Hello's protocol name, so a swamped coordinator
turns them away cheaply, and any refusal stops them. The chance of still waiting falls tenfold every 3 s or so.

No promise broke in 34,000 jams, 20,000 of them fresh (`--seed 27100001`), nor in 12,000 more of those that are over 20% overfilled (from seed 33000001). In the lab, five of the links that had failed delivered in 1.9 to 5.5 s.
Two of those also passed there before the change, in one run each, so the lab does not show the gain. Other calls did not change beyond their noise.

**Still open.** Windows does not let a program set the segment size, so it has only the fresh connections. A small packet can be lost
too, so this makes failure within a run very rare, not impossible. The report then waits in the outbox.

## A slow burst grew slower

A burst of 120,000 reports took 9 to 12 s on 8 cores, and once 34. We blamed the tokens' signatures, and a profile of a quick run agreed. But on two busy cores each report cost
seven times the CPU, and that profile was full of handshakes. Once answers took over 3 s, every report that waited opened a connection each second, which made the answers slower still.

A client's reports now share its fresh connections, at two a second. A party with one report is not affected.

| `bench reports --rate 100 --steady 1s --burst 10000` on two busy cores, alternately | Time | CPU, clients too |
|---|---|---|
| Each report opens its own (`c6bcbe4`) | 5, 54, 38 s | 8, 97, 67 s |
| **Shared** | 4, 9, 9 s | 8, 16, 16 s |

This helps only a process that speaks for many parties through one client, as the bench does. Separate phones each still try, until a coordinator turns them away. We did not measure that.
