# The learned sender gains 1.2 points, and 2 with an encoder like a browser's

`--controller learned` is a net that corrects each frame's bitrate, three mended rules and ten constants. **It is off,** because it redraws every call and [some tests then fail](#before-the-switch).
The targets were 2.3 points and 2. The first is missed, and the second is met only within its error.

| Against `2af154d0`, 800 calls each, with 2 ms of jitter | Bad seconds | Frozen | Mush | Worst 5% | Blank calls | kbit/s | Sound's delay | Calls that break a promise |
|---|---|--:|--:|---|---|--:|--:|---|
| An encoder that obeys (seed 733117) | 12.7 to 11.5: **−1.18 ± 0.21** | −0.3 | −0.9 | 56 to 58 | 28 to 30 | +21 | −0.4 ms | 4 to 5 |
| A plain one (seed 845291) | 17.4 to 15.4: **−2.01 ± 0.22** | +0.1 | −2.1 | 78 to 77 | 48 to 52 | −7 | +0.1 ms | 3 to 6 |

Those are `harborline sweep` over the half of the recordings that nothing was tuned on. The net has seen only [generated links](terrains.md).
Each set was played twice: the first time showed [two faults on cliffs](#what-the-cliffs-caught), which were then mended. It had −1.19 and −2.25. The table includes all else that has changed since the release, such as the pause.
The gain is on cells, on Wi-Fi and in groups. Satellites and lossy links gain nothing that can be told from chance, and the worst calls are as bad as before.

## Each change

These are on the other half of the recordings: 215 pairs on radios unless it says otherwise. Errors are 0.25 to 0.4, so the small ones are not proved.

| Change | Encoder | Bad seconds | Verdict |
|---|---|--:|---|
| **An encoder that lags skips no frame that would be in time** (142 pairs of all kinds) | Plain | −1.4 | Kept |
| The same, with a frame allowed 30% or 90% of its spare time, for 50% | Plain | −1.2; −1.1 | |
| **It skips at the first sign of a fall,** and never past a brake (the 800 calls) | Plain | +0.2, and −25 kbit/s | Kept, for the floor |
| **News of many packets is not a burst** | Obeys | −0.3; −0.1 on 300 calls of all kinds | Kept: the belief was wrong |
| **The net,** with the last and with `5e58a4f1` below | Obeys | −0.7 and −1.2, for two means of its rounds | Kept |
| With that, **five constants of the estimator** | Obeys | −1.6 in all | Kept, but for the level's memory |
| Or **fewer reports and probes, and shorter outages** | Obeys | −1.3 in all, and 20 kbit/s more | Kept |
| All of those, and the teacher's price for a lost packet | Obeys; plain | −1.75; −3.0 | |
| The rules and constants as they were kept, with a net that corrects nothing | Obeys; plain | −0.4; −1.3 | |
| Doubting a slow measurement that jitter could explain (`1c9e55b1`; 142 pairs) | Obeys | +0.9; +0.1 on wide legs alone | No: it hides real dips |
| Skipping no second frame while the expected queue is short (`5e58a4f1`) | Obeys | 0.0: half a point of freezes became mush | No: 49 direct cliffs of 100 broke, for 15 |
| Ordering the frames after a key frame before it has come (`408353ca`) | Plain | −0.1 | No |
| Making frames in vain only behind a long queue | Plain | 0.0 | No |
| Giving the net a say on paths over 280 ms | Obeys | +7 on the few geostationary calls | No |

The constants are from an earlier search of 140, which ran on recordings. It gained 0.9 points and broke cliffs.

**The largest gain was a bug, found by reading one call frame by frame.** A lagging encoder's frame has the size that was ordered three frames ago. If the forecast had dipped since, if only from jitter, the plan skipped it and ordered a key frame to bring the encoder down.
That cost seven frames, at a queue of 28 ms with 250 to spare. It is probably also why the first net for plain encoders bought mush: each order that it raised was refused.

**The second was found the same way.** While the way back stalls, news of the uplink comes in lumps. The sender took all those packets to have left back to back, just before the newest, and so to have reached the far downlink in one burst.

## The teacher

Each round simulates calls, and replays each through its true links as fluid queues, with one frame larger and then smaller. That gives every frame its own slope of bad seconds. What is new:

- **It starts from each frame's true age,** and changes only the queues' part. So resends and jitter are in it. It puts a freeze in 68% of the seconds that had one, and in 0.1% of the good ones.
- **A frame that lost a packet pays for its size.** Before that the net cost Starlink 2 points, and after it 0.7. The constants changed meanwhile too.
- **One net has an output for each kind of encoder,** and each fit has four rounds' lessons.
- **A lagging encoder is never ordered more than 80% of its path.** Otherwise groups of four went round in a circle: too much was ordered, the plan refused it, and the net ordered more to make up. That cost them 26 points.

The weights took about 7,000 calls, in five stages between which the teacher and the sender changed. **One course of `harborline teach` from nothing has not been judged.**

**More training will not help.** By the end, the slope along the net's own correction was zero on fresh calls, and each round's step made the next round's calls worse, as noise would. Its corrections are about 18%.
It has a say in 85% of frames, but in only 43% of those of bad seconds. The rest are over TCP, in a first fall, under a limit or in a failover.

## What the cliffs caught

The population's mean hid all of these. Run the cliffs after every change.

- **A level with a memory of 0.8 s,** for 0.4, froze 30 of 72 cliffs for four seconds or more, against 18. Without it, 14 did.
- **Sending more of a plain encoder's frames** broke the floor in 87 of 100 falls, against 52. Skipping at the first sign of a fall made that 24.

| Calls of 100 that break the floor: 3,000 to 400 kbit/s with 12% loss, both ways | Relayed | Direct | Feedback late | It turns late at the fall |
|---|--:|--:|--:|--:|
| The default | 6 | 7 | 45 | 44 |
| `learned` | 4 | 5 | 30 | 54 |
| `learned`, with the floor's constants (`d0c35402`) | 3 | 3 | 21 | 30 |

Those falls are on new seeds, and are kinder than [the audit's](stall-targets.md), which were not run. The floor's 31 constants are in five packages, and no part of them that we tried gave most of their gain.
So they are not under the switch: `d0c35402` has them, and the next commit takes them out. They left bad seconds as they were in two earlier trials.

## Where the bad seconds are

Of 1,000 in calls of two and three parties, before the net, by each frame's true queues:

| Frozen: behind a real queue | On a long path | Frames skipped that would have played | A resend too late, or none | Mush: behind a real queue | On a long path | With no queue | The rest |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 390 | 69 | 77 | 84 | 63 | 75 | 177 | 65 |

A net can cure little but the third and the seventh without giving up bitrate. Nothing here touched the first, which is [decided before news can come](last-points.md).

**The deadline's slack.** On 18 calls by satellite, the median that the bound wasted was mostly within 10 ms of the least that it ever reached, and that least is the way back's own delay, less what is declared.
[No exchange of packets can prove that away](deadline.md#how-tight-can-it-be). Nothing was built.

**A sender's own queue.** We sent 24 kB into a shaper of 400 kbit/s, between namespaces. With the shaper on the sender's own interface, `SIOCOUTQ` showed the queue and how fast it drained, in the kernel's own units of 1.9 times the bytes.
With the shaper one router on, it showed 0 throughout. So a host sees only a queue that is its own. A page has no such call, and we have no phone to try a modem with. Nothing was built, and no gain is counted.

## Real processes

**The gain is not confirmed.** Four calls over recordings ran in the lab with a plain encoder, once with each controller, on a busy machine. None broke a promise.
The default had 39, 86, 18 and 21% bad seconds, and `learned` 40, 81, 12 and 29%. Four calls cannot show 2 points, and three of them were far worse than when simulated.

## Before the switch

To switch, have `endpoint.New` set the controller to `learned` where none is given, take `d0c35402` again, and pin the gate and `testdata/rare` anew. Then delete `leg.standard`, `SkipsLess`, `SpreadsNews` and `spacing`.

The long tests of `promises`, `faults`, `sweep` and `sim`, and the short ones of `endpoint` and `fleet`, were run with that default, and without `d0c35402`. That was before the plain encoder's skip at a fall.
**No pin of `testdata/rare` got worse. Eleven of 735 tests fail,** and all eleven pass with it off. The gate and the long tests of `endpoint` and `fleet` were not run.

| Package | Test | With it on |
|---|---|---|
| `promises` | `TestAPolicerIsNotTakenForRandomLoss` | 6.9% of packets overflow, for at most 2 |
| | `TestAPictureStaysSharpWhileOnlyTheWayBackStalls` | 491 kbit/s, for at least 1,000 |
| | `TestAPictureOnALinkThatKeepsDippingIsSharpAndNoMore` | 1,748 kbit/s, for at most 1,700 |
| | `TestAPolicerWithLossAndLateFeedbackBlanksNoPicture` | Seed 5 has a gap of 5.4 s, for at most 3 |
| | `TestSendingLessDoesNotSlowFailover` | 351 and 391 ms, for at most 350 |
| `sim` | `TestADeepBucketMisleadsOnlyOneTrial` | 228 pictures play at 140 kbit/s |
| | `TestSoundIsThinnedOnlyAsFarAsTheLinkNeeds` | Some sound is thinned at 120 kbit/s |
| | `TestSoundFitsTheRateBehindABucketAndIsNoThinner` | 2,450 frames of 2,500 play |
| | `TestAThinReceiverHearsBothOthers` | 401 frames of 500 play |
| `endpoint` | `TestACallOnAnOlderRelayMovesToOneThatSeatsItsExtraParty` | One party is unheard for 1 s |
| | `TestAPartyLearnsThatItIsOutWithNoHello` | The removed party is not told |

None was traced. The first two are far from their limits, so take them for bugs. For the four of `sim`, suspect the rarer probes, which the pause counts on.

Also open:

1. **Late failovers rose from 4 to 7** in the 1,600 calls, of about 50 with a fault. That may be chance. Run `sweep --faults` and `--relay-faults` before switching.
2. **The runs under 20 placebos** have not been done, so we do not know which of those tests fail by chance. One pass of the sender's long tests takes half an hour of one core.
3. No page has run it: a page cannot choose a controller.
4. On Starlink a step in delay passes for a neighbour's queue, and holds the picture near the floor for seconds. The net has no say under such a limit.
5. With a plain encoder, 44% of the seconds of mush still have a key frame in them.

## The first attempt

**Problem.** Bad seconds had not fallen for three rounds, and a joint search of 140 constants gained little and broke cliffs. A study had a net of 2,881 weights gain 1.4 points by scaling each frame's bitrate.
But it was taught on recordings that we may not ship, its teacher was a set of scripts, and blank calls rose with it.

**Choice.** The net is in, switched off: `--controller learned`. `harborline teach` trains one, from our generated links or from a folder of traces.
Each round simulates calls, and replays each through its true links as fluid queues, with one frame larger and then smaller. That gives every frame its own slope of bad seconds.

**It is off because the built-in net gains nothing on the recordings.**

| Net | Judged on, with 2 ms of jitter | Bad seconds | Mush | Picture, kbit/s | Blank calls |
|---|---|---|---|---|---|
| Built in: 2,400 generated calls | 500 generated calls that it never saw | **−1.37 ± 0.19** | −0.55 | 0 | 20 to 17 |
| The same | 500 calls over the recordings | **−0.06 ± 0.23** | −0.13 | −7 | 34 to 33 |
| The study's, in this code | The same 500. It was taught on half of the recordings. | −0.90 ± 0.23 | −1.22 | +1 | 24 to 28 |
| The study's, in its own code | 1,000 calls, of which those are half | −1.24 ± 0.16 | −1.43 | +4 | 47 to 55 |

The second row was run on a draft of [the pause](sound-first.md), which is why more calls were blank on both sides. The built-in weights were taught on such a draft too, so `teach` now gives slightly different ones.

So the teacher works, and our generated links are the trouble. On them the net gains mostly by avoiding freezes, and on the recordings the gain is in curing mush. It carries over to 4G (−1.0), and loses on rural cells (+2.9).
The generator's rate is log-normal noise, with outages that come unannounced.

### Why blank calls rose

We guessed that the net skips frames, and so starves the estimate that would bring them back. **It does not.** In the six pairs that were newly blank, it skipped 0 to 2% of the blank seconds' frames.

| Pairs | In their blank seconds |
|---|---|
| 3 | The net had no say. The plan skipped four frames in five, since it took the path's own delay for 430 to 480 ms. |
| 1 | The same, on a link that it took for 200 kbit/s. |
| 2 | Frames were sent, three in four or more, and none played. |

Those are states that today's sender falls into by itself, and the ten newly blank groups were not traced. Of 1,000 calls, 16 became blank and 8 stopped being so, which a fair coin does one time in seven. A placebo made 3 of 500 blank, and cleared 2.
The study's net has leant the same way in all four sets, so a small effect is not ruled out. The built-in one shows none.

### What the review changed

- Once a path had come back from a dip, the net overrode a swamped relay's yield, a hurried file's share, an application's limit and the brake on a deaf sender. It now has no say under any of those.
- It may not skip a sixth frame in a row, and a correction that is no number changes nothing.
- It was a global, so one process could play only one net. Training no longer depends on the number of cores.

### Encoders like a browser's

For those the net corrects only the order, and the replay moves the slope to the frame that obeys it. `teach --plain-encoder` trains such a net, and a net acts only for the kind of encoder that it knows.
The first, after three rounds, was **6.1 ± 0.5 points worse** on 300 generated calls: 0.7 fewer frozen, and 6.8 more mush. With no extra price for a late frame, it was 3.9 ± 0.4 worse.
One net for both kinds had bad seconds climb from round to round, and was stopped.

### The floor's constants

The study also searched 50 constants on cliffs, and changed about 30. They are not in, since they redraw every call.

| Against today's sender | Bad seconds | Calls that break the floor | Picture, kbit/s |
|---|---|---|---|
| 200 of `sweep --cliffs`, from seed 77001 | −3.0 ± 0.6 | 31 to 29 | −3 |
| 500 over the recordings | +0.14 ± 0.21 | 3 to 3, counting any broken promise | −5 |

Its own figures had the gain in floors under late feedback, 101 to 53 of 200. That was not measured again.
