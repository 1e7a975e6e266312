# Families, names and proxies in the lab

**Problem.** Calls over IPv6, NAT64 and a proxy were tested only in `internal/proving/networks`, on perfect links, with blank pictures.
Those tests wait for a call to resume, and time nothing. No checker had read such a call.

## Options

| | For | Against |
|---|---|---|
| Faults and records in that package (not built) | It has the networks. | A second lab: links, events and records again. |
| Families in the simulator (not built) | Many seeds. | Names, proxies and the change of family are in the transport, which the simulator replaces. It would test a copy. |
| **IPv6 in the lab's fabric, and services in each party's router** | Every link and fault applies as it is. | Real time only. |

The name server, `tayga` and `tinyproxy` moved to `lab/isp`, which both rigs use. They sit before the access link, so a look-up does not cross it.
The fabric used to zero the UDP checksum when it withheld a relay's news. IPv6 forbids that, so it now mends the sum.
Three simulated scenarios without these fields gave the same records, byte for byte.

## What it showed

All runs shared eight busy cores. `SEED=71 scripts/audit-networks` broke no promise. A relay's death cost at most 273 to 389 ms in the five scenarios that have one.

**A change of family misses 1.5 s on a long path** (T3v). The slowest of the three in `family-fails.yaml`, with its access delay varied:

| Round trip to the relay, ms | Seeds 1 to 4, ms |
|---|---|
| 70 | 1,123, 1,166, 1,158, 1,165 |
| 140 | 1,453, 1,525, 1,125, 1,455 |
| 240 | 1,610, 1,577, 1,557, 1,605 |
| 320 | 2,722 (seed 1 only) |

[I had guessed](address-families.md) that it would hold to 250 ms. That came from the longest freeze, while the promise also wants a steady second after it.
The request waits 250 ms, and then the first answer, the contest and the Join take a round trip each.
Starting the contest at once would save one. I did not build that: it would add twelve packets whenever a queue passes 250 ms, on every cell network with both families.

**Behind `tinyproxy` a sender gets half the rate.** `proxy.yaml`, from the party behind it, on a clean 8 Mbit/s:

| | kbit/s | Bad seconds, % |
|---|---|---|
| `tinyproxy`, five runs | 821 to 896 | 45 to 82 |
| No proxy, and UDP blocked, one run | 1,622 | 0 |
| `tinyproxy` with `TCP_NODELAY` forced on its sockets, two runs | 1,594 and 1,619 | 0 and 5 |

So the cause is Nagle's algorithm in the proxy. Probably the sender takes the wait for a queue. No promise breaks, and it was [partly mended later](nagle-and-bbr.md).
The lab keeps the proxy as Debian ships it, since users have that one.
