# The floor had gaps when severe loss struck both ways (F5)

**How it showed.** One gap of 1.0 to 1.5 s just after the fall, in about one relayed call in twenty.

**Cause.** A false alarm made the relay suspect, and up to 60 repairs then left at once, with no limit in bytes. Or five or six full frames left before any news.

**Fix.** Repair has a budget, which grows with loss. A large picture on steady legs drops to 300 kbit/s while its news is later than it has lately been.

**Test.** `TestSevereLossBothWaysThroughARelayNeverStopsThePictureForASecond` fails without the fix. On seeds that nothing was tuned on:

| Calls that broke the floor | Before | After |
|---|---|---|
| `severe-both-ways-relayed.yaml --seeds 400 --seed 7200001` | 20 | 1 |
| `--cliffs 1000 --seed 7300001` | 6 | 0 |

Two other sets of seeds, part of the way through this work, had 8 of 400 and 1 of 1,000. In three lab calls the worse stream was frozen for 0.9% of the time, from 1.1 to 3.5%. None broke a promise, before or after.

**Review.** An independent review read the budget at a loss of 100%, where it is boundless and the scheduler's last bucket still holds, and traced two of the calls that are left.

**Cost.** None that the population shows.

**What failed.** The floor whenever news is 60 ms late mends it, and costs the population 6.5 points. A fixed budget gave gaps of 5 to 9 s at 40% loss.

**Still open.** Four frames at the full rate leave before news of the fall can come. When they happen to be large, they alone take 0.7 s to drain. Other calls have one window of 120 to 130 kbit/s.
The slower the news, the worse: `TestTheFloorHoldsFromTheFallOnWhenNewsIsSlow` is marked, for a path across an ocean and for late feedback.
