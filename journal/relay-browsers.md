# Carrying browsers: a packet ring in, and AF_XDP out

A browser's call cost a relay eight or nine times a native one. An independent review found the kernel to be seven tenths of that, and a collection of garbage each second to break the 5 ms before the core was full.

**Every figure is from a virtual machine whose other 28 cores were overloaded, and a veth.** One build's searches ranged from 149 to 270 calls, and one bad moment ends a search low. No physical card was used.

## Each change

`bench relay --cores 1 --compare=false --duration 1500ms --browsers 100`, three rounds in turn. Each row adds to the one above.

| | Calls on a core | Median | Gain |
|---|---|---|---|
| `833328a` | 91, 65, 52 | 65 | |
| Before these changes | 64, 74, 61 | 64 | |
| SRTP in place on Go's AES-GCM, and DTLS dropped once it has given keys | 73, 82, 75 | 75 | 17% |
| The native port's workers, which allocate nothing | 138, 100, 131 | 131 | 75% |
| In by a packet ring, and out by a packet socket | 146, 164, 146 | 146 | 11% |
| Prefetching, and a table of our own for sessions | 191, 185, 202 | 191 | 31% |
| Out by AF_XDP | 270, 175, 149 | 175 | lost in the noise here |

The last step rests on other runs. In profiles at 180 calls, sending fell from 2,183 and 2,328 ns a packet to 1,226 and 1,230, and all the work by a tenth. In two pairs of searches its trial, which had no checksums, held 236 twice against 146 and 180.

| | `833328a` | Now | Times | The must |
|---|---|---|---|---|
| Browsers, privileged | 43, 72, 55, 91, 65, 52 | 226, 196, 178, 270, 175, 149 | **3.1** | 4: **missed** |
| Browsers, no privilege | 43, 72, 55 | 151, 138, 138 | 2.5 | 1.7 |
| Half browsers, privileged | not run | 169, 188, 221 | | |
| Browsers, privileged, `--real` | not run | 137 | | |
| Native, portable | 143 | 188 | 1.3, in one run | 1 |

**Native calls in the kernel had not regressed.** Before these changes, seven searches in turn gave 600, 537, 391, 618, 537, 600 and 618 for `833328a`, and 600, 475, 600, 600, 537, 618 and 562. They were not run again afterwards.

1,490 browsers, of whom 1,400 came at once and were in after 3.3 s, took the process to a peak of 121 MB, against 92 with 230. That is about 23 kB for each more, where the review found 110. A worker's rings take 20 MB and its prefetch lists 2, however few come,
so `BenchmarkLanes`, which divides all growth among 200, says 82 kB. TLS and WebSocket lanes were not changed: 160 parties lost nothing on a core, with a p99 of 25 to 31 ms, and nor did 200, at 78 to 85 ms.

## The roofline

Nanoseconds for each packet out, with its 0.67 in, from one profile at 220 calls. The floor is the review's estimate for a card that needs no copies, and a VAES cipher.

| | Cipher | Our code | Kernel in | Kernel out | Interrupts, scheduler | All |
|---|---|---|---|---|---|---|
| Now | 740 | 960 | 920 | 940 | 640 | 4,200 |
| The review's prototype, at 180 to 200 calls | 870 to 1,130 | 780 to 1,080 | 870 to 1,030 | 1,020 to 1,180 | 700 to 1,010 | 4,570 to 5,110 |
| Floor | 300 | 350 | 75 | 75 | | 800 |

Three fifths is the kernel, mostly making and freeing a buffer for each packet. Only AF_XDP without copies removes that, and a veth has none.

## Why not AF_XDP both ways

An XDP program sees no arrival time on this kernel, so the prototype sent stale packets after a stop and could not see its delay. In a driver it can also reset the card. A packet ring cost the same here, and has the kernel's own timestamp.
The tc program that we already had marks what is for the rings, so the choice is made once, and native packets for a browser go the same way.

AF_XDP sends with no program at all. It passes the queueing discipline by, so an interface with a shaper keeps to the sockets. Next hops are what the host chose for a packet that went by a socket, at most 2 s ago.
Envelopes all look alike, so an overloaded worker opens each and then drops Media. That keeps feedback whole until the ring overflows, but it is dear: a fifth too many calls can lose a third of their media.

## What failed

| Idea | Result |
|---|---|
| Sending by a packet socket, to keep queueing disciplines and checksum offload | We guessed 1,300 ns, and it took 2,200. It is in `e7e0b27d`. |
| The same past the queueing discipline | 1,780 ns against 1,960. The discipline was not the cost. |
| A packet socket's sending ring | 2,100 ns, and the cipher slowed. It is in `28bc1392`, with the trial of AF_XDP. |
| Our own table in place of `sync.Map`, alone | No gain that showed. The cost was misses in the cache: a fifth of the parties at five times the rate saved 1,100 ns. The table stays since its memory can be prefetched. |
| Prefetching the datagram too | It lost more at 330 calls in four pairs of four. Its searches gave 254, 196 and 275. |

## Not done

Eight cores: two held 200 calls with no wrong packet, and the load had no cores for more. Real Chromium and Firefox called through the rings across a kill, a restart and new addresses, but not under load, paused or drained.
The lab's interface has one queue, so only some of their packets can have left by AF_XDP. The new program was loaded only on Linux 7.3.
