# Forecast and plan

*This describes the first sender (`008c406`). Its design was replaced: see [one-objective](one-objective.md) and [legs](legs.md).*

**Problem.** This is the main job: on one path, neither freeze nor turn to mush. A study made before the project gave a design that scored
4.8% on `recorded/` with perfect clocks and no other traffic, and named its weakness: it took delay jitter for congestion.

**The idea.** Each frame leaves as a train of packets, and their spacing on arrival measures the link. The forecast is a *level*, the link's
usual rate, plus a *swing* from it that is expected to pass. The sender plays the packets that are still unreported through a model of the
link's queue, which we call a *replay*, and makes the next frame as large as will still arrive in time.

Each cell below has three figures from `sim`: avoidable bad seconds in % / time frozen in % / kbit/s played. *Fitting* used the AT&T, Lagos, Orange, Norway, OpenNetLab and
walk-out recordings. *Held out* is 40 calls on the other ten files, at other offsets and with varied queues, delays and loss.
*Two-way* is 15 relayed calls with trouble in both directions. Seeds alone move a mean by about 0.3 points.

## How it grew

| Step | `link/` | `recorded/` |
|---|---|---|
| The study's design, as first written | 17.1 / 11.5 / 1914 | 15.0 / 16.9 / 1385 |
| A long gap weighed fairly in the rate | 7.1 / 1.3 / 1945 | 5.8 / 10.6 / 1402 |
| Ambient delay apart from our queue; a limit at the 5th percentile | 3.6 / 0.9 / 1973 | 4.5 / 9.4 / 1379 |
| Audio goes on through short stalls; doomed frames are not built on | 2.0 / 0.9 / 1993 | 4.3 / 8.7 / 1374 |
| A freeze ends as soon as a frame is ready; a dip's bitrate is made up | 2.0 / 0.9 / 1986 | 3.3 / 8.5 / 1380 |
| A fade's trend; a parameter search | 1.4 / 0.7 / 1974 | 3.4 / 8.2 / 1365 |

Most rows are one seed. `docs/results.md` has the final figures. Three ideas are ours and not the study's:

- **Ambient delay.** A packet that arrives well clear of the one before, and takes as long as the last such packet, met no queue
  of ours. Its delay is the path's, however large. So a Starlink delay step is no longer congestion: `lagos-2` went from the
  study's 28.6% to under 10%. As ambient delay grows we yield, but only to half of the link.
- **What a change means depends on the link's habits.** On a calm link one slow packet is a cliff, and is believed at once. On a
  wavering one a swing of up to six times its noise is expected to pass. A fade that stands out from the noise is extrapolated,
  which took `calls/fade` from 3.45% to 0.
- **Three replays, not one.** The packets in flight go through the queue model at the forecast rate, at its 5th percentile and at
  the best case. A frame must fit the first two. Audio and the smallest frames are cheap, and need only fit the third.

## Two forecasters, two planners, and no prediction at all

All are in commit 54bb04e. Four seeds, with the detector of neighbours (`sharing.md`) off so that only these differ.

| | `link/` | `recorded/` | held out | two-way | error, held out |
|---|---|---|---|---|---|
| **Level and swing; limits** (kept) | 1.29 / 0.67 / 1968 | 2.97 / 7.96 / 1369 | 2.37 / 6.10 / 1406 | 9.1 / 10.1 / 1253 | 201 kbit/s |
| Online regression; limits | 1.57 / 0.78 / 1968 | 2.99 / 7.91 / 1373 | 2.50 / 6.09 / 1423 | 8.5 / 9.9 / 1227 | 187 |
| Level and swing; search | 1.53 / 0.79 / 1979 | 2.98 / 8.03 / 1373 | 2.54 / 6.40 / 1431 | 11.0 / 11.2 / 1260 | |
| `--controller reactive` | 1.72 / 1.00 / 1899 | 3.95 / 8.73 / 1299 | 2.90 / 6.12 / 1368 | 12.1 / 11.1 / 1179 | 218 |

- *Limits* takes the largest frame that passes each of a few tests, such as arriving in time if the link falls to its 5th percentile. *Search* tries 44 bitrates, held until feedback
  could come, through three scenarios, and maximises log rate less the cost of queue, lateness and mush. It was tuned by hand, in
  about fifteen trials. It ties on one-way calls and loses on two-way ones, and its choices cannot be given a one-word reason.
- *Regression* learns four weights online by normalised least mean squares. It is the better forecaster and no better a
  controller: what it gains is accuracy on swings that the queue absorbs anyway, and it is slower to believe a cliff.
- *Reactive* uses the last measured rate and the last reported delay, with no replay. It keeps the same repair and playout, and
  had twelve settings tried. At its best it still misses Chromium's bitrate in two runs, and the overflow limit in four.

**So prediction itself buys about a quarter of the remaining bad seconds, and 3 to 6% of bitrate.** Most of the gain over Chromium
is not prediction. It is measuring with trains, sizing each frame to the queue, repair that fits the deadline, and playout
(`repair.md`, `playout.md`). The 5th percentile is undershot 6.7% of the time on the held-out calls.

## The parameter search

An evolution strategy moved about a hundred constants at once, in mirrored pairs on common seeds, on the fitting traces and
synthetic links. Its cost was avoidable bad seconds, plus a quarter of frozen time and of audio loss, less 0.7 points for each
100 kbit/s, plus penalties for guards. Constants that could not matter drifted by up to 40%, so we took only the large moves that
made sense. The first search was worth about half a point on the held-out calls. **A second, twice as long, was no better than its
starting point** (held out 2.7 against 2.5), and nine smaller changes from it each moved the one-way means by under 0.3. We kept
the few that helped on thin and late links. The plateau is wide, which is some comfort for traces that we have not seen.

## What failed, and wrong guesses

- **A base delay that is the least of 10 s** swallowed our own standing queue on thin links, 20 ms at a time, until the picture
  froze. So did a jitter allowance, and so did allowing 1 ms a second for drift. The base now rises only on evidence.
- **Stopping audio in a stall.** With a 300 ms round trip the stall is usually over by the time we hear of it. Audio loss on the two
  worst traces fell by 6 points in the step that cured it.
- **Anchoring every sixth frame** to an acknowledged one while feedback is late, as the study did. The search pushed that to every 22nd,
  and without it nothing got worse. Removed in 6697562.
- **Faster trains, a time-weighted mean, and a longer queue on noisy links**, all meant to cure mush on `nyc-walk`, whose mean we
  underestimate by a third: none moved the means beyond noise.
- We guessed that the cliff could be made free. About 31 KB leaves before the news can arrive, and it costs one second.

## What is left

`lossy-starlink-down` is 2.2 of the 3 points on `recorded/`. It has 21 seconds that are not dark, a 300 ms round trip, and runs of
60 to 90% loss. Most other bad seconds are outages just too short to be dark, or the first 100 ms after one that is. Bitrate
could pass 1,400 with a longer queue, and we tried it: 20 kbit/s cost about 0.4 points, and the number is bad seconds.
