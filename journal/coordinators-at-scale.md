# Coordinators under the whole life of a party

## The problem

An independent review found seven limits at about 300,000 calls. The earlier run of 100,000 had met none, because its parties shared connections and never watched or checked in.
`proving/throng` now drives the SDK's own greeter, connections and watches, and checks every webhook and the listing. A party's notes and timings are modelled: it is not a whole endpoint.
It makes about 12 Hellos and 10 TCP connections in its life, with a tenth of parties in browsers and a fifth of calls ended while they talk.

**The target was not reached on one machine,** since the load needs as many cores as the coordinators. Unless it says otherwise, each figure is from one run, with one core for each of five coordinators and four for the load.
That machine was shared, and its host took up to a quarter of its time. The same herd took 13 s in one run and 18 in the next.

## The seven limits

| Limit | Now | Shown by |
|---|---|---|
| Talking calls were forgotten | The roster refuses new ones. Their notes could still be pushed out by finished calls', which now go first | No false `party.left` in any run; `desk/forget_test.go` |
| A full door stalled | Better, and not gone: see below | |
| 60 `DELETE`s a second | [1,000, for ever](removals-for-ever.md), with `--token-life` | |
| Webhooks fell behind | 320 of each type at once, which is 6,400 a second at 50 ms by calculation | 650 a second: p99 0.4 s, none late |
| A restart listed a ninth | All | `RESTART=10 scripts/throng 0.05`: 34,558 of 34,558, and no set-up over 2.7 s |
| 24,576 could wait | Each holds one coordinator, so five times that | `scripts/throng 0.06 --calls 3000 --wait 60s --duration 60s`: none refused |
| 8,192 pages could watch | 80,000, each at one coordinator. **The rest still depend on their relays,** and so does one whose coordinator is cut off from the others | `watch_test.go`, `greeter_test.go` |

The answer to a page's watch also lacked its protocol. So the page took each for a failure, and waited up to 3 s before it watched again.

## Calm

| Calls | Cores that each had | Used | Set-up p99 |
|---|---|---|---|
| 7,500 | 1 | 0.52 | |
| 30,000, before | 1 | 0.94, and overloaded | 14 s |
| 30,000, after | 1 | 0.83 | 0.63 s |
| 60,000, on an idle machine, before the last four changes under "A herd" | 4 | 2.5, and the leader 3.0 | 0.07 s |

Two later runs of the third row shared their cores with other tests. Both were overloaded, with a p99 of 9 and 14 s, and took 15 and 26 s to drain. No answer was wrong. So that row has little slack.

About 0.4 of a core goes on batches and heartbeats, whatever the load. That leaves 4.7 cores at the target by the third row, and 11 by the fourth. A full core batches its wake-ups, and half-idle ones pay for each.
**We wanted 5, and have not shown it.**

**The roofline.** At the target each coordinator has about 3,300 handshakes, 5,000 Hellos and 40,000 watches a second, and applies 10,000 entries and 2,500 reports.
By estimate, the keys and signatures take 0.5 of a core, the kernel's TCP and UDP 1.0, and the two state machines 0.6. The rest is `net/http`, its goroutines and its garbage. No function of ours has over 3% to itself.

| Change | Its share of the profile | Setting up 6,000 calls |
|---|---|---|
| Before | | 14.0 s |
| Check a token's signature once | 8.1% to 3.6 | 9.2 |
| Pass notes in binary | 8.2% to 4.4 | 6.0 |
| Allow 1 GB of garbage, not 128 MB | 9.2% to 8.6: this heap was too small to gain | 5.4 |
| `GOMEMLIMIT`, with 30,000 calls | Collecting: 10% to about 1 | 30.7 to 25.9 |
| One list of summonses for 50 ms of relays; no search for the crashed among those lately heard | Not measured. Both were under the desk's lock, and the first grew with the square | |

## Fewer coordinators for each party

Across real round trips, 37,500 calls took 1.9 cores of each coordinator, and watches by UDP were many of its packets. A party already waits and checks in at only one.

