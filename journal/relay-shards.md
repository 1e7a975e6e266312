# The relay's shards

**Problem.** Eight cores carried 1,750 calls of browsers through the kernel, where the must is 2,200, and 4,300 on the card of memory, where it is 5,000.
[The profile](relay-data-path.md) put a third of a packet's time in our Go: three tables, three locks, a copy out of the ring, and some thirty cache lines in a dozen objects.

**Both musts are met.** 2,200 calls held through the kernel in three runs of three, with nothing lost and a p99 of 1.8 to 2.4 ms. 5,000 held on the card of memory for 60 s, once, with nothing lost and 2.2 ms.
**Both aims are missed:** 2,500 lost 1.2 and 4.0% (and 34% while the host took CPU), and 10,000 on ten cores lost 26 to 40%, at 1,430 to 1,870 ns. That load keeps 30 of the machine's 32 threads busy.

All figures are from quiet virtual machines (32 threads of AMD Zen 3, Linux 7.3), with old and new in turn, three times. Every packet was checked. **No physical card was used.**

    harborline bench relay --cores 8 --browsers 100 --duration 2s --profile 1 --calls N [--in-memory --by-call]

## Where the time goes

Nanoseconds for each packet out, with its 0.67 in, in the middle run. The limit is about **400**: the cipher's 250, from its speed with all in the cache, and a driver's estimated 150.

| | Our Go | Cipher | eBPF | Kernel in | Kernel out | Interrupts | All | Busy, % |
|---|---|---|---|---|---|---|---|---|
| Before (`cd29a45f`), 1,900 calls | 1,500 | 600 | 400 | 370 | 880 | 490 | 4,260 | 89 to 96 |
| Shards (`b629f4c2`) | 820 | 340 | 410 | 350 | 850 | 560 | 3,330 | 68 to 80 |
| And workers at home (`b6af819a`) | 800 | 350 | 210 | 300 | 870 | 600 | 3,130 | 64 to 76 |
| The same, 2,200 calls | 780 | 350 | 210 | 270 | 890 | 460 | **2,970** | 73 to 81 |
| Card of memory, before, 5,000 calls, a call to a core | 930 | 600 | | | | 20 | 1,550 | 82 to 95 |
| Now, a party to a core | 700 | 370 | | | | 40 | 1,120 | 58 to 72 |
| Now, a call to a core | 600 | 380 | | | | 40 | **1,020** | 57 to 65 |

The cores compute, and wait only for memory. The last is the busiest by the luck of the hash, 4 to 8 points over the mean, and no other can take its packets.

**What bounds it.** On the card of memory we are at four times the cipher's limit, with no driver. Through the veth 1,830 of the 2,970 are the kernel's: a buffer made and freed for each packet, a copy each way, and interrupts.
Only a card that receives and sends by AF_XDP with no copies removes those, and a veth cannot price one. Of our Go, 130 is waiting in prefetches, and no other function has 60.

## Other loads

With 1,800 calls declared, which is about 80% of the limit. The figures in brackets are from rounds in which the host took part of the CPU.

| | Lost, % | Of sound | p99, ms |
|---|---|---|---|
| 2,200 calls, `--uneven` | (10.7), (0.18), 0 | (4.7), (0), 0 | (48), (6.4), 2.0 |
| 1,600, `--real --uneven` | (11), 0, 0 | 0 | (44), 1.5, 1.5 |
| The same on `2af154d0` | (41), 2.6, 11 | (48), 3.0, 13 | (20), 23, 25 |
| coturn, 600 native calls | (1.9), 2.9, 1.7 | | (36), 40, 35 |
| 3,500 native calls, at 1,930 to 1,950 ns | (20), 0, 0 | (3.5), 0, 0 | (86), 0.8, 0.7 |
| Full of calls of four: 610 admitted | (15), 0, 0 | (1.6), 0, 0 | (38), 1.8, 2.2 |
| 1,800, and 3,000 browsers arrive, in 2.4 s | (9.4), 0, 0.26 | 0 | (43), 20, 22 |
| The same, and all are refused, in 3.1 s | (7.5), 0.08, 0 | (2.1), 0, 0 | (58), 24, 21 |
| 1,800 send double for 200 ms | (22), 5.3, 4.7 | (2.4), 0, 0 | (90), 29, 28 |

