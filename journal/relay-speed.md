# More browsers on a core, and why eight cores do not add up

**Problem.** A core held 227 calls of browsers, 3.1 times `833328a`'s 73. The must was 4 times, and the aim 6. [The earlier work](relay-browsers.md) left three fifths of the time in the kernel.

**Figures for one core are from a virtual machine whose other cores were overloaded,** and the same build's time varied by half within minutes. Those for eight are from an idle one. All are over a veth.

## Each change

Nanoseconds for each packet out, with its 0.67 in, from profiles of the relay's core at 200 to 300 calls. Totals drowned in the noise, so each row gives the functions that its change touched.

| Change | Commit | What it touched | Before | After |
|---|---|---|---|---|
| AES-GCM by VAES, with a key of four cache lines | `dac5f2a4` | The cipher, three runs at 160 calls | 680 to 830 | 470 to 550 |
| In by eBPF ring buffers, the first of 256 kB | `0bc9c8d7` | The kernel, in the same runs | 2,910 to 3,060 | 2,300 to 2,650 |
| | | The cipher, which now reads warm memory | 470 to 550 | 350 to 440 |
| A busy worker naps for 0.5 ms, unknown to Go's scheduler | `cfa9394d` | The kernel, in the same runs | 2,300 to 2,650 | 2,070 to 2,310 |
| Two of the hash's products overlap | `c7cbb145` | The hash | 220 to 270 | 120 to 160 |
| The checksum 64 bytes at a time | `c7cbb145` | The checksum | 100 to 170 | 165 to 210 |
| And as the frame is sent | `c63f8fd9` | The checksum | 170, 210 | 36, 18 |

| `bench relay --cores 1 --browsers 100 --duration 1500ms`, in turn | Calls | Median |
|---|---|---|
| `833328a` | 74, 61, 55 | 61 |
| Now | 365, 337, 346 | **346: 5.7 times,** or 4.7 times the 73 of an idle machine |

| The other paths, in turn on a still busier machine | `833328a` | Now | Times |
|---|---|---|---|
| Browsers, no privilege | 61, 88, 61 | 153, 101, 139 | 2.3 |
| Native, kernel | 587, 600, 587 | 787, 537, 600 | 1.0 |
| Native, portable | 61, 182, 146 | 182, 190, 178 | 1.2, which may be noise |

Sealing and opening 1,082 bytes took 634 ns with Go's cipher, then 374, and now 238.

**Our own cipher** is 200 lines of assembly. Go's has no VAES, and a library in C would bring cgo. Tests hold every length to 1,600 against Go's, and pion's SRTP against ours. Other processors, FIPS mode and the tag `purego` use Go's.

**The packet ring** of 12 MB put every packet in cold memory. A small ring would overflow at any hiccup, so there are two, and the second is used only until it is empty again. That also dropped two filters, the marks and a ring for each family.

**The nap.** A wake-up cost an interrupt for each burst, 3,000 a second. And Go took a polling worker's place away every 10 ms, and then watched every 20 µs: the core switched threads 9,600 times a second.

## The roofline

| | Cipher | Our code | Kernel | All | Calls on a core |
|---|---|---|---|---|---|
| Before, at 220 calls | 740 | 960 | 2,500 | 4,200 | 255 |
| Now, at 300, in the better of two runs | 180 | 620 | 1,480, and about 300 of interrupts | 2,600 | 410 |
| With a card that needs no copies, estimated | 180 | 620 | 150 | 950 | 1,100 |

Two thirds is now the kernel, mostly making and freeing a buffer for each packet. For native calls it is over four fifths, and our program takes 290 to 430 ns of 1,900. So their aim of 1.5 times cannot be had from the program.

## Eight cores: the must of 6 times is missed

| Calls | `ac4ebfca` | Now |
|---|---|---|
| Held within 5 ms | 770, 979 | 1,000 in two runs of two; 1,300 in none |
| 1,400 | | no loss in two runs of three, with a p99 of 7 and 8 ms |
| 1,600 | | 8 and 15% lost |

That is about 3.5 times one core within 5 ms, and 4.7 with no loss. We guessed at lines that pass between cores, and at workers that share one. Three runs each of `c80f7a9d`:

| Lost at 1,900 calls | |
|---|---|
| As it is | 31, 32, 30% |
| Prefetching seats and sessions for ownership | 17, 24, 33% |
| And each worker pinned to a core | 22, 23, 24% |
| And each core filling its own worker's ring | 24, 22, 16% |

None held 1,400 within 5 ms, and a ring for each core would put a card with one queue on one worker, so none was kept.

## TLS and WebSockets

Each packet was allocated, and the WebSocket library set up a context for each read and write. `12ef911b` ends both. One run each of `--tcp 100`:

| Parties on a core: loss, and p99 in ms | TLS before | Now | WebSocket before | Now |
|---|---|---|---|---|
| 116 | 0, 15 | 0, 6 | 0, 29 | 0, 4 |
| 163 | 0, 65 | 0, 35 | 0, 24 | 0, 17 |
| 233 | 0.07%, 267 | 0, 84 | 8%, over 400 | 0.05%, 141 |

At 300 the load's cores gave out. What is left is a system call and a segment for each packet.

## What failed

| Idea | Result |
|---|---|
| Reading a seat's lines early in eBPF, which has no prefetch | The program took 309, 392 and 312 ns, against 292, 340 and 426. It is in `9c13fddf`. |
| A wide checksum straight after the cipher | Slower than the plain one: its last load waited for the cipher's stores. We first blamed a cold line, and prefetching that gained nothing that showed. |
