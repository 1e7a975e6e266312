# TLS and WebSockets at a relay

**Problem.** A WebSocket's packet cost 22 to 23 µs, seven times an envelope's, and the must is 10. [Waiting for batches](relay-data-path.md#what-lost) had gained nothing. TCP lanes also shed nothing in overload.

**The must is missed: a packet costs 16 to 17 µs on a saturated relay.** What was gained is the tail, and that sound now survives overload.

Figures are from eight cores of a virtual machine (32 threads of AMD Zen 3, Linux 7.3), over a veth with no offloads. **No physical card was used.** Old and new ran in turn, three times.
In the first round the host took part of the CPU, and those figures are in brackets. Delays include the benchmark's own readers, which are goroutines.

    harborline bench relay --cores 8 --browsers 100 --tcp 100 --duration 2s --profile 1 --calls N

| | µs a packet | Busy, % | Lost, % | Of sound | p99, ms |
|---|---|---|---|---|---|
| `2af154d0`, 380 calls | (25.1), 23.1, 22.4 | 99 to 100 | (0.7), 0.4, 0.04 | (0.8), 0.4, 0.05 | (400), 400, 114 |
| Pumps, 380 | (24.4), 19.8, 19.6 | 80 to 95 | (6.3), 0, 0 | 0 | (46), 11, 11 |
| Pumps, 620, of which 90% was sent | (23.2), **15.9, 17.2** | 94 to 98 | (19), 8.8, 12.9 | (1.6), **0, 0** | (102), 27, 30 |
| Pumps, 1,000, likewise | (39), 25, 23 | 89 to 98 | (71), 65, 60 | (18), **0.4, 0** | 350 to 400 |

The new relay lost no feedback in any.

## Where the time goes

Microseconds for each packet out, with its 0.67 in, in the second round. The last column also has system calls' entries, epoll and the scheduler.

| | Our Go, with `crypto/tls` | Cipher | eBPF | Kernel in | Kernel out | Interrupts and the rest |
|---|---|---|---|---|---|---|
| `2af154d0`, 380 calls | 6.2 | 2.9 | 0.5 | 5.7 | 4.0 | 4.0 |
| Pumps, 380 | 4.0 | 2.3 | 0.5 | 3.6 | 3.5 | 5.9 |
| Pumps, 620 | 3.6 | 2.1 | 0.3 | 3.1 | 2.5 | 4.4 |

**What bounds it.** The kernel alone takes 10.2 µs at best, so no change to our code reaches 10 here. A lane's packets come 2.5 ms apart, so each has a system call, a segment and most of an acknowledgement to itself,
on a socket whose state has left the cache since the last. The cipher's column is six times an envelope's for the same reason: `crypto/tls` keeps buffers and keys for each connection, where we cannot prefetch them.

What is left to try, by its likely gain:

1. Longer naps, which were not varied. The last column grew by 1.9 µs at 380 calls, and we infer that naps and wake-ups are the cause.
2. io_uring, for one system call a batch.
3. Our own TLS records on `sys/gcm`, with keys in a flow: about 3 µs, for a second implementation of TLS's record layer.
4. A pump sends to UDP lanes one packet at a time, by a socket. Its core's shard could send them by AF_XDP.

## What was built

- **A pump** (`server/pump.go`) is one goroutine for each core, with its own epoll (`sys/poll`). It replaced two goroutines for each connection. A handshake still runs in a goroutine of its own, which then hands the socket over.
- A lane goes to the pump of the core that takes its packets, unless that has a quarter more than another. A busy pump keeps to its core, and naps for half a millisecond between batches.
- `crypto/tls` and `bufio` go on after a read that times out, so they needed no change. The WebSocket library cannot, so the server's framing is ours (`relay/websocket`), and is fuzzed, and tested against that library's client.
- A page takes one packet from each message, so packets share a system call but never a record.
- **Shedding.** TCP does not say when a packet came. A pump reckons its lateness from each connection's last turn, and from the lanes that wait to be written, and gives that to [the same rules](relay-overload.md) as UDP.
  It drops pictures after it has read them, which saves the write, and those that wait in its lanes. A slow link's own backlog still drops sound and pictures alike.

## The price

| A quarter of the parties on WebSockets, 1,800 calls declared | Admitted | Lost, % | Of sound | p99, ms |
|---|---|---|---|---|
| At 18 µs, about what a packet costs alone | (838), 854, 853 | (13), 0.9, 1.0 | (3.2), 0, 0 | (383), 34, 34 |
| **At 28,** on another machine, whose host took CPU in two rounds | 654, 615, 653 | **0, 0.03, 0** | 0 | 16, 24, 19 |

It was 32, with [460 to 486 admitted](admit-by-cost.md) of 1,170 declared. We had expected the pumps to end the dearness of a mix. They did not: such a relay's cores are 85 to 92% busy, with a worker and a pump napping in turn on each.
Lanes of several connections, which native parties open, were not timed.
