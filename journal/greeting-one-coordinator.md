# A party greets one coordinator

**The old design is in `92e4461b`.**

## The problem

After [the roster](roster.md), a party still said each Hello to every coordinator. Each took a TLS handshake, and each proposed every join and leave, so five coordinators carried no more calls than one.
The logic was written five times: in the driver, the simulator, the fleet's parties, the page and the endpoint's tests. The copies differed. The simulator never closed a connection, and the tests retried every 0.3 s where the SDK waited up to 4.5.

## What was built

`endpoint/signalling` decides whom to ask, with no I/O, and all five carry its requests. A desk sends the state of each call that it hears of to the others, in batches that need no leader. The newer Hello wins, so a batch may be late, lost or doubled.

| Question | Chosen | Not chosen, on paper only |
|---|---|---|
| Which one first? | Open TCP to all, and shake hands only with the first to connect. It costs no time. A page takes the first to answer its check of the token. | At random: three round trips of 111 ms on average, for 36. The mirror's answer: one more round trip, and none where UDP is blocked. |
| How is a dead one noticed, when a Hello may be held for 20 s? | News goes in a request that is never held, beside the one that waits. | Cutting the waiting one short, as before: nothing is then acknowledged. That also needed a rule against steady news, and the desk had to guess which Hellos not to hold. |
| What if ours is cut off from the rest? | Its Welcome is `partial` after a second with no leader, and the next is asked. A party that has lost a peer for 2 s waits at all. | Desks that track who hears whom: with one down, everybody would greet all. |
| And within that second? | A summons says by its id whether it is only for notes. Any other is answered at every coordinator. | Always one: a removal could be missed until the next check-in. |

A party shows a new place once more after 3 s. Otherwise a coordinator that died within 0.1 s of the first showing could leave the leader believing that the grant was lost.

**Watches are as they were:** at every coordinator by HTTPS while there is room, and otherwise by UDP. So a quiet cluster still has a handshake from each party at each node, after the call has begun. A busy one does not.

## What each change gains

| | Before | One coordinator | And probing during the commit |
|---|---|---|---|
| Hellos in 26 s, to all three coordinators of a calm simulated fleet | 2,979 | 1,229 | one more for each party |
| First picture, ms, in 600 calls of the population (seed 7001): mean, median, p90 | 906, 645, 1,328 | 919, 651, 1,372: +13 ± 11 | |
| The same in 300 of them, cut to 4 s | | 907, 643, 1,261 | 894, 618, 1,250: -12 ± 9 |
| The same, with coordinators 80 ms there and back, not 20 | | 1,020, 740, 1,470 | 967, 682, 1,314: -54 ± 17 |
| Bad seconds, `compare 92e4461b --seed 550101 --calls 500` | 13.0% | -0.12 ± 0.18 points | -0.04 ± 0.16, with other changes of the same day |

So greeting one costs a little on lossy links, where the best of three handshakes used to win, and the probing pays that back. With it, a party asks for a trial ticket beside its first Hello, and fetches two relays' cookies while its join is committed.

`sudo scripts/setup-time BINARY 5`, alternately, on a busy machine and all led from na-east. Each is the mean over six regions, in ms:

| | Before | Now |
|---|---|---|
| The script as it was | 328, 326, 326 | 330, 332, 326 |
| With the SDK's key exchange | 300, 301, 294 | 325, 296, 298 |
| As the leader is killed | 1,293 to 1,439 | 1,360 to 1,478 |

**The step from 337 to 300 is the script's, not the product's.** Python offered a curve that the server does not prefer, and paid a round trip that no party pays. The floor is 274: three round trips to the nearest, one to the leader and one to its majority.
The script copies the greeter's race and hedge, and does not run it.

## The first picture, against `833328a`

The target was no longer than at `833328a` on an ordinary network. **It is missed by up to 21 ms on clean links, and the roster's commit is the cause.**

An independent review ran `harborline sim` of that commit and of `49085d72` on `scenarios/calls/calm.yaml`, cut to 4 s. It varied the nurse's link, and whether the direct path is blocked.
Each figure is the mean time from dialling to the first played picture, of both parties and seeds 1 to 40, in ms. Differences are paired, with 95% limits. The first ten seeds alone gave much the same.

