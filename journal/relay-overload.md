# Overload costs the least important packets

**Problem.** Past its limit a relay of `2af154d0` lost sound as fast as pictures, and far more than the excess. It opened each envelope before it dropped it, so the more came, the less was carried.
A crowd of handshakes took a third of the cores where a quarter was spare, and the calls under way lost even their feedback.

All figures are from eight cores of a quiet virtual machine (AMD Zen 3, Linux 7.3), over a veth. **No physical card was used.** Old and new ran in turn, three times, for 2 to 4 s each.
The load's parties never slow down, and do not mark their sound, so it is known by its size. In the first round the host took some of the CPU.

    harborline bench relay --cores 8 --browsers 100 --duration 2s --calls 2250 [--binary OLD]

| Lost, % | `2af154d0`: all | Sound | p99, ms | `39a73c6f`: all | Sound | p99, ms |
|---|---|---|---|---|---|---|
| 1,870 calls of browsers | 3.7, 0.8, 0.8 | 4.0, 0.9, 0.9 | 22, 17, 19 | 0.3, 0.02, 0 | 0 | 9, 8, 7 |
| 2,250, which is about 25% over the new limit | 42, 23, 25 | 45, 24, 27 | 13, 34, 27 | **10.5, 3.3, 2.9** | **0** | 20, 15, 13 |
| 1,170 send double for 200 ms (`--spike 100`) | 4.5, 4.4, 3.7 | 4.9, 4.8, 4.0 | 31, 32, 32 | 2.5, 1.4, 1.6 | **0** | 20, 24, 22 |
| 1,170, and 3,000 browsers arrive (`--surge 1290 --cold`) | 6.0, 3.1, 6.8 | 5.9, 3.1, 6.9 | 178, 148, 168 | **0** | 0 | **13, 10, 11** |
| The same, and all are refused | 7.3, 1.2, 3.8 | 7.2, 1.2, 3.8 | 205, 118, 158 | **0** | 0 | **14, 10, 14** |
| 4,600 native calls | 5.3, 3.6, 2.7 | 5.8, 3.9, 3.0 | 7, 12, 7 | 8.9, 1.5, 2.0 | **0** | 4, 6, 8 |
| 2,600 native calls send double | 1.6, 1.8, 0.3 | 1.7, 2.0, 0.3 | 17, 10, 18 | 1.7, 0.8, 0.4 | **0** | 14, 4, 14 |

The new relay lost no feedback in any. The old lost 1 to 6% of it in the crowds. **The cost:** the crowd is in after 1.6 to 2.3 s, where it was 1.0 to 1.1.
The new column also has [a cheaper envelope](relay-data-path.md), which is most of the gain in the first row. Sound's column owes nothing to that.

## What was built

A worker judges each of its queues by one thing: for how long it has not caught up (`datapath/overload.go`).

| Pressure | When | What gives way |
|---|---|---|
| Pressed | 10 ms | Each step of a DTLS handshake is charged 16 times, and TCP connections are accepted 2 ms apart. |
| Standing | 100 ms, unless the wait has fallen by a quarter | The eBPF program drops pictures once 512 kB wait in the ring's second buffer. |
| | And packets wait over 10 ms | The worker drops pictures too, unopened. Sockets have only this. |
| | And over 100 ms | It drops sound. |

- A quarter of the ring is always kept for sound and feedback, so a burst or a stopped worker costs pictures first too.
- The state ends when the queue is empty. The old rule, "until it has shed none for a while", could have been kept alive by hiccups once the ring was short.
- A core that forwards in the kernel keeps its old test of overload, and now spares sound until that is 30 ms late.

**Sound's share.** A packet claims to be sound by its mark, or by being 400 bytes or less. While the queue stands, claims are charged to 256 kbit/s and 200 packets a second for each party, and those over that are dropped.
They are charged after the MAC, the source and the replay window, so nobody else can spend a party's share. A marked packet may run 500 ms ahead and a small one 250, so small pictures never crowd out marked sound.
That replaced a flag for "this party marks". The floor of 150 kbit/s also fits the share, as far as its packets are small. The kernel and the process each keep an account.

## Options

| For the crowd, at 1,125 calls | Lost, % | p99, ms |
|---|---|---|
| `2af154d0` | 10.5, 5.1, 4.1 | 229, 176, 155 |
| Handshakes slow while a worker is pressed (`a5ac9520`) | 0, 0.2, 0.3 | 13, 21, 20 |
| And workers ask the scheduler for short slices (`470c8734`) | 0.2, 0, 0.3 | 20, 18, 18 |
| Or are pinned, with a higher priority and their own core's ring (`470c8734`) | 0.4, 0.06, 0 | 25, 17, 12 |
| **Nothing is shed from a queue that is draining** (`5012c155`; at 1,170, with `7f288fce`) | 0, 0, 0 | 13, 10, 11 |

We expected priorities to matter, and they did not. What was left was our own shedding: the workers were still catching up when their 100 ms ran out.

Idle time from `/proc/stat` was not tried as the measure of spare time. It misses the kernel's work on an idle core, and knows nothing of a quota. A worker that is late knows of both.
A socket for small packets was not built: they would overtake their lane's pictures at all times, which a sender's estimator would read as jitter.

## Still to build

- **A full relay still shakes a newcomer's hand while it has time to spare,** though no longer while it is pressed (`ea8fba81`). A page ends its ICE name with its seat's number. If the relay lacks that seat, and has no room
  even for a failover, the session goes last, and waits until the relay has been calm for 100 ms. So its own parties who dial again no longer queue behind a crowd.

  We did not refuse such a browser outright. A page that gets no envelope within 900 ms opens a WebSocket, whose TLS is another handshake, and a party that hears nothing takes the relay for dead and not for full.
  It needs a signal that a page can read without DTLS. A STUN error would do in a browser that shows it, and so might the port in an answer's mapped address, which could carry the hint. Neither has been tried.
  The page would tell its endpoint, and open no WebSocket. Such a signal is not authentic, so it may only lower that relay's rank for a while.
- **No party marks yet, and sound rides in video packets.** That sound is lost with them. A sender that sees loss at its relay should send sound alone.
- An envelope hides the mark, so before the ring a browser's packet of over 400 bytes is a picture, be it music or a large Hello.
- [TLS and WebSocket lanes shed too](relay-streams.md), but the backlog of a slow link does not put sound before pictures.
- A relay now drops large packets by design. That counts against its health, which is what moves the calls, since parties are [slow to see it themselves](bugs/relay-drops-large-packets.md).
- Real browsers were not run against an overloaded relay.