The crowd's must, 0.1% and 20 ms, held at [1,170 calls](relay-overload.md), and is just missed at 1,800. **20% over the limit could not be measured:** at 2,750 and 3,000 calls the benchmark's own readers
dropped packets, and 19 to 60% were lost in all, sound and feedback alike. The benchmark obeys no ceiling, so the loss after one was not measured either.

## What was built

- **A shard** (`datapath/shard_linux.go`) is one worker's path from a `Source` to a `Sink`. Sockets, the eBPF rings with AF_XDP, and the card of memory are behind those two.
- **A flow** is all that a shard keeps of a peer: its own copy of both SRTP keys, the frame's headers, and what to prefetch. Flows lie in one array, in large pages, behind one open-addressed index, and only their shard touches them.
  They replaced the footprints, the workers' tables of hops, and two of three lookups. A flow holds no rule and no fact of its own, so it can be dropped, or be in two shards.
- **The rules stay in `seat.forward`,** which the simulator runs too. A call of two lies within its seat. Lanes that the kernel never forwards for no longer keep their tallies in its memory.
- **No copies of our own.** An envelope is opened from the ring itself. Copies are sealed once the seat's lock is free, and the last in the frame that it came in, where the sink can send that: sockets and the card of memory can.
  AF_XDP cannot yet, since frames come in by a ring.
- **Homes.** While the card spreads a busy relay's packets evenly, each worker keeps to one core, and that core fills its ring. Otherwise all is as before, so a card with one queue still uses every worker.
- **The cipher on 256 bits** encrypts and hashes in one pass (`e4e838c3`).

| Each by itself | Measure | Before | After |
|---|---|---|---|
| The cipher in one pass | Sealing and opening 1,082 bytes, in the cache, ns | 537, 488, 560 | 395, 409, 428 |
| Flows, the seat's layout and no copies, which were not timed apart | Our Go, at 1,900 calls | 1,501, 1,485, 1,316 | 881, 822, 818 |
| Homes | All, at 1,900 calls | 3,479, 3,333, 3,323 | 3,129, 3,185, 3,131 |
| | p99 there, ms | 3.5, 5.6, 4.8 | 4.1, 1.6, 1.7 |
| A call to a core, in place of a party | All, on the card of memory | 1,107, 1,134, 1,116 | 1,022, 1,047, 1,015 |

The card of memory changed too: its frames are now in large pages, as AF_XDP's are, and it can send the frame that it received. So the veth's rows are the cleaner comparison.

## Why a core does not own whole calls

The design had a shard own its calls with no lock, take commands from the relay's logic by a queue, and have the card steer each call to it by a range of ports.
We built the flat state first, and then priced the rest: **a call to a core is worth 90 ns,** which is 3% of a packet through the kernel. Three lines cross between cores for a packet, and they are prefetched.

| Owning whole calls by | Costs |
|---|---|
| eBPF picking the call's ring | The packet's 17 lines cross in place of those three. That is the 200 that homes saved. |
| A port for each core | A range in the table, in each firewall and in the page, and steering rules that cloud cards lack. |
| No lock on a seat | A queue of commands, a second copy of who is seated, and a hand-over for TCP lanes, to save two uncontended atomic operations. |

So a shard owns the parties that the card gives its core, and seats keep their lock. A card that does steer by call needs no change here: `--by-call` is that case.

## Wrong guesses

- **The first shard was slower** than what it replaced, by a third. Go checks a pointer to an array by reading from it, so slicing the card's frames waited for each one. The frames are now reached by `unsafe.Slice`.
- **On 512 bits the cipher then still stalled,** in one instruction. A masked load that began 48 bytes before the packet fetched that line although all of it was masked out, and nobody had prefetched it. It now loads from the packet's start.
  That took the cipher from about 390 ns to 150 to 200 on a busy Zen 5. The fault was as old as that cipher.
- We meant to keep only the one-pass cipher. On Zen 5 it takes 360 ns where the two passes on 512 bits take 235, so both stay.
- [Pinned workers with their own rings](relay-data-path.md#what-lost) had seemed to gain nothing. They always gained these 200 ns, which the noise of 4,400 hid.

## Still to build

- Receive by AF_XDP in the driver's mode, on a real card. The `Source` would then lend its frames, and the rest is in place.
- Let the card sum UDP's checksum (`XDP_TXMD_FLAGS_CHECKSUM`, Linux 6.8), which takes 45 ns here.
- Seats and sessions' counters are still in small pages.
