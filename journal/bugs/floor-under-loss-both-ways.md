# The floor had gaps when severe loss struck both ways (F5)

**How it showed.** One gap of 1.0 to 1.5 s just after the fall, in about one relayed call in twenty.

**Found by** the independent review of `a965b38`.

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

## With late feedback

**Cause.** The sender went on at 1,300 kbit/s for the two or three seconds that news of the fall took, though the peer's media had shown it the same fall within 0.15 s. That sign was ignored on purpose when news was late.

**Fix.** With late news, a leg is taken to have fallen as far as the way back has, into severe loss, until its own news comes (`leg/unseen.go`). A move to another relay does not count as news.

**Test.** `TestLateFeedbackDoesNotHideAFallBothWays` fails without the fix. On seeds that nothing was tuned on, with feedback 1 to 2 s late:

| Streams with a gap of over 1 s at the fall (the mean and the worst) | Before | After |
|---|---|---|
| To 500 kbit/s with 30% loss | 40 of 40 (5.7 and 6.9 s) | 3 (0.7 and 1.5 s) |
| To 400 kbit/s with 12% | 40 of 40 (5.8 and 6.8 s) | 0 (0.5 and 0.8 s) |
| The same in the lab | 12 of 12 (6.0 and 6.6 s) | 3 of 12 (1.0 and 3.2 s) |

**Cost.** If only the way back has fallen, the picture pauses, and is at the floor until its news comes. The population's figure is [with F2's](freezes-behind-a-shaper.md).

**What failed.** On a short path 2 of 300 calls break the floor as the link falls, by a gap or by one thin window. Repair for 20% loss from the moment of a collapse, and calling a picture urgent after 0.3 s, changed neither tail.
Using the way back across an ocean shortened one direction's gap, from 1.1 s to 0.7, and not the other's. More copies of audio cost more windows of video than they saved.

So with prompt feedback nothing is gained: `severe-both-ways-relayed.yaml --seeds 400 --seed 7700001` breaks the floor in 7 calls, from 5, and `--cliffs 1000 --seed 7800001` in 2.

**No sender can pass if only its own direction falls,** unless it gives up a sharp picture whenever feedback is late, which `TestLateFeedbackIsNeitherCongestionNorADeadLink` forbids. Nothing that it hears differs for at least 1 s.
At 1,400 kbit/s into 500, the queue passes the deadline in 0.22 s. It is full, at 1.2 s, when the first news can come, and needs 0.8 s more to drain to the deadline. So no frame plays for 1.5 s. We measure 4 s, as news waits in that queue too, and may be 2 s late.

**Still open.** Four frames at the full rate leave before news of the fall can come. When they happen to be large, they alone take 0.7 s to drain. Other calls have one window of 120 to 130 kbit/s. With late feedback the first 5 s have about 105.
`TestTheFloorHoldsFromTheFallOnWhenNewsIsSlow` stays marked, for a path across an ocean and for late feedback.
Once the spell has settled, 3 of 50 fresh calls have a thin window with late feedback, and 1 across an ocean. In `TestTheFloorHoldsOnAnyPathAndWithLateFeedback` the ocean's ten seeds pass, and have no mark. The late case is marked, and goes on past its ten seeds until one fails.

**Review.** An independent review repeated the fall both ways with late feedback on 240 fresh streams: 23 stalled, for up to 4.5 s, and all 240 without the fix. It found that the fix [stalled a picture whose own link had not fallen](way-back-falls-alone.md).

## Why real processes seemed worse

**How it showed.** In the outside audit 18 of 48 falls missed the floor and 6 stopped, against 7 calls in 400 in the simulator. With late feedback 23 of 24 stopped.

**Cause.** It was neither the machine nor the simulator: they ran other calls, and judged them otherwise. The audit falls to 400 kbit/s with 12% loss, which our checker did not judge. Its spell is 15 s, in which 0.75 s of sound may be lost, and the link falls four times.
Simulated and judged in that way, the same build has 13 of 48 first falls broken, and 26 of 48 second ones with 6 stops. A new run of the audit had 22 of 48, and 8. The audit's feedback also turns late at the moment of the fall. Simulated so, 43 of 48 stop.

Those showed two faults. The slow news of a thin spell was learnt as the path's habit, so the brake came late at the next fall. And a fall of the way back was heeded only if news had been late before it.

