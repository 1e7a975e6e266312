# Real browsers on busy relays, and sizing a relay by what users send

**Problem.** Real browsers had failed over only on idle relays, and never from a paused or drained one. `bench relay` had no party on TCP, and scaled its advice from the fixed load by packets, which gave 0.83 where a search gave 0.73.

## The benchmark

`--tcp PERCENT` puts parties on real TLS connections, or WebSockets over TLS, one each. After its search the command searches again with real calls' packets, and the advice is three quarters of that.
Each line also gives the memory that came with the parties: 23 to 35 kB for a browser, 4 to 8 for a native party, and 70 to 105 on TCP.

With this machine's default of BBR, 70 calls on TLS had a p99 of 55 to 63 ms with a third of the core idle, and with Reno 35. The benchmark's own namespaces now use Reno.

## Loading the lab's relays

`lab --relay-load CALLS` gives each relay a second card, with the benchmark's browsers behind it. They share its workers and rings with the real call, and come back with cold handshakes when it restarts. A wrong packet of theirs fails the run.

| Option | Result |
|---|---|
| Whole calls through the lab's network | Not built: a core plays seven. |
| The benchmark's card, polled by real-time threads | For 40 calls its timers took over two cores, and the browsers did not start in time. |
| **A plain veth, in turns of 2 ms** | Chosen. It measures no delay. |

The first runs played nothing. The veth's address came with a broadcast address, which was one party's.

`scripts/audit-browsers busy` has Chromium call Firefox while their relay is paused, drained and killed.

| 20 other calls on each relay, all on four cores of an overloaded machine | Rings | Sockets | WebSocket |
|---|---|---|---|
| Slowest failover, ms | 467, 1,479 | 582, 936 | 388, 507 |
| Bad seconds | 15, 91% | 82, 76% | 79, 82% |
| `harborline check` | no promise broken | none | none |
| The audit's checker | none; **5 freezes over 1.5 s** | **1; 2** | none |

The pages were short of CPU there: in the second round the cores were 90% busy, and in the first run by sockets nine in ten of Firefox's lost frames were late.

## The cold crowd

When 3,500 browsers arrived on eight cores, the calls already there lost up to 0.5%. We suspected full rings. But they lost no feedback, so the relay was shedding:
two hiccups of 10 ms within 100 ms of each other passed for a standing queue. One prompt batch now starts the count afresh, as in the kernel's program.

| On an idle machine | All in, ms | The others' loss | Their p99, ms |
|---|---|---|---|
| `ac4ebfca` | 1,130, 1,137 | 0.19, 0.53% | |
| `4caf6654` | 1,110, 1,131 | 0, 0 | 8, 19 |

In a third run of each the host took the CPUs away. The first then lost 10%, and the second 0.2% and took 1,766 ms.

## A relay's health, at `52c6befe`

It is 1, falling to 0 as the relay's own loss nears 5% or its delay 100 ms. At 0.5 or less its calls slow down, and under 0.25 it admits only failover. Its loss is that of its sockets, and its share of the network cards' rings and queues. What a firewall or a cloud drops shows as loss that two in three parties share, on the way in or out, and then health is at most 0.4. That takes eight parties, of four calls. If slowing down cures it, the relay keeps the limit in mind for two minutes, and near it health is 0.5. A limit on the way in keeps out moves, and one on the way out new calls too.