| Path | The nurse's link, each way | `833328a` | `49085d72` | Difference | The same, with a commit that takes next to no time |
|---|---|---|---|---|---|
| Relayed | 5 ms | 252 | 274 | **+21 ± 5** | 0 |
| | 30 ms | 544 | 544 | 0 | 0 |
| | 60 ms | 891 | 891 | 0 | 0 |
| | 30 ms, 1% loss | 546 | 568 | +22 ± 26 | +22 ± 26 |
| Direct | 5 ms | 252 | 247 | -5 ± 4 | -27 |
| | 30 ms | 467 | 471 | +4 ± 4 | -22 ± 5 |
| | 60 ms | 747 | 757 | **+10 ± 6** | -22 ± 5 |
| | 30 ms, 1% loss | 473 | 500 | +27 ± 26 | +3 ± 26 |

The last column is from a throwaway build whose roster's members are 0.1 ms apart, and not 10. No clean row is then slower. A place [waits for a majority](roster.md), so coordinators that are farther apart will cost more.

With loss the difference is at the edge of chance, and mostly two seeds': the slowest relayed call took 925 ms, against 731. That fits one handshake in place of the best of three, but was not traced.
The simulator replaces the transport, so this says nothing of names, proxies or families. [With real sockets](names-and-proxies.md), racing the ways to dial cost nothing.

## What failed, and wrong guesses

- **A batch can outrun the log,** and the first version took any place in one as true. That desk then granted the place before it had applied the join, with no list of earlier places, and 4 redials in 60 met nobody for 3 s or more. It now takes only a place that the party has shown.
- **A batch could unseat a party that the desk had believed, in silence.** The summons for that was sent only when the log did it.
- **A `partial` answer to an old, forgotten wait sent its party to all the others.** When every relay paused, Hellos rose from 50 to 450 a second. Only a party that still waits looks further.
- **The cookie alone gained nothing** (+2 ± 2 ms): a seat is asked for only where a relay has answered since the grant. The early answer now counts as that.
- **Behind a jam, too few fresh connections were tried,** and each was given up before it could finish. Of 1,200 calls on twelve overfilled links, 4 were not set up in time, where none had failed before. Hedging every 0.4 s until the first Welcome left 2, and giving each 15 s and not 5 left none, nor any of 1,200 more. That changed the first seconds of 5 of the 500 calls above, whose bad seconds went from 32 to 34%.
- **Two tests rested on their seeds.** A thin downlink behind 1 MB key frames got no picture in 2 of 24 seeds before, and 3 now (F2k). A spoiled region had over 10.5% bad seconds in 2 of 12 before, and 2 now; that test now takes the mean of four.

## Sleepers

Part of Z8b is a limit. In both of 150 seeds that showed it, two sleepers heard each other for 0.2 s on places that they had lost. One got a new place, and then every coordinator restarted. The other's needs a leader, and the gap was the election.
A sleeper could keep silent until it is confirmed, but then a call under way would need a coordinator. The test now leaves out the time with no leader, and allows 1 s where it allowed 1.5.

**I took that for all of it, and was wrong.** None of 300 seeds failed at first, but after later changes 3 of 60 did, with gaps of 2.4 to 3 s, of which 1 to 1.5 had a leader. There both had good places. A third sleeper still sent from the slot that one of them had been given,
and they met again only once it was refused. Of 200 seeds, 3 fail with the early probe and 2 without it. I did not trace how the third keeps them apart. Z8b stays open, and marked.

Only a leader can tell a sleeper that it will not have its name back, too. In 60 seeds it was told 0.2 to 2.1 s after there was one. The longest wait between tries fell from 4.5 s to 3. The audit's `doors` was not run again for this.

A party that got its place late waits for others who may have been kept out too. That is now 8 s and not 5, to cover their longest retry. The cost: if it hangs up meanwhile, it holds its name for those 3 s more.

## Size

We wanted 2,500 lines fewer than `833328a` had for this job. **This work added about 850,** without tests.

| | Before | Now |
|---|---|---|
| The driver's greeting | 418 | 279 |
| The simulator's | 197 | 147 |
| The greeter | | 520 |
| Passing notes on | | 335 |
| Probing early | | 137 |

I expected the desk to shrink once a single coordinator proposed each join. It lost nine lines: a hedge still brings one join to several. Greeting everybody was the cheap way to copy notes, and its replacement is new code.
What is left each serves a promise. Places, leases and believing are for calls that go on with no majority. Summonses and watches are for removals within 2 s, past stolen relays. The census and the rolls are for lost disks and for names that come free in 5 s.
To delete one of those is to give up its promise.

## Not measured

A coordinator's CPU under real load: each still decodes every other's batches, so more of them add less than their share. The early probe in a browser, where it should also start ICE sooner.
