# A learned correction gains only on links like those that taught it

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

## Why blank calls rose

We guessed that the net skips frames, and so starves the estimate that would bring them back. **It does not.** In the six pairs that were newly blank, it skipped 0 to 2% of the blank seconds' frames.

| Pairs | In their blank seconds |
|---|---|
| 3 | The net had no say. The plan skipped four frames in five, since it took the path's own delay for 430 to 480 ms. |
| 1 | The same, on a link that it took for 200 kbit/s. |
| 2 | Frames were sent, three in four or more, and none played. |

Those are states that today's sender falls into by itself, and the ten newly blank groups were not traced. Of 1,000 calls, 16 became blank and 8 stopped being so, which a fair coin does one time in seven. A placebo made 3 of 500 blank, and cleared 2.
The study's net has leant the same way in all four sets, so a small effect is not ruled out. The built-in one shows none.

## What the review changed

- Once a path had come back from a dip, the net overrode a swamped relay's yield, a hurried file's share, an application's limit and the brake on a deaf sender. It now has no say under any of those.
- It may not skip a sixth frame in a row, and a correction that is no number changes nothing.
- It was a global, so one process could play only one net. Training no longer depends on the number of cores.

## Encoders like a browser's

For those the net corrects only the order, and the replay moves the slope to the frame that obeys it. `teach --plain-encoder` trains such a net, and a net acts only for the kind of encoder that it knows.
The first, after three rounds, was **6.1 ± 0.5 points worse** on 300 generated calls: 0.7 fewer frozen, and 6.8 more mush. With no extra price for a late frame, it was 3.9 ± 0.4 worse.
One net for both kinds had bad seconds climb from round to round, and was stopped.

## The floor's constants

The study also searched 50 constants on cliffs, and changed about 30. They are not in, since they redraw every call.

| Against today's sender | Bad seconds | Calls that break the floor | Picture, kbit/s |
|---|---|---|---|
| 200 of `sweep --cliffs`, from seed 77001 | −3.0 ± 0.6 | 31 to 29 | −3 |
| 500 over the recordings | +0.14 ± 0.21 | 3 to 3, counting any broken promise | −5 |

Its own figures had the gain in floors under late feedback, 101 to 53 of 200. That was not measured again.

## What to do next

1. **Make the generated links more like real ones,** until a net from them gains on recordings. Compare how rates rise and fall, and whether outages follow fades. Drawing each call's `traces.Style` at random from wide ranges is the cheap first try.
2. Find why the plain net buys mush. The replay gives no credit for a frame that was in time but lost with its reference, which is common there.
3. Confirm with real processes. No net has run in the lab.
4. Before any switch, run the tests with fixed seeds under 20 placebos, to learn which fail by chance. That has not been done: one pass of the long simulated tests takes 110 core-minutes.