| Cut | Gain | |
|---|---|---|
| **Watch a majority by UDP,** and all once one is silent | 19,400 watches a second became 11,200, at 30,000 calls. CPU did not move: 0.75 and 0.79 of a core, with disks in memory | Built. One of any majority has each removal. A party that loses all three at once depends on its relays for up to 22 s |
| Watch only one | Twice that gain | Not built. One fault would leave a fifth of all parties to their relays for 20 s, and for good if their coordinator answers but is cut off from the rest |
| Race TCP to fewer | 4 of a party's 10 connections, but none has a handshake | Not built. It is how the nearest is found, and it serves the hedges on lossy links |
| File the report by the last Hello's connection | One handshake of about seven | Not built. A report would wait behind Hellos |
| Answer a removal's summons at one | 0.8 of seven | Not built. That one may lack the removal |
| Let a page keep its watch's connection | 1.5 of seven | Not built. [Its Hellos would then go by dead connections](bugs/hello-on-a-dead-connection.md) |

## A herd

How long until all were in, in seconds:

| | 6,000 | 10,000 | 9,000, with the five sharing three cores |
|---|---|---|---|
| Before | 31 | | |
| No watches are offered once half of the door is taken | 16 | | |
| Hellos go ahead of handshakes, and none is spent on a client that has gone | 12 | | |
| The changes under "Calm" | 9 | 30 | 22 |
| Turns go through the network's queue | | 13, 18 | 13, 17 |
| So does accepting | | 11 | 18 |
| A party hedges after 3 s, if its coordinator is busy | | 30, while the host was taking its time | 35, likewise |
| Each batch of the log takes the lock once | | 16 | 16 |
| That, without the later hedge | | 16 | 17 |

So a core lets in about 600 a second, and 120,000 would take 24 s on 8 cores each, if that scales. **We wanted 20.** Before the last four changes it did not scale: 30,000 took 26 s on four idle cores each.

- **Go starves the network while it has work.** It then looks at 128 sockets every 10 ms, however many cores it has. The turnstile kept its queue short but never empty, so Raft's messages waited behind parties' sockets. We inferred that from the runtime's design, and the mend's gain is the only evidence.
- **The log queued among the Hellos.** Each proposal took the desk's lock. A dump showed 40 batches waiting on a lone coordinator with idle cores, which said that it had no majority. Such refusals went from 2,000 in a herd to none.
- **The later hedge does nothing for a herd,** most of whose hedges come before any answer. At 300 calls a second, three times what a core is good for, it cut set-up's p99 from 4.5 s to 2.6, and the overload was over 2.4 s after its end, not 5.8.

### When the clients are slow too

After those changes, a herd of 30,000 on four idle cores each **did not end in 70 s**, where it had taken 26 to 34. Every door was full, and half of the CPU idle.
We saw the like only by starving the load, and then with the earlier coordinator too. A slow client's connection is closed to make room, and dialling again makes it slower. That this was the cause there is not shown.

| | 14,000 | 9,000, with two cores for the load: in after about 55 s |
|---|---|---|
| The coordinator from before those changes | 41 s | 7,468 |
| After them | 32 | 7,906 |
| A party closes its raced connections once one says that it is busy (not kept) | 36 | 4,447 |
| **A full door spares a connection for 5 s, not 2.5** | 19 | 8,715 |
| Both | 30 | 8,993 |

2.5 s was less than the 3 s after which a party shows its place again.

### From a few addresses

On many machines, with eight source addresses and a door of 4,096, answers fell to a third within seconds and never recovered. A full door closed the oldest connection of an address that was over its share, however new that was.
So each newcomer pushed out a handshake that was under way. A carrier's NAT would do the same. The door now closes that address's newest, unless it has over half of all that are idle.
Without that exception four tests failed, since a flood then keeps out a party that shares its address. So a herd behind a single address still pushes itself out.

| From eight addresses, on loopback, with a door of 1,024 | Oldest | Newest |
|---|---|---|
| 3,000 are in after (4.5 s from their own addresses) | 7.5 s | 4.9 |
| 6,000 | 33 s, with 288,000 failed tries | 14, with 52,000 |

That this was the whole cause on many machines is not shown. A connection that is closed carries no hint, so its party tries every coordinator again within 3 s.

