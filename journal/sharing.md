# Sharing a bottleneck: yield until yielding is futile

*This describes the first sender (`008c406`). Its design was replaced: see [one-objective](one-objective.md).*

## The problem

The planner sizes each frame by the rate at which trains cross. A train gets nearly the whole link, however little is
left over. Delay that is not ours is put down to the path and ignored, which is right for TCP and for a satellite. Beside
traffic that does not yield, or a second call, it fills the queue: at `baseline` two calls on one link lost three seconds in four.

The three cases look alike and need opposite answers. Against constant traffic we must take what is left, against a
call half, and against TCP we must stand firm, since it takes whatever we give up.

## The design (`forecast/watch.go`, `neighbours.go`, `budget.go`)

1. **Notice.** Between our trains, the link spends time on neither our last packet nor our next. Five or six spans of
   100 ms with enough of that mean *neighbours*: other traffic on the same link.
2. **Yield.** We keep under an *allowance*, a rate that climbs in equal steps and is cut by a fraction while the queue stands. Audio, at 50 Hz against
   the camera's 30, samples the queue at five phases, so all calls see the same signal. Every byte is charged to it.
3. **Test.** If the others kept their rates, a cut of a known size must drain the queue at a known speed. If it does not,
   they took up the room: compete, at 48% of the link. Two calls that both get this wrong still leave 4%, so the queue
   drains and they find out.
4. **Dither.** Frames leave up to 25 ms late while sharing. Cameras keep one phase for minutes, and a call whose trains
   always travel inside another's looks to that one like a slower link.

## Results

Avoidable bad seconds in `sim`, on 30 random links of each kind that were drawn after the tuning (1 to 12 Mbit/s, queues of
30 to 200 ms, up to 2% loss). `baseline` against 69cb38b; mean, with the worst 5% in brackets.

| | `baseline` | Now | Guards missed, of 30 |
|---|---|---|---|
| Constant traffic taking 20 to 80% | 31.7 (94.0) | 0.3 (2.6) | overflow 22 → 7 |
| Two calls (1.2 to 4.5 Mbit/s) | 76.6 (100) | 1.5 (9.3) | overflow 30 → 5 |
| One TCP flow | 0.8 (4.3) | 1.2 (6.9) | TCP under a quarter: 10 → 3 |

In all 30 pairs the slower call had at least 0.71 of the faster one's bitrate (median 0.91); in 8 lab runs, at least 0.76.
`calls/shared-with-tcp` has 0.3% over 5 seeds, and TCP keeps over half of the link. `baseline` had 0% there, at 2,333 kbit/s to our 1,841.

    harborline sweep scenarios/rfc8867 --seeds 3

| RFC 8867 | `baseline` | Now |
|---|---|---|
| 5.1 variable capacity | 0.7 | 0.7 |
| 5.2 the same, two calls | 8.7 | 1.4 |
| 5.3 congested feedback | 0 | 0 |
| 5.4 three calls | 12.8 | 0.4 |
| 5.5 unlike round trips | 12.0 | 0 |
| 5.6 long TCP, 300 ms queue | 4.2, starving TCP in 2 of 3 | 6.5 |
| 5.6 long TCP, 1 s queue | 98.3 | 99.4 |
| 5.7 short TCP | 0 | 0 |

**What it costs a call that is alone**, switched on against off, 3 seeds: `recorded/` 3.12 against 2.93, and on 100 other
stretches of the traces 4.07 against 3.99 (60 that were used in tuning) and 2.36 against 2.40 (40 that were not).

## What was tried

Figures are means over our own 13 to 16 TCP links, 6 with constant traffic and 9 to 12 shared by calls. The planner was changing
at the time, so compare only within a line. Only the fourth was committed.

- **The allowance as the rate itself**, in place of the plan. Jittery satellite traces looked shared, and `lossy-starlink-up`
  went from 0.9% to 29%. As a mere ceiling, a false alarm costs little.
- **No dither.** Two calls 5 ms apart in phase settled at 2,175 and 543 kbit/s.
- **Calling any cut futile after which the queue had not fallen.** A cut that is merely too small looks the same: constant
  traffic 23%, two calls 13%. Asking what the cut should have done gave 7.9% and 7.2%.
- **Leaving a competing call more room when the queue is short** (9c00e98, replaced in 61ab0ef). Two calls that both
  competed then held each other there: 5.8% against 1.0%.
- **Competing at once when a neighbour appears on a quiet link.** TCP 2.6 → 1.4%, but two calls 1.4 → 10.3%.
- **Searching the constants** by the cross-entropy method. After a generation or two, the best of each was mostly the seed's
  luck. Every real gain came from reading one bad run.

Three things told false alarms from neighbours. No queue empties at once, so packets that arrive together measure the
path's own swing. No neighbour speeds a packet up. And a wavering radio raises the bar. The last two took the cost on
the tuning stretches from 0.7 points to 0.1.

The lab caught what 72 simulated runs did not. With cameras in phase, one call took the other for TCP, stopped dithering
to save delay, and so became invisible to it: 635 kbit/s against 1,963. It now dithers whenever the queue is short (69cb38b).

## Not solved

- TCP that keeps the queue longer than the deadline. No frame can cross it, and the score does not call such seconds dark.
- TCP's arrival costs up to two seconds of mush while we test it, most on links of 2 Mbit/s or less.
- TCP kept only 17% and 22% on two links whose queue holds a third of a round trip, where the queue never stands and we
  never see it as TCP. On a third, 2% loss held it to 13%.
- Two calls on a queue of 30 ms still overflow it, by about 9% of packets.
