# Forwarding 5,000 calls

**Problem.** At `baseline` a relay read and wrote one packet at a time on one socket, and held about 110 calls however many cores it
had. The target was 5,000 on 12 cores. [relay-benchmark.md](relay-benchmark.md) says how this was measured and on what.
A load is *held* with under 0.1% loss and 99% forwarded within 5 ms. Where there are three figures, they are three
alternating runs, in order. Trials were short: 1 to 2 s after half a second's warming up.

## Where it stands

| Calls held on one core | | against coturn, run by run | must |
|---|---|---|---|
| coturn 4.6.1 | 113, 119, 119 | | |
| `baseline` | 107, 123, 110 | 0.9, 1.0, 0.9 | |
| portable | 185, 198, 185 | 1.6, 1.7, 1.6 | 2: **missed** |
| kernel | 672, 774, 821 | 5.9, 6.5, 6.9 | 4 |

    sudo harborline bench relay --json
    sudo harborline bench relay --cores 1 --compare=false --binary PROGRAM_BUILT_AT_BASELINE

| Kernel path, `bench relay` with | | must | aim |
|---|---|---|---|
| `--cores 11 --calls 5000` | held, with no loss, three times | 12 cores | 7: missed |
| its p99, media and feedback alike | 1.46, 0.82, 1.62 ms | 5 | 1: once |
| its memory, maps included | 68 MB | 250 | 100 |
| and `--uneven` | held; p99 2.34, 0.80, 0.76 ms | | |
| `--cores 10 --calls 5000` | held once; twice the generators fell short | | |
| `--cores 10 --calls 2500 --surge 2500` | all admitted in 159, 149, 170 ms | 250 | 100: missed |
| `--surge 7500 --capacity 5000` | 2,500 admitted and 5,000 refused with hints, in 213, 224, 178 ms | | |

The worse runs: in the sitting before, with slower generators, 11 cores held once, and twice the generators sent only 99
and 91% of the load (no loss; p99 2.9 and 7.5 ms). An earlier build took 161, 530 and 131 ms over the surge, probably with
overloaded sinks and before the seats' memory was touched in advance. Pongs wait up to 100 ms during a surge, behind the Joins. Seven cores send 2.2 to
3.3 million of the 4.7 million packets a second.

Twenty whole calls (`--whole 20 --duration 5s --cores 10`) broke no promise in any of nine runs, each of which ends by killing the relay:

| Beside | bad seconds | slowest failover |
|---|---|---|
| 10 calls | 0, 0.77, 0% | 150, 512, 161 ms |
| 5,000 calls (95, 100 and 98% of it sent; it lost 0.24, 0, 0.07%) | 0, 0, 0% | 151, 150, 185 ms |
| 2,500 calls, `--flood 1000000 --greedy` | 0.77, **3.08**, 0% | 513, 187, 152 ms |

In that second flood the load itself lost 0.86% with a p99 of 25 ms, and two of the whole calls were no longer on the relay
when it was killed. We did not find out why. The other two floods, and three in an earlier sitting, lost nothing; memory
stayed at 60 MB. On the portable path the same flood needs cores of its own: 400 calls on 10 cores lost nothing, with a p99 of 9.7,
6.7 and 5.0 ms. They lost 10 to 20% when only five workers were started for so few seats, so there is now one for every 25.

## The kernel path

The program at tc ingress takes 13% of its core, much of it the first touch of the packet. The rest is the kernel's own
receiving, cloning and sending, so there is little left to win short of XDP, which cannot copy a packet to chosen addresses.

**The next hop.** `bpf_fib_lookup` works only where the host routes, and `bpf_redirect_neigh` cannot clone. Swapping the
incoming frame's addresses is wrong when routes are asymmetric, and mirroring routes and neighbours over netlink means
following every change to both. Instead a second program watches what the process itself sends to a lane, and notes the
device, source and hardware addresses that the kernel chose. Every Pong refreshes that. With no Pong, a packet goes by way
of the process, which teaches it again. A test changes the gateway's hardware address under a running call.

