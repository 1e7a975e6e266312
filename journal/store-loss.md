# Reports through 2% loss

**Problem.** At 1% loss between coordinators under CUBIC, acknowledgements stopped for as long as the loss lasted. At 2% and 120 ms one connection
carries about 100 kB a second. 2,500 reports are 600 kB a second, packed, to each follower, and Raft sent them over one. Once a message took
longer than its timeout, it was sent again for ever.

All runs: three virtual machines of 4 cores, 120 ms apart, 2% loss each way, MTU 1,500, CUBIC, 2,500 reports a second; one run each.

| Option | p99 |
|---|---|
| One connection (`8dcfa47`; the audit's figure, at 1%) | it stops |
| QUIC | Not built. quic-go's congestion control is Reno's too, for each connection, and cannot be replaced. |
| Pieces of two packets, each on its own connection (make `piecesFor` return `need, need`), 30 s | 8,824 ms; median 2,011 |
| **The same with Reed-Solomon pieces: two more, and one for every six**, 30 s from cold | 805 ms; median 304 |
| **The same**, 10 minutes | 403 ms; median 298 |

Many connections give the throughput, but a message is as slow as its unluckiest piece, and of 25 pieces one is nearly always unlucky.
The answer comes back on every piece that arrives after the message is complete, so it has copies too. Peers under 10 ms apart send one piece.
Raft's messages, batches and questions all go this way, which let us delete the upgraded connections and their spares.

## We had built a way round congestion control

The first version passed every fault test. Then we offered it five times what a 4 Mbit/s link could carry: 92 acknowledgements in the first
3 s, and **none** after. Hundreds of connections filled the link, and what timed out was sent again, with a handshake.

- Each link now has one window over all its pieces. It grows until one in four is slow, which 2% loss does not cause and a full link does.
- Heartbeats and votes have their own connections, and never wait for it.
- Batches, which already shrank to what commits in a second, then do their job: what cannot be in one in time is refused with a hint.

The same test, unchanged, then gave 1,186, 1,142, 831, 1,215 and 1,686 in each 3 s (`TestPastItsLimitTheStoreShedsAndGoesOnAcknowledging`).
On a machine short of CPU the tests then showed a second way to acknowledge nothing. The queue is served oldest first, so in an overload every report that got in had
just the 1.5 s that we asked for, and batches took longer. While it sheds, a node now takes only reports with 2.5 s left; batches shrink to 32 kB and not 8; and a
slow machine is no longer taken for a full link. That gave 620, 1,603, 1,594, 1,884 and 2,181. Repeated on separate machines after these three, at `79c94dc`, the 10 minutes had a p99 of 404 ms.

The price: on a link that is really full, a coordinator takes more than one TCP connection's share. And windows start small, so the first seconds under a new leader are slower.

## Refill

Positions were a log index and a place, so a page could be asked for only when the last had come. They are now 1, 2, 3, so any page can be: up to 224 at once, packed,
under a window of their own, from a follower if there is one. The first page fixes the goal, so a refill ends although reports keep coming.

| Under that load | Copying, a second | From start to ready, a second |
|---|---|---|
| Before (the audit) | 3,300 | |
| Parallel, 1.6 million | 63,000 | 49,700 |
| **And unpacked on a core of its own**, 1.8 million | 72,000 | 61,000 |
| The same at `79c94dc`, 1.5 to 1.8 million, each node in turn | 78,000 to 106,000 | 63,000 to 79,000 |

The aim was 150,000. The refilling node used 2.5 of its 4 cores, and half of the work is Pebble's flushing and compacting.
Ingesting ready-made tables is the next step, and is not built.

## Measuring it

`bench reports --round-trip 120ms --loss 2` puts the coordinators in a namespace whose packets come back late, with their addresses swapped. A namespace may
use only the congestion controls that its host allows, and ours does not allow CUBIC. There the bench and the tests run under Reno, and the bench says so.
The tests that use it run alone: beside the other tests in one process, it delivered packets up to 630 ms late, and no leader could last.
On three cores shared with other work the bench's own clients fell behind and never caught up, so every figure above is from separate machines.
