# The relay's data path, and the design of its shards

**Problem.** Eight cores carried about 1,500 calls of browsers, at nine times the hardware's limit of about 500 ns for each packet out. The must is 2,200 through the kernel, and 5,000 on a card made of memory.

[The shards](relay-shards.md) have since met both, by a design that differs from the one below, and [pumps](relay-streams.md) serve the WebSockets.

**Both were missed.** Through the kernel eight cores held 1,750 in two runs of three. On the card of memory they held 4,300 for a minute, and 5,000 for 2 s in one run of three.

All figures are from quiet virtual machines (32 threads of AMD Zen 3, Linux 7.3), by `harborline bench relay --cores 8 --browsers 100 --duration 2s --profile 1 --calls N`. Old and new ran in turn.
**No physical card was used.** One build's cost varies by a tenth between runs, and the first of each three lost some CPU to its host.

## Where the time goes

Nanoseconds for each packet out, in the middle run of three. The limit is the cipher's 360 and a driver's estimated 150.

| | Our Go | Cipher | eBPF | Kernel in | Kernel out | Interrupts | All | Busy, % |
|---|---|---|---|---|---|---|---|---|
| `2af154d0`, 1,750 calls | 1,580 | 840 | 390 | 330 | 920 | 500 | 4,590 | 87 to 96 |
| `39a73c6f`, 1,750 calls | 1,360 | 580 | 370 | 340 | 870 | 580 | **4,120** | 81 to 90 |
| On the card of memory, 5,000 calls, a call to a core | 880 | 600 | | | | 20 | **1,500** | 80 to 96 |
| Native, 3,500 calls; `2af154d0` took 1,880 | 30 | | 620 | 180 | 740 | 320 | 1,890 | 71 to 85 |
| WebSockets, 380 calls | 5,300 | 2,800 | 440 | 5,400 | 3,900 | 3,900 | 22,500 | 100 |

The cores compute, and wait only for memory. The last is the busiest, by the luck of the hash, and no other can take its packets.

| Lost, %; p99, ms | `2af154d0` | `39a73c6f` |
|---|---|---|
| 1,500 calls | 0; 6.5, 4.6, 4.4 | 0; 3.9, 6.0, 4.7 |
| 1,750 | 4.7, 0.3, 0.1; 25, 19, 15 | 0.3, 0, 0; 11, 4.6, 3.8 |
| 1,170, `--real --uneven` | 0; 3.6, 6.2, 4.2 | 0; 4.8, 2.9, 2.9 |
| 3,500 native | 0; 0.8, 0.7, 0.7 | 0; 1.5, 0.7, 0.7 |
| 5,000, `--in-memory --by-call` | | 1.1, 0.2, 0; 10, 10, 2.5 |
| 4,300 so, for 60 s, once | | 0.007; 0.8 |

**What bounds it.** 2,200 calls need about 3,400 ns. The kernel's 2,160 are a buffer made and freed for each packet, two copies, and the veth's interrupts, and only a card with no copies removes them.
So our 1,940 would have to fall to 1,250. A prototype of the shards below took 670 to 850 on a card of memory, where this code takes 1,500.

## Each change by itself

| Change | Commit | What it touched | Before | After |
|---|---|---|---|---|
| Each of the benchmark's cores hears from one generator | `fb0aac79` | The whole, in an earlier study | 5,950 | 4,710 |
| VAES on 256 bits, which is all that Zen 3 has | `e8e22196` | The cipher, at 1,500 calls | 922, 876, 860 | 605, 628, 597 |
| GHASH by Karatsuba's rule | `7f288fce` | The cipher, on the card of memory | 665, 720, 695 | 634, 599, 565 |
| A cheaper hash of addresses | `7f288fce` | Our Go, there | 986, 1,027, 977 | 942, 880, 881 |
| That, the checksum by AVX2, and hops that can be prefetched | `7f288fce` | Our Go, at 1,500 calls | 1,573, 1,435, 1,456 | 1,472, 1,382, 1,323 |

The last three rows compare two machines of one kind, so they are rough. The first row is no gain of the relay's, and both builds above have it.
The manual had advised `rps_cpus` with no word on which cores. We infer that naming several does to a real card what the benchmark did to the veth.

`relay/datapath` is the seam (`96173489`). A worker reads from `Source`s and writes to `Sink`s, and behind those are sockets, the eBPF rings with AF_XDP, and the card of memory.
That card has no driver, no headers below RTP and no handshakes. Its frames come from other cores' caches and not by DMA.

## What lost

**Choosing the ring** (`470c8734`), at 1,500 calls:

| | ns | p99, ms |
|---|---|---|
| By the sender's address, as today | 4,520, 4,410, 4,350 | 4.2, 8.1, 4.6 |
| And workers are pinned | 4,800, 4,440, 4,220 | 5.7, 3.2, 3.3 |
| And each core fills its own ring | 4,460, 4,280, 3,710 | 3.5, 2.5, 2.5 |
| Or a call has one worker, which eBPF looks up | 4,790, 4,330, 4,000 | 4.2, 1.8, 1.9 |

