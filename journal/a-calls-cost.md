# What a call's whole life costs the coordinators

**With nine parties in ten in pages, a call cost 88 ms of CPU at 100 calls a second. With `feature.Calm` it costs 56 at that rate, and 35 at 250. The must is 20, and is missed.**
Two fifths of what is left is Go's HTTP/2 server and its scheduling.

## The load was too kind to pages

Until `975351aa` its pages were SDKs that could not watch by UDP. They now do what `clients/web` does: they check their token during a preview, ask leave before each new path, share one connection to each
coordinator, resume sessions, never ping, and cannot tell why a connection failed (`throng/tab.go`). That is from the page's code and an earlier count in Chromium, and was not checked against a browser again.
With real routers a call makes about 25 Hellos where this load makes 20 ([the rig](rig.md)).

## Figures

Three coordinators of four cores, on loopback with disks in memory, held 30,000 calls. The two builds ran in turn on a machine of their own.

    COORDINATORS=3 DATA_IN=/dev/shm CORES="0-3 4-7 8-11" LOAD_CORES=12-23 scripts/throng 1 --calls 30000 --rate 250 --length 120s \
      --duration 32s --preview 5s --wait 3s --processes 8 --features calm

| Each run | Calls a second | Hellos | Handshakes | CPU, ms | Connections at each | MB at each | Set-up at p99, s |
|---|---|---|---|---|---|---|---|
| `975351aa`, without `calm` | 100 | 39.7 | 29.8 | 87.3 | 11,700 | 3,400 | 1.73 |
| | 100 | 40.4 | 32.3 | 88.1 | 12,000 | 3,200 | 0.44 |
| As `6d64ed06`, with it | 100 | 19.5 | 6.0 | 56.3 | 1,800 | 1,000 | 0.18 |
| | 250 | 19.4 | 6.3 | 35.3 | 4,500 | 1,600 | 0.57 |
| | 250 | 19.7 | 5.9 | 34.1 | 4,300 | 1,500 | 0.41 |

A third run of the old build had not finished in 110 s. The host took much of the CPU in all but the last run, and most in the first of each build, so the 56 may be high.
The old build's pages could not all watch, since the listeners were full, so it cost less than it wanted to.

Each change by itself, in single runs on a busy machine, where the CPU says little:

| | Hellos | Handshakes |
|---|---|---|
| Pages as they were, in calls of 50 s | 41.1 | 27.9 |
| [Digests](calm-calls.md) | 19.6 | 9.8 |
| And a page keeps to one coordinator (`46728664`), in calls of 3 s | 19.8 | 3.1 |

Longer calls need a second connection for the hang-up, which makes the 6 above.

## Where the CPU goes

By `perf`, at 250 calls a second. A call makes about 30 requests from outside: 20 Hellos, 3 token checks, 4 preflights, 2.3 reports and a `DELETE`.

| | Share | ms a call |
|---|---|---|
| HTTP/2: reading, writing and the connection's loop, with their system calls | 24% | 8.3 |
| Routing, guards and encoding the answer | 7% | 2.3 |
| The scheduler, and growing each new goroutine's stack | 10% | 3.3 |
| Answering Hellos | 12% | 4.2 |
| TLS handshakes, and accepting | 10% | 3.5 |
| Applying both logs, and snapshots | 7% | 2.5 |
| Requests between coordinators, and writing the logs | 10% | 3.5 |
| Reports, token checks and webhooks | 6% | 1.9 |
| Garbage | 4% | 1.5 |
| The rest | 10% | 3.4 |

The limit is about 2 ms. On loopback a write also pays for the other end's receiving, so the first row is somewhat high.
At 35 ms the target's 1,000 calls a second take 35 of 96 cores.

## What would reach 20

None of this was built. The gains are estimates from the table.

| | ms a call |
|---|---|
| One WebSocket for a page's token check, Hellos and report, read and answered by one goroutine. It has no preflights and no headers, and shows its token once. | 9 to 11 |
| No scout unless the place is slow to come, and no second showing once a Welcome says that the leader has the first | 2 |
| Batches of both logs and of notes no oftener than each 25 ms under load. On loopback the store sends nearly one for each report, so distance already gives some of this. | 2 |
| A larger heap between collections, and one growth of a handler's stack | 1.5 |

Without the first, the rest do not come close.