**Seats are in an array that the process maps,** found through a hash of seat numbers. Replacing a hash map's value would
lose the replay windows that the program is writing, and the kernel reuses a freed value at once, while another core may
still be reading it. With the array, only a seat's first and last lane cost a system call.

**Past capacity** the first version kept feedback by dropping media that had waited 3 ms, but Pongs took 350 ms and more.
Softirq work that never ends leaves the process no time on that core, and then its lease lapses too.

| Design | Pong p99 | Cost |
|---|---|---|
| Drop late media only | 342 to 400 ms (1 core) | |
| Also while a request has waited 3 ms; one flag for all workers | 201 to 258 ms (5,000 calls on 7 cores) | An idle worker cleared the flag for a starved one. |
| The same, with a core that takes no interrupts (`--spare 1`) | 15 to 77 ms (5 cores and the spare) | A core. |
| A flag for each worker, 3 ms (`09188aa`) | 7 to 11 ms (7 cores) | Only 1.5 to 1.7 million packets out, on a slow machine. A busy core makes a worker wait 3 ms anyway, so shedding fed itself. |
| **A flag for each worker, 20 ms** | 49, 44, 32 ms (7 cores) | 3.3, 3.1, 2.2 million out. Feedback lost 0.17%, 0, 0 with p99 39, 27, 6 ms, while 29 to 53% of all packets were lost. |

Just under the limit, when nothing is shed, Pongs can still be late: p99 was 33, 3 and 103 ms at the most calls that one
core held. That is one reason to declare three quarters of what is measured.

## The portable path

**Why batched Go scaled badly.** Go takes a lock on a connection for each write, and sending is 70% of the work, so workers
that share a `net.UDPConn` share one core's worth of it. Putting that lock into our own workers brings the symptom back.
Millions of packets out a second, on six overloaded cores, in two sittings on different machines:

| | first | second |
|---|---|---|
| One packet at a time, one socket (`--path plain`) | | 0.09, 0.08, 0.08 |
| Batches, one socket, with the lock | 0.16, 0.16, 0.18 | 0.13, 0.13, 0.13 |
| Batches, one socket, no lock | 0.66, 0.66, 0.76 | 0.50, 0.51, 0.61 |
| **Sockets for each worker, chosen by seat** | 0.67, 0.78, 0.81 | 0.68, 0.61, 0.62 |
| Chosen by the receiving core, workers pinned | 0.74, 0.81, 0.76 | 0.57, 0.62, 0.64 |
| By seat, sleeping 300 µs between batches | 0.69, 0.78, 0.80 | 0.57, 0.57, 0.59 |
| By seat, letting packets fragment (so each needs an IP id) | 0.66, 0.72, 0.73 | 0.64, 0.50, 0.60 |

All are in `09188aa`, behind `X_` environment variables, and were removed in `4dbe566`. Pinning had looked a third better
in one run on a machine that was busy with other work. On a quiet one it gained nothing, and it would put all the work on
one core where a card has one queue. Six cores give 3.4 to 4.1 times what one does.

Each worker has a second socket for all that is not media. In the by-seat runs above, with over a third of the media lost,
no feedback was, and its p99 was about 5 ms. On the plain path, feedback is lost and delayed like the rest.

**Why not twice coturn.** The profile is flat and 97% in the kernel: about 70% sending, 13% receiving, and 6% our own code.
We expected batching to be the gain, but a system call is 0.2 µs of the 4.5 that a packet out costs here. What we gain over
coturn is mostly a third fewer packets in, and no `epoll` round for each. One overloaded core, in millions out:

| | |
|---|---|
| coturn | 0.14, 0.14, 0.13 |
| one packet at a time | 0.11, 0.15, 0.13 |
| **batches** | 0.22, 0.24, 0.22 |
| a connected socket for each receiver, which saves the route lookup but cannot batch | 0.19, 0.19, 0.21 |
| batches, waiting without telling Go's scheduler | 0.23, 0.23, 0.23 |

Segmentation offload would divide the cost of sending, but needs several packets for one receiver at once, and a paced stream
has one every 5 ms. Raw sockets would skip the UDP stack, but need a privilege, and a host that grants one can have the kernel path.