With a call to a worker the state stays on one core but the packet crosses, and with a ring to a core it is the other way round. Each saves 100 to 200 ns on one side, and the first pays it back in eBPF.
At 1,700 calls a ring to a core still lost 2, 0.4 and 0%. It would also put a card with one queue on one worker. Both halve the p99, so pin the workers once calls arrive at their own core.
Prefetching for ownership, tried beside them, gained about 100 ns there and lost 30 to 60 on the card of memory.

**WebSockets in batches** (`73ef0aa1`). A connection's packets come 2.5 ms apart, so a batch must be waited for. At 380 calls, with the wait always on:

| Reads and writes wait for | µs a packet | p99, ms |
|---|---|---|
| Nothing | 23.2, 22.5, 22.5 | 340, 350, 72 |
| 4 ms | 22.4, 22.4, 22.3 | 32, 48, 90 |
| 8 ms | 22.5, 22.1, 21.6 | 27, 58, 65 |

We expected half the cost. Sending fell by 1.2 µs, and timers took 0.8 of that back. A saturated relay already reads in batches, and each segment and its acknowledgement cost the same however they are read.
The shorter tail is at a load that admission no longer allows, so the delay was not worth keeping. **The must of 10 µs is bounded by the kernel,** which takes 13 here on a veth with no offloads.
The other 9 are spread thinly over cold goroutines, `crypto/tls` and the WebSocket library: no function has 0.4. The next thing to try is a worker that polls many connections itself, on a card with TSO and GRO.

## Saying what is in use

- **Behind another eBPF program** that ends the chain, ours saw nothing. Attaching first would always pass an operator's filter by. So each second the relay compares what its sockets carried with what
  the programs saw, and moves ahead only if they saw nothing. It does not notice one starved interface beside another that works, and its prices stay the kernel's if moving does not help.
- **Cloud cards.** Linux's ENA driver has a full ring only in `rx_dropped`. gVNIC tells of it every 20 s, so each rise is now spread over the next 20. Neither was tried on a real card.
- **chronyd** is found by its socket too, which a container on the host's network can see.

## The shards, still to build

On the card of memory, dealing by call in place of by party saves only 100 to 150 ns. The rest of the prototype's gain was flat state. Today a packet touches about 30 cache lines in a dozen objects, takes three locks,
and looks up three tables. A quarter of our Go's time is spent waiting in the prefetches that hide this. So build the state first, and the steering second.

**1. Flat state.** A shard is one worker's calls, in one array of records with no pointers, in large pages.

| Record | Holds | Lines |
|---|---|---|
| Seat | Its number, a mask of **32 lanes**, and each lane's index as 16 bits | 2 |
| Party, one for each of **eight places** in use | The MAC key; the due times of its rate and of sound's share; **its ceiling,** as a cost for each byte | 1 |
| Lane, inward | The source, three replay windows, when it was heard, the SRTP window and key | 6 |
| Lane, outward | The news and the count for stamps, the SRTP index and key, and the frame's headers | 7 |

- Records are allotted as they are needed, and a call's lie in a row. 32 lanes for every seat would be 27 kB, where a call of two needs under 2.
- A mask is 32 bits throughout. The two more bytes of `to` are read once, as the header is parsed. `FreeCopies` must then follow the call's size.
- One open-addressed table leads from a source to its lane, so a batch is three passes: hash, fetch, forward. The footprints and the workers' tables of hops go.
- A ceiling is the party's rate with another cost for each byte, so it adds a multiplication and no branch. Over it, pictures are dropped and sound's share passes, as in overload.
- The last receiver's envelope is sealed in the frame that the packet came in. `Source` needs a way to lend its frame to a `Sink`.
- Go's own cipher has pointers, so without VAES the record holds an index into an array beside it.

**2. One owner.** Only the worker touches its shard, with no lock or atomic operation. The relay's logic keeps admission, and tells a shard who is seated by a queue of commands that is read between batches.
That is today's `Offload`, so the shard is a second one beside the kernel's. It publishes when each lane was heard and what it sent, once a tick. A call is wholly in the kernel or wholly in a shard,
and moves with its tallies when its first browser or TCP lane joins. That ends the shared tally, and the second replay window. TCP lanes hand their packets to the owner by a queue.

**3. The rules once.** `seat.forward` becomes a function over those records, and the simulator runs it with one shard. Only eBPF keeps a copy. A flow cache in front of today's seats would be a third, so we did not build one.

**4. A call arrives at one core.** A card hashes addresses, and knows no calls. Give the web port a range, with one steering rule for each port (`ethtool -N`), and have a page dial the port that its seat's number picks.
That needs the range in the table's entry and in the firewall. Without rules, and for older pages and native parties, eBPF picks the owner's ring as in `470c8734`. Shards then own calls either way, and steering only saves the crossing.
A seat's number deals unevenly: the busiest of eight cores ran 12 to 16 points over the least. With more ports than cores, whole ports can be moved.

**5. No copies.** Receive by AF_XDP in the driver's mode, where the card has it. A veth cannot price that.
