# Beliefs that outlived their evidence

**The problem.** Pictures stopped on links that had room, and four of the musts of [the last comparison](after-tracks.md) were missed.

All is simulated. We printed each frame's forecast beside the simulator's true rate and queue, and read about fifty bad calls.

## Where the bad seconds were

These are the 252 calls with over 15%, among 1,000 of seed 762894. Each second counts under the first cause that held.

| What was true | Points, of 11.3 | In calls with over 40% |
|---|--:|--:|
| UDP was blocked | 0.7 | 9.1 |
| A queue of over 250 ms: a dip, or somebody's TCP | 2.0 | 8.2 |
| By the safe bound on the clocks, the path took over 340 ms | 0.6 | 10.1 |
| A queue of 120 to 250 ms | 0.6 | 3.6 |
| Caution after a move, or copies to standbys | 0.3 | 1.8 |
| A limit for other traffic, of which half had none | 0.5 | 2.8 |
| The way back had stalled | 0.6 | 3.1 |
| A group, and none of these: mostly two layers on one uplink | 0.6 | 5.1 |

Of the 33 blank calls, about 12 were behind somebody's TCP. We read about 18 of the others. In most the sender had had no fresh news for seconds when the picture stopped.

## Method

Each call ran with a random half of a trial's switches on, and then with the other half. Effects were fitted by least squares, over up to four trials.
The calls were the 386 of that seed with over 9% bad seconds, and 146 with late feedback. An effect on these is about twice that on all calls.
**With some 80 switches, the best of them look better than they are.** Those that we kept add up to about 3 points here, and [fresh calls](#on-fresh-calls) show far less.

## What was kept

| The wrong belief | The mend | Points, alone |
|---|---|---|
| News is late, when a queue on the way back only holds it up | That lag is taken off its age. | −0.35 ± 0.12 |
| A radio has collapsed, because the way back has | Only a steady leg falls unseen. | −0.45 ± 0.14, for a first form |
| A fall of the way back with one chance in 20 is the low future | A restless leg needs more of a sign. | −0.18 ± 0.12, when every leg did |
| One brief queue is a neighbour, who must be given room for 4 s | The limit ends with it, unless there was another in the last 6 s. | −0.29 ± 0.14, before a call's first 6 s were left out |
| A dip of 0.3 s is a shaper for 20 s | With prompt news a proof lapses, by how long it was borne out. | −0.18 ± 0.10 |
| A swing in the rate has lasted all the 2 s since its news | It is gone after about 0.6 s. | −0.20 ± 0.23 |
| A queue holds whatever is sent | It holds 0.8 s, or a little more than has been seen. | −0.31 ± 0.23. Pacing had a replay of its own; with that bounded too, a fall unseen for 2 s stops the picture for 2.3 s, from 3.6. |
| | A dip is 40% of the time to spare, for 50% | −0.34 ± 0.14 and 14 kbit/s, for 30% |
| | Small frames go in one packet sooner | −0.34 ± 0.14, and −0.06 ± 0.29 in a later trial |
| | Half as many frames lean on an old one | −0.33 ± 0.14, and +0.07 ± 0.29 later |

These are for rare links. Each row is 30 to 200 calls on seeds that we explored on, so all the mends count in it.

| Link | Cause | Before | After |
|---|---|---|---|
| Twenty calls behind 3 MB (F9) | Each took the others for TCP, and stood firm at 2,090 kbit/s: 42 Mbit/s in 30. Firmness now gives way to a queue that grows by over 3 Mbit/s. | A gap of 1.6 s | 0.15 s, by that alone |
| The brief's fall (F5) | A direct call hopped to a relay behind the same link, as the peer's media came by it, and that leg knew of no queue. | 10 streams of 200 stop, and 14 are thin | 13 of 400, and 4 |
| The same with late feedback | The same hop, for the loss that we had only assumed, or on news from before the fall. And a "fall" to 5,700 kbit/s made the real one a habit. | 14 of 80 stop | 5 |
| 400 kbit/s behind a small bucket, with late feedback (F2b) | A rate 15% too low, applied to 2 s of packets, is a queue of 0.3 s. The proven rate is now the least too. | 8 of 80 are thin | 0 |
| 400 kbit/s with 12% loss and late feedback | Reports and repair took the floor's bytes. Fewer reports gave 12 kbit/s, and less repair 8. | 140 kbit/s | About 160 |
| An uplink of 600 kbit/s that hears nothing | Every packet went three times. A second standby now needs room. | 9 frames a second | 26 |

## What was deleted

None of these gained beyond chance: the two frames a second of a stalled and deaf sender, the pull toward the usual rate,
the chance of failing together once news has come, and the rule for a very thin way back. Two did harm: spacing reports behind a queue (0.31 ± 0.14), and a low future that sank with age (0.26 ± 0.14).

Suspicion of a relay after a stall, and the risk of a late frame's holes, gained nothing either. We put them back, as calls that fled a spoiled relay had 11.4% bad seconds without them.

**So `leg`, `plan`, `send` and `stream` still have more constants and branches than at `833328a`:** 462 and 646, for 415 and 520.

## On fresh calls

An early form, without the new measure of a dip, had **no gain** on 500 calls of seed 550101: +0.03 ± 0.18 points, and −2.0 ± 1.1 with late feedback.

`compare ac4ebfca --seed 550101 --calls 500`, shortly before `3f529801`, gave −0.31 ± 0.18. That build had packets of 1,392 bytes, dips of 30%, and three constants that were later taken back, so it may overstate what is left.

| | Bad seconds, % | Worst 5% | Groups | Two networks | Late feedback | Blank calls, % | kbit/s |
|---|---|---|---|---|---|---|---|
| `ac4ebfca` | 12.0 | 55.0 | 14.0 | 8.3 | 22.0 | 4.2 | 1,103 |
| That build | 11.7 | 53.6 | 13.7 | 8.2 | 19.6 | 5.0 | 1,081 |
| `9c8fcff6`, by our own checker | 11.7 (−0.27 ± 0.16) | 53.6 | 14.0 | 8.2 | 20.5 | 4.4 | 1,101 |

We read six of those calls on the way. **The gate's 1,000 calls gained nothing:** +0.09 ± 0.22 points and 11 kbit/s less, against its pin, which stays.

| On fresh seeds, from 77000 | `ac4ebfca` | `9c8fcff6` |
|---|---|---|
| The brief's fall: calls of 200 that break the floor; streams that stop; that are thin | 41; 22; 17 | **44; 22;** 3 |
| With late feedback: streams of 120 that stop | 19 | 12 |
| Behind a small bucket, with late feedback: streams of 120 that are thin | 9 | 0 |
| With 12% loss and no bucket: thin; kbit/s | 56; 141 | 23; 158 |
| A fall behind a large bucket, with late feedback: sound lost, % | 9.6 | **15.8** |

So the stops at the brief's fall are not mended. The last row is a cost: a bucket makes a leg read as restless, so it no longer falls unseen.

The tests then found two faults. The bound on a replayed wait ended all pacing on a very thin leg. And on a path with next to no round trip, news was never fresh enough for a train. Both are mended.
The change also drew one set-up test again, whose seed 9 now fails and is marked (Z8c). Of 150 seeds 4 failed before, and 6 do now.

Nothing was run with `--plain-encoder`, in the lab, or for a party's CPU.

## What failed

| Idea | Result |
|---|---|
| A queue's cost is linear from 0.15 s, for 0.4 | −0.22 ± 0.14, but at the brief's fall 28 streams of 120 stopped, for 2. |
| A restless leg's queue is dearer; a picture is sharp at 1,150 kbit/s | −0.35 and −0.30, ± 0.14. Smaller steps of both were in `3f529801`. Calls that fled a spoiled relay then had too much mush, and a call moved between near-equal networks. |
| Stand firm at a third of a leg, for 0.27 | −0.21 ± 0.14 and −0.75 ± 0.29, the largest prize left. But competing calls went from 0 to 26%. |
| A higher bar for yielding on a restless leg | −0.25 ± 0.14, and then +0.51 ± 0.29 |
| Repair that allows for runs of losses | +0.33 ± 0.20 on 589 calls with such loss. Any more repair ahead was worse, by up to 0.9. We had been sure that those calls lacked repair. |
| Count a fall of the way back only behind a real queue; end an unseen fall when the way back reads wide | +0.42 ± 0.20; +0.57 ± 0.23 |
| Call every loose fit of a policer a guess (F2f) | 2 of 80 pictures stayed thin after ruinous loss, for 8. But behind a real policer 10 were thin, for 3. |
| Raise a ration by the loss under it (F2g) | 3 kbit/s more, and 7 streams of 80 stopped, for 3 |
| At the fall: bundle sound, copy it after a collapse, value it at 10, heed a lag of 4 ms | Calls of 100 that lose too much sound: 26, 19, 21 and 18, for 25, and 16 with all. The second was nothing in 200 more. |
| Rest the picture while sound alone fails over (T3s); give such a leg its whole rate | A gap of 0.42 and 0.38 s, for 0.38 |
| About 30 other constants | Within chance |

## What is still open, and what bounds it

**Packets of 1,392 bytes were in for a while, and made F5 worse,** perhaps since the first sign of a fall is a whole packet: 34 calls of 100 broke the floor, for 26. With these mends 25 did.

**F5 is not a limit on a short path.** Through a relay, the first sign of the fall takes 50 ms to reach the far sender, whose frames take 25 ms to reach the link.
One that stopped at that sign would have about three frames there, and lose about 20 frames of sound, of the 37 allowed. Ours often sends a fourth, loses 24 to 33 behind them, and about 8 more to chance. A fifth of calls still miss.

**There is still no one mechanism that refutes every belief.** A proof and a limit now lapse when nothing bears them out. With late news a lapse is a stall of 4 s whenever the belief was right: 3 streams of 80 behind a large bucket, for 1.
So a large bucket with late news, and a lifted policer, are as slow as they were (F2w). So is a group that goes direct behind a large bucket (F2s). Each now has a marked test.

**Two more were seen, and not mended.** Over TCP, severe loss holds a leg to 1.05 times what it carries, and that confirms itself: in calls `0479` and `0216` an uplink of 3,000 kbit/s sank to under 450 for up to 10 s.
And with late feedback, loss on a party's own link makes a call flee to a relay that is 80 ms further.

**The worst 5%.** Over half of their points have a path near the deadline, TCP, or a queue that was built before any news could come. No belief of the sender's is behind more than 3.
**Blank calls** are bounded likewise: a deaf sender can be blank through a dip, or mush all the time. **Groups** on a radio's uplink need two layers of half the room each.

## Later: why calls go blank

**The problem.** A call is blank if a stream plays no video for three seconds that are not dark. [The last comparison](after-files.md) had as many as `833328a`,
where 1.1 points fewer are wanted, and more with late feedback. The worst 5% gained 13.8 points, for 14.

All is simulated, on the outside population. We traced one stream each of 21 of the 23 blank calls among 500 of seed 550101: every frame's forecast, beside the true room each way.

### The causes

| Cause | Calls, of 23 | Evidence | Could a sender avoid it? |
|---|---|---|---|
| Somebody's TCP keeps a queue that is longer than the deadline | `0116`, `0279`, `0330`, `0394` | In three, no video was sent for 3 to 8 s, and the path still took 420 to 750 ms. In `0330` it took 410 to 450 ms at the floor. | No. For `0330` that is likely, not shown. |
| UDP is blocked and the way back is dark | `0177`, `0309` | TCP needs acknowledgements. In `0309` not even sound arrived for 10 s. | Not over TCP. In `0177` a little got through. |
| The call was set up late | `0290`, `0298`, `0460` | The first path came at about 5, 2.5 and 8.5 s. | Not by its rate. Why they were late is not traced. |
| A direct path fell silent, and was copied through a relay | `0005`, `0006`, `0496` | Frames of 250 kbit/s, doubled by an old reference and again by the copy, on a leg believed to have 600. | **Yes** |
| The way back was dark, and the way out then sank | `0028`, `0160`, `0192`, `0219`, `0335`, `0480` | News was 2 to 14 s old. `0219` sent 1,350 kbit/s into 1,100 on a reading of 2,600. In `0192` the room went from 1,700 to 200. | Some. A fall to an eighth is met only by mush in every such silence. |
| Others, with a way back that was dark or nearly | `0313`, `0334`, `0489` | No report for 7 s from the start; key frames sent by one path after another; a rate of 180 kbit/s that was 7 s old. | Perhaps |
| Not traced | `0154`, `0408` | | |

So four to six of the 23, about one point of 4.6, are beyond any sender, and three more are not a matter of rate.

**Our guesses were wrong.** We expected key frames that never fit, resuming, and rates that confirm themselves. Key frames figure in one call, and we saw neither of the others.
In every blank that a sender could avoid, it was short of news.

**The loss with late feedback is too small to show a cause.** It is one call more in each draw, of about 30 to 40. On seed 550101, seven builds from `833328a` on had 24, 25, 27, 28, 28, 21 and 23 blank calls.
Eighteen calls were blank in `833328a` and in `52c6befe`, 6 only in the first, and 5 only in the second. Three of those five are the copies.

### What each mend gains

These are 99 calls of two parties from seeds 550101 and 550102: those with an empty second, and bad ones with late feedback. **They were picked for being bad, so any change flatters itself here.**
Before, 20 were blank, and they had 288 empty seconds. The switches are in `cd0e86b6`.

| Switch | Mend | Blank | Empty seconds | Bad seconds, points | kbit/s |
|---|---|--:|--:|---|--:|
| A | A copy behind the same access links is priced as sharing them | 17 | 247 | −0.31 ± 0.25 | +2 |
| E | The low future sinks with the root of the news's age, from 0.4 s to 2.4 | 15 | 238 | −0.05 ± 0.43 | −3 |
| B | An old rate above the usual one falls back to it | 19 | 257 | −0.08 ± 0.52 | −5 |
| C | With old news, a picture counts as sharp sooner | 18 | 271 | +0.28 ± 0.44 | −4 |
| D | A queue holds whatever is sent, as it once did | 17 | 264 | −0.47 ± 0.34 | −2 |
| H | The expected rate sinks with age too | 17 | 246 | +0.25 ± 0.46 | −6 |
| **A, E** | | **14** | 221 | −0.50 ± 0.51 | −2 |
| A, B, E | | 16 | 208 | +0.02 ± 0.49 | −4 |
| A, D, E | | 15 | 227 | −0.06 ± 0.44 | −2 |
| A, B, D, E | | 16 | 200 | −0.14 ± 0.45 | −3 |

A low future that sank with age was deleted for costing 0.26 points. That one began at once, and so taxed every call. E leaves prompt news and steady legs alone.
The first form of A changed nearly nothing: it looked for one direct path and one relayed, but the planner is shown the copy with the legs of the path in use.

### A and E together, which were not taken in

That build is `3e3ee105`. **Most of its gain is on the calls that we had traced.**

| Against `52c6befe` | Blank calls, % | Bad seconds, points | Worst 5% | kbit/s |
|---|---|---|---|---|
| `compare --seed 550101 --calls 500`, which we traced | 3.4, for 4.6 | 0.00 ± 0.15 | 54.5, for 53.5 | 1,101, as before |
| Its 18 calls with late feedback | 5.6, as before | +1.8 | | 920, for 935 |
| 281 calls of seed 550102 on radios or with late feedback, some of them among the 99 | 4.3, for 5.0 | +0.08 ± 0.13 | | 1 more |
| The gate's 1,000, which we never looked at, against `9c8fcff6` | 3.1, for 3.2 | 0.00 | 51.6, for 51.9 | 1,191, as before |

The gate passed, and so did all the long simulated tests but two. Both are of the floor, which is a promise:

- `TestTheFloorHoldsOnAnyPathAndWithLateFeedback`, across an ocean: one seed of ten had 129 kbit/s in its worst 5 s, for 135.
- `TestAThinLinkStaysUnfrozenBehindAnyShaper`, with late feedback and loss: gaps of 1.05 and 4.25 s in eight calls, for 1 s.

We guess that E is to blame, since news is always old there and the floor has nothing to give. Chance is not ruled out.

**A alone is `e235186d`, with a test.** It mends a plain error in a cost and adds no constant. It passed the long tests and the gate later, and is in force.
[The next entry](deaf-sender.md) tries E again, and measures the bound below.

### What bounds each miss

**Blank calls.** Take away those that no rate could mend, and about 3 points of 4.6 are left. A removed three of the 20 above.
The rest need a deaf sender to send less. It now aims at 0.6 of the room that it last heard of, and under 0.5 is mush, so it has a sixth to give.
Most of those links fell by half or more. No caution that we tried gained bad seconds beyond chance. So 1.1 points is not shown to be out of reach, but nothing here reaches it on fresh calls.

**The worst 5%.** Nothing here moved it. The miss of 0.2 points is far inside chance: the three draws gained 11.7, 15.3 and 14.4. Its causes are as they were.

**Fewer constants, and F5.** Neither was worked on. There are still 462 constants, for 415; the sections above have what was tried for both.
