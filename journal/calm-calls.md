# A calm call costs the coordinators nothing

**Coordinators sign a dated digest of the calls that have news, and a party fetches its own slice of it from any relay.** While that is fresh the party neither watches nor checks in.
It is `feature.Calm`, from `184cc196`. Relays and coordinators offer it, and no party does yet. [The protocol](../docs/protocol.md#calm-calls) has the rules.

## The problem

A relay passes a removal on, but a stolen one need not. So each party also watched the coordinators, and checked in every five minutes so that a crash would be noticed.
With those the coordinators collapsed at 250,000 calls, and without them held 300,000. A page's watch holds a connection, and each answer retires it: a handshake every 20 s.

## Options

Only the last was built. The others were priced by counting, for 700,000 parties.

| | Costs | Verdict |
|---|---|---|
| A page's watch that lasts the whole call | 630,000 held connections, about 40 GB. A dead one is not noticed within 2 s, and a restart brings them all back at once. | The least work, but not nothing |
| Trust that one of the three relays that a party probes is honest | Nothing | Probes are 2 s apart, a stolen relay can lie about the others, and today a removal holds with every relay stolen. |
| A hash chain for each call, whose next link says "all clear" | 600,000 links a second, to three relays each | It grows with the calls, and not with the removals. |
| The whole signed list, to every party | 2.5 kB for a cell with 200 entries, each second | 13% of the floor |
| One signature for each of 64 parts of the list | 64 signatures and 6 kB for each bulletin | It works, and is dearer than a tree at every node but the party. |
| Relays push slices twice a second | The same bytes, and a sweep of the seats | A direct call has no seat, and two losses in a row would send a party to the coordinators. |
| **One signature over a Merkle tree. The party asks for its slice, and asks again if that is lost.** | Below | Chosen |

| `BenchmarkDigest`, on a busy machine | No entries | 200, as in a full cell | 2,500 |
|---|---|---|---|
| A coordinator signs, at most 20 times a second, µs | 27 | 52 | 404 |
| A relay builds the tree, for each bulletin, µs | 0.3 | 20 | 342 |
| It cuts a slice, µs | 0.02 | 0.06 | 0.08 |
| A native party checks it, µs | 68 | 64 | 65 |
| The slice, bytes | 77 | 209 | 261 |

So a party pays about 1 kbit/s up and 2 down, and a full relay answers about 9,000 more requests a second, beside some 13,000 probes. Neither that nor the check in WebAssembly was timed.

## What a party asks of the coordinators

One relayed call of two for 22 minutes, in the virtual time of `endpoint/world_test.go`, where all three registrars report at the same instant. Each is one run, at `184cc196`, which still watched for 20 s after a second lapse.

| Loss each way; round trip to the relay | Digests a second | Hellos of each party | Seconds with a watch |
|---|---|---|---|
| None; 30 ms | 1.0 | 0, 0 | 0 |
| 2%; 30 ms | 1.0 | 1, 1 | 0 |
| 5%; 30 ms | 1.0 | 2, 2 | 0 |
| 10%; 30 ms | 1.0 | 5, 3 | 0 |
| 20%; 30 ms | 0.9 | 53, 57 | 436 |
| 2%; 230 ms | 3.8 | 0, 1 | 0 |
| 2%; 630 ms | 2.4 | 45, 33 | 496 |

A page that watches at one coordinator makes 66 requests in that time, each with a handshake. So the worst links cost about what every page did.

## Decisions within it

- **An entry is a seat and a version of its call,** and a Welcome says which version it knows. A notification's id would not do: a party answers each id once, so a relay could draw that Hello before the party's coordinator had the removal.
- **A digest is not read through the log.** That would take 350 ms across oceans, of a budget of 1.4 s, and no digest could be made during an election, so every party would call at once.
  A member signs unless it is cut off or half a second behind, which is what a page's one watch relied on.
- **The date is a clock that the members take from their leader.** With their own, the digests of one that runs ahead could be replayed late. The party keeps the most that it has seen that clock to be ahead, since a relay can only make it seem less.
- **Check-ins did four more jobs.** Relays now bring signs of life, which a coordinator only stores, and looks up when it would otherwise call the roll. A silent peer, a token near its end, and a new `era` (keys, revoked relays, a new roster) each bring the check-in back.
- **A roster that arrives whole announces its last minute's removals.** Otherwise a stolen relay could choose the digests of a member that had just been sent a snapshot.

## What it gives up

All of these need every relay that the party asks to be stolen. One honest relay brings the proof of the removal within a second.

| And | A removal takes | Before |
|---|---|---|
| Nothing else | 1.4 s and a request. A native party needs no handshake. | At once |
| A page's coordinator is down | 2 to 4 s more for each that it tries | At once, if the page had moved its watch |
| No coordinator takes a page's handshake | Until one does | At once if it had a watch, and otherwise minutes |
| A member has no leader, though it reaches the others | Up to 5 s more | The same for a page |

## The restart, and three wrong guesses

When every coordinator restarts, everyone's digests stop together, and everyone says Hello. In each run here 4,000 calls had three coordinators on one core of a busy machine.

| | The slowest set-up, s | Connections tried for each party |
|---|---|---|
| A second lapse starts a watch that lasts 20 s, at every coordinator | 14.2 | 2.5 |
| It lasts until the next digest, at one. A Hello that fails waits 2 to 30 s. | 6.8, 5.7, 5.7, 8.3 | 2.1 to 2.4 |
| That Hello is not hedged (`6d64ed06`) | 2.8 | 1.3 |

We first blamed digests that came late under the herd, and then the load's stand-in relays. Digests were back 2 s after the kill, and the parties had stopped asking a second later.
What went on for 10 s was handshakes with no request: the load, like a browser as far as we know, finishes a connection that its page has given up.

## To switch it on

Add `Calm` to `feature.Live`. First:

- Run the population with it. `proving/sim` and `proving/fleet` do not yet hand digests to their relays, so nothing shows what a request each second does to a thin link, or how often real links lapse.
- `TestARemovalTakesTwoSecondsThoughEveryRelayIsStolenAndNoHandshakeIsAnswered` waits for a watch before it removes anyone, and so fails. The other security tests of removals and stolen keys passed with it on, once. `security/calm_test.go` has its twin, which can then take its place.
- Make a call between real browsers with it. The page runs the same code, but none has.
- The manual's lines on watches, and V1 among the known issues, need the table above.
