# Playout

**Problem.** Playing each frame when it is ready is quickest, and turns every 200 ms stall into a freeze. A deep buffer hides
stalls and makes conversation slow.

**Design.** Frames play at a steady delay: a running median of when they are ready, which moves under 2 ms a frame, plus a *reserve* of a frame or two.
When the network stalls, those frames are shown 192 ms apart, which is just short of a freeze, as far as each frame's deadline allows. Late frames catch up 8 ms apart.

Two seeds at 5f3dc32. Each cell is avoidable bad seconds in % / time frozen in % / median delay in ms.

| Reserve | `link/` | `recorded/` | 40 held-out calls |
|---|---|---|---|
| None | 5.3 / 1.8 / 71 | 7.2 / 10.5 / 78 | 11.2 / 9.2 / 82 |
| One frame | 1.4 / 0.8 / 105 | 3.2 / 8.3 / 112 | 2.4 / 6.4 / 116 |
| **One, and two for 10 s after a spike** | 1.4 / 0.8 / 114 | 3.1 / 8.0 / 136 | 2.3 / 6.1 / 143 |
| Always two | 1.4 / 0.7 / 138 | 3.1 / 8.0 / 146 | 2.3 / 6.1 / 150 |
| One, and three after a spike | 1.4 / 0.8 / 116 | 3.1 / 8.0 / 160 | 2.3 / 6.0 / 172 |

Always two misses the delay guard on clean links. The second frame buys 0.3 points of frozen time for 25 ms, on troubled links only.

**What this really buys.** The first frame of reserve is worth more than all of forecasting, and it leans on the
definition: a 390 ms stall is shown as two pauses of under 200 ms. A viewer sees a stutter and not a frozen picture, but does see
something. `peers.tsv` gives Chromium the better of no buffer and an ideal one, so the comparison allows it the same.

**What failed.** After a freeze, the first new frame waited for its steady delay like any other, and so lengthened the freeze by
100 ms or more. Playing it at once was part of a step that took `recorded/` from 4.3% to 3.3%.