## What failed, and wrong guesses

- **A door that never stops accepting** (`63eba978`) kept an eighth of its places from Hellos, and closed connections that had sent nothing. It was to let peers and reports past a herd. The herds above took 37 and 31 s: every refusal is a new connection, and slow clients were closed as fast as they could dial.
  The kernel's queue is the cheap place to wait. So **a new connection from a peer or a backend still waits behind a herd,** and reports took up to 9 s. With a kernel queue that was too long for the door, a leader once stepped aside.
- **I measured on one core for too long.** Both of the limits above showed only with several.
- **The load swamped its own start.** It kept so many calls on their way that each took over 0.4 s, and so hedged. A run of 120,000 calls never began.
- A herd of 15,000 took 38 and 53 s, but the load's own timers were then over 10 s late, so those runs say little.

## What bounds each miss

After [the change to hedges](hedges-in-a-herd.md), a party of a herd with quick clients costs the five coordinators 4.4 to 6.1 ms in all, with 1.5 handshakes and about six Hellos. The shares are from two profiles of herds, under that entry's first design.

| | Share | Of 5.5 ms |
|---|---|---|
| Key exchange, and the signatures of the handshake, the token and the badge | 6% | 0.35 |
| System calls, which on loopback do some of the client's work too | 17% | 0.9 |
| The desk and the two state machines, on all five | 10% | 0.5 |
| The rest: HTTP/2's goroutines and their stacks, TLS records, JSON, garbage, and refusing | 67% | 3.7 |

| Target | By extrapolation | Roofline | What is between them |
|---|---|---|---|
| 120,000 in 20 s, on 25 cores | 21 to 29 s, with no other calls | 9 s, by the first three rows | The last row |
| 5 cores each | 5 to 7 from 3,000 and 12,000 calls on full cores (0.31; 0.46 and 0.52), and 10 from 75,000 on half-idle ones | 2.1, as estimated above | The same, and wake-ups |
| Twice the target | 10 to 20 cores each | About twice, by the desk's lock | Nothing: it needs the split below to have any slack |

**So the hardware bounds neither of the first two.** We found no cheap gain: the largest single items are growing stacks, at 4%, and decoding JSON, at 3%. Closing the gap would take a server for Hellos that is not `net/http`, which was not built.

## The simulated fleets

**They were not run at full scale,** which takes about 3.5 core-hours each. We stopped one `region-loss` unfinished after 75 core-minutes. These are at `0801f43c`, with `--scale 0.03` and the fresh seed 4101. The judge found no promise broken.

| | Calls hit | Failover: p99; slowest | Set-up, p99 | |
|---|---|---|---|---|
| `region-loss` | 1,992 | 926; 1,147 ms | 975 ms | |
| `herd` | 1,399 | 372; 882 ms | 1,070 ms | **Hit calls had 3.9 points more bad seconds,** where we wanted 3. Moves were 3 at p99, and 2 for one event |
| `surge` | | | **1,939 ms,** where we wanted 1,500 | Three calls were never seated, and were not traced |

## Ten times, on paper

Three million calls are 10,000 a second, and 7 million parties.

| Part | At the target | At ten times | Needs |
|---|---|---|---|
| Connections and Hellos, which divide among coordinators | 3 to 8 cores each | 150 to 400 in all | Front ends that hold no vote |
| The desk's lock | Half of a core | 5 | Rosters split by call. One cannot pass about twice the target |
| Notes and the roster's log, which every coordinator reads | 0.4 of a core, 3 GB | 4 cores, 30 GB | The same split. A roster holds a million calls |
| Applying reports, on one thread | 0.4 of a core | 4; and only 7,500 a second are let in | Stores split by call |
| Watches by UDP, on one socket | Half of a core | 5 | Only the call's own roster is watched |
| Webhooks, from one leader | 7,000 a second | 70,000 | One leader for each roster |
| The relays' table | 160 answers a second | 1,600, each ten times as long | A digest for each region |

So it is ten clusters like today's, with a backend that picks one by the call's name. Nothing in a token or a URL need change for that, but their relays would be separate fleets.
