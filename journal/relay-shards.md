# The relay's shards

**Problem.** Eight cores carried 1,750 calls of browsers through the kernel, where the must is 2,200, and 4,300 on the card of memory, where it is 5,000.
[The profile](relay-data-path.md) put a third of a packet's time in our Go: three tables, three locks, a copy out of the ring, and some thirty cache lines in a dozen objects.

RESULT

All figures are from quiet virtual machines (32 threads of AMD Zen 3, Linux 7.3), with old and new in turn, three times. Every packet was checked. **No physical card was used.**

    harborline bench relay --cores 8 --browsers 100 --duration 2s --profile 1 --calls N [--in-memory --by-call]

## Where the time goes

Nanoseconds for each packet out, with its 0.67 in, in the middle run. The limit is about **500**: the cipher's 290 with all in the cache, 60 to fetch the packet's own lines, and a driver's estimated 150.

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

**What bounds it.** On the card of memory we are at twice the limit, and that has no driver. Through the veth 1,830 of the 2,970 are the kernel's: a buffer made and freed for each packet, a copy each way, and interrupts.
Only a card that receives and sends by AF_XDP with no copies removes those, and a veth cannot price one. Of our Go, 130 is waiting in prefetches, and no other function has 60.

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
