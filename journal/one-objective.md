# One objective, and one scheduler

**Problem.** The first sender chose a path, then sized a frame by the least of several limits, with another controller for groups. It had grown a rule for
each scenario that we tuned on, and 17 of them could be switched off at once with no change on realistic calls. It never asked what a second path would carry.

**Options.**

| | For | Against |
|---|---|---|
| More rules | Every test stays green | No gain on fresh calls |
| Limits, fed by the new legs | Small change | Path, copies and layers stay separate choices. Not built. |
| **One function of the legs' futures** | Path, copy, layers and rate trade against each other, and a fault is a missing cost | A search for every frame; soft prices keep hard promises less surely |

The first sender is the loser. Its last form, with the new router and playout, is the parent of `f8d2616`, and `008c406` is the one that we started from.
[docs/deciding.md](../docs/deciding.md) describes what replaced it, and [docs/results.md](../docs/results.md) has the final figures.

| Bad seconds, on calls of seeds 11 and 12 | First sender | This one, when we stopped tuning |
|---|---|---|
| 360 calls of every kind | 16.2% | 12.6% |
| of those, three or four parties | 28.1% | 19.7% |
| of those, two networks | 13.3% | 5.8% |
| 240 pairs, both on the new router | 10.3% | 9.3%, earlier |
| Calls over a geostationary satellite | 25% | 30%, earlier: **worse** |

So the joint choice pays where there is something to choose. On a pair with one network it gains about a point.

## Costs that were missing

Each of these was found by reading one bad call, and asking what the objective did not know.

- **A long pause is worse than two short ones.** With a linear worth, a thin link skipped frames in runs. The square of the gap spreads them out.
- **A frame's worth had a plateau** under the coarse ladder's first rung, so the search stopped at nothing, and thin links froze.
- **A key frame must be paid for sooner or later.** Priced alone, it was never worth its queue on a thin link, and the picture stopped for good.
- **A queue is dearer on a restless leg,** since all that waits there is late after a dip. Priced linearly in the spread, that also held calm links back. It is now an S-curve.
- **A seat has a price.** At 0.2 a frame, under the margin for any change, a call never went back to its direct path.
- **An idle network would have a queue too,** were it used. Without that, two equal networks each looked better than the other.

## The search for constants

Constants marked `searched` began as guesses, and were moved one at a time on 240 to 360 calls, where chance is about 0.4 points. Most are flat
over a factor of two, and we make no claim for their digits.

We guessed that an evolution strategy would find several points. Over 110 constants at once it found only noise. Over 40 it moved four: the worth of a gap and of a last repair,
the even queue, and the reports' share of an uplink. Every larger gain came from mending a belief ([legs.md](legs.md)).
A price on sending into a dip, beyond the queue's, gained nothing.

## What went wrong

- **We replaced the sender at one stroke,** and not in stages. It landed level with the old one, and with twenty whole-call tests red. Each of those held a lesson that
  the old rules had learned, and that the objective had to learn again as a cost. Several of them pass with little slack, so a small change of packet sizes can tip one.
- **It is not half the size.** Estimating, deciding and sending take about 5,000 lines. Policers, shapers and other people's queues each needed a model of their own.
- **A rebind costs more than it did.** We resent no audio on a path in doubt, and `calls/drain` had 4% bad seconds. One copy at its last chance, on wide paths only, makes that 1.7%.
