# The lab: real processes behind the kernel's queue

**Problem.** A result from the simulator counts only as far as a run with real processes, sockets and disks agrees with it.
The lab is that run. It must work on a kernel with `tbf` and no `netem`, beside other labs, and leave nothing behind.

## Design

Every node has a network namespace of its own, whose only interface is a TAP device that the lab reads. The lab is
the whole internet: it looks at a packet's destination and takes it through the links on its way.

In this sketch `tbf` is the kernel's rate limit and queue, and a *line* is loss and delay, added in user space:

    party - veth - NAT - TAP - [tbf - line] - core - feedback hold - [tbf - line] - TAP - NAT - veth - party

| Question | Options | Choice, and why |
|---|---|---|
| Who routes? | A bridge with a routing table, a TUN and firewall rules for each link; or user space. | User space. With no `netem` every packet goes there for its delay anyway. A cut, a blocked pair and a rebind are then a flag or a map entry, and 80 relays need no rule for each pair. |
| Who queues? | The simulator's model in user space; or `tbf`. | `tbf`. A lab that shared the simulator's queue could not disagree with it. Loss and delay do share the simulator's `link.Line`; the calibration below checks it from outside. |
| How does a packet reach a `tbf`? | Routed through the device; or pushed in from a packet socket. | A packet socket. The send fails exactly when the queue overflows, so each drop is known to be the call's or the cross traffic's, which the kernel's one counter cannot tell. It needs no routes, and cannot push back on the sender. |
| NAT | A table in user space; or the kernel's. | The kernel's, in a namespace for each interface: one nftables rule, and a black-hole route for what has no mapping. Without that route an early punch from the peer would be routed straight back out. Ports are always changed, so nothing works by luck. |
| Cleaning up | Named namespaces and a handler; or nothing to clean. | Nothing has a name. Namespaces and devices live by file descriptors, and children have `Pdeathsig`. That signal follows the *thread* that forked, so each child has a thread that waits for it. A test kills the lab with SIGKILL and looks. |
| Outside programs | `ip`, `tc`, `nft`; or libraries. | None are run. |

Three habits of `tbf` were known from the measurement of Chromium, and are answered in `plumb.Queue` and
`fabric.shaper`: it has no rate 0, a change does not wake it, and a change fills its bucket.

**`feedback_delay`** is held by the first byte of a UDP payload, on the hop that reaches a party, as in the simulator.
TLS hides a hop. So where a scenario blocks UDP anywhere, feedback is held on the first hop in the clear, and its
authentication tag is remembered so that it is not held again beyond the relay. What is never in the clear is never
held: a relay's probe replies to a party on TLS, and feedback between two parties that are both on TLS.
The simulator holds those too, so use it for that case.

**`cross_tcp`** is the kernel's TCP between two more namespaces. It asks for Cubic by name: the kernel here defaults
to BBR, which would hardly have filled the queue.

**Fleets.** Each region's calls are played by processes of `harborline load`, 250 calls to a process, with that
region's round trips and no access links. Six calls are whole endpoints and the rest are thin. Packets wait up to 2 ms
for each other and relays get one core each, which more than halved the network's own CPU (2.9 to 1.1 cores while
1,500 calls dialled).

## Calibration

UDP probes for 30 s through a party's uplink with a 75,000-byte queue, all cases at once on a shared virtual machine.

    sudo go test -run '^$' -bench Calibration -benchtime 1x ./internal/proving/lab/fabric

| Asked | Measured |
|---|---|
| 400 and 3,000 kbit/s in 1,200-byte packets; 3,000 in 200-byte ones | 400.3 and 2,999; 3,000. No second off by more than 24 |
| 50,000 kbit/s | 49,737; worst second off by 1,462 |
| 50 ms rows drawn from 200 to 3,000 kbit/s, mean 1,624 | 1,625; no second off by more than 20 |
| 50 ms rows up to 720 kbit/s, a third of them 0, mean 248.7 | 249.3; no second off by more than 16 |
| A full queue at 400 and 3,000 kbit/s: 1,488 and 198 ms for the 62 packets that fit | medians 1,486 and 197 ms |
| 12% loss; 12% in runs of 4 | 11.96%; 12.19% in runs of 4.03 |
| 5% reordered | 5.06% |
| Delay of 25 ms; 120 ms (median / p99 / most) | 25.2 / 27.5 / 43.8; 120.2 / 122.0 / 136.2 |

## Keeping time on a busy machine

A call in the lab takes about 0.6 of a core, and runs well on two. Beside other work, the first version stalled for
hundreds of milliseconds, and a stall looks exactly like a fault of the product. Each run now writes `timing.json`, and
says so if it was late. Six four-party labs at once on 20 cores, three of each kind, with the machine's load at 80 to 100:

| The network's priority | Latest step in each run, ms | Steps over 5 ms late |
|---|---|---|
| Its own threads at nice -19 | 143, 196, 214 | 9 to 11% |
| Its own threads real-time, a session for each node, rare garbage collection | 43, 91, 397 | 0.7 to 1% |
| The same, in a second trial | 124, 363, 409 | 0.1 to 0.4% |
| **Every thread of the process real-time**, in that trial | 4, 4, 10 | under 0.01% |

Nice is in `136d9ca`, real-time threads in `caa2636`, and the real-time process in `8228a05`.
Nice did little because Linux shares processors between sessions first. We then blamed the virtual machine's host, and
were wrong. The likely cause is that Go preempts even a locked thread's goroutine, and needs another, ordinary, thread to
hand it back.

This protects the network and not the nodes. With 15 labs at once at a load of 145, `calls/satellite` scored 66% bad
seconds against 3.5%. Four-party calls broke the failover promise (1.8 to 4.7 s) when the network stalled for 400 ms or
more, or when six of them shared six cores. Such runs say nothing of the links in the scenario; they do say that a
device with no CPU to spare fails over slowly. We tried giving the forecast the kernel's receive timestamps, so that a
late reader would not look like a wavering link. It made no clear difference, starved (25 against 18% bad seconds, medians of
four) or on two cores, and was not kept.

What the lab showed about the product, and how well it agrees with the simulator, is in [lab-agreement.md](lab-agreement.md).