**Fix.** Only a sharp picture's news is learnt from, and no fall's. News counts as late once it is 0.3 s later than the peer's media. The checker judges from 10% loss.

**Test.** `TestAThinSpellDoesNotHideTheNextFall`, `TestFeedbackThatTurnsLateWithAFallDoesNotHideIt` and `TestTheFloorIsJudgedAtTheBriefsTwelvePercent` are new. `TestTheFloorHoldsThroughTheBriefsFall` is marked. The figures are [with the floor's](../floor-figures.md).

**What failed.**

| Attempt | Result |
|---|---|
| A best picture of 2,000 kbit/s, or 1,600 | 12 of 96 falls broken, or 4, from 38. It works, but four tests require 2,000 to 2,250 kbit/s of a clean link, and it would cost every good call a fifth or a third. |
| A second copy of sound just after a collapse | 34 of 96 |
| A small frame after every eight that are skipped | 39 of 96 |
| No frame after a collapse until the queue is shorter | As many gaps of over 0.9 s: 6 of 1,000 |
| Calling news late whenever it was older than the media | It did so of idle legs and after moves, and made three failovers late. Those are now left out. |
| Heeding the way back with prompt feedback too | Twice the stops, and gaps across an ocean of 2.1 s, from 1.5 |
| With late feedback, assuming the loss of the way back in place of 30% | The worst 5 s had 102 kbit/s, from 93, but 5 of 32 stopped, from 1 |

**What no sender can do.** With prompt feedback the picture stops within four or five frames of the fall. At 2,500 kbit/s those are 45 to 55 kB, which take a link of 400 kbit/s about a second, and sound waits behind them. The first sign needs two or three of those frames, so only a smaller picture gains much.
With late feedback there is no bound to show that the first 5 s must be thin. But the link carries only about 155 kbit/s of picture once the loss is known, as every repair must go ahead, and a pause of 0.65 s takes that under 135. The pause at the fall is that long.

## One call in a few hundred still stops at 30% loss

**How it showed.** When [a pass grew by 8 bytes](replayed-relay-clocks.md), every call was drawn again, and seed 150 of `TestSevereLossBothWaysThroughARelayNeverStopsThePictureForASecond` stopped for 1.05 s.
It is the old bug: before that change 3 of 8 placebos fail the test, with 4 calls of 1,600. After it, 5 of 1,000 calls on fresh seeds stop, for up to 1.3 s.

**Cause.** Five full frames, 54 kB, left between the last that played and the brake, and took the fallen link 0.87 s. The first frame after them leant on an old one, was twice the usual size, and came too late to play. The next played.

**What failed.** On the same fresh seeds, where those 5 calls in 1,000 stop and 1,324 kbit/s play:

| Attempt | Calls that stop | Cost |
|---|---|---|
| No frame at all while news is overdue, in place of one of 300 kbit/s | 6 of 1,000. Seed 150 passes, by luck. | None |
| Calling news overdue 20 ms sooner | 3 of the 734 that were run, and seed 150 | 1,182 kbit/s |

**Still open.** Seed 150 is now a subtest, marked F5 for its gap alone. The other 199 calls keep their limit, and all 200 are still held to every promise. An independent review confirmed both, and that no call has changed.

## Another attempt at the brief's fall

The floor allows 37 frames of sound to be lost. The stream that hears of the fall last loses 34 on average, and 25 of those were captured in the first 0.6 s. They wait behind the three or four frames that left before the first sign.

| Attempt | Calls of 100 that break the floor |
|---|---|
| As it is | 19 to 27, by the set of seeds |
| Hold sound that is expected to be late until its last chance | No change |
| Send no such sound at all, which would silence a call whose way back alone had fallen | A third fewer |
| Count losses in a deep queue as chance, once a deeper one has been passed | No change |
| Pace each frame, and hold its rest back at the first sign | No change: the sign comes after it has left. Four times the gaps of over 1 s. |
| Take a lag of 4 ms for that sign, in place of 10 | 16, for 20 |
| Keep under 50 ms in the bottleneck; or value a copy of sound four times as much | 14; 15 |
| A best picture of 2,280, 2,000 or 1,600 kbit/s | 8, 2 or 0 |

So only a smaller best picture mends it, and the guard on a clean link asks for 2,250. This is not a proof that no sender could pass: one that stopped at the first packet to come 3 ms late would, and would stop all the time on a radio. F5 stays open.
