# Behind the kernel's shaper, a steady thin link froze again and again (F2)

**How it showed.** After the brief's fall to 400 kbit/s behind `tbf`, up to half of all seconds were bad in the lab (`audit/open/thin-shaper.yaml`). The simulator's links had no bucket, and hid it.

**Found by** the independent review of `a965b38`.

**Cause.** A small frame fits the bucket and passes at the line's speed. The leg then read as several times its rate, and the sender jumped and filled the queue.

**Fix.** Once a shaper has been seen often, a train that fits its bucket shows at most 1.3 times what the leg carries. A bucket of many frames never shows within one train.
It is known by a relapse: the leg seems to double, and a queue then leaves at the same rate as the last one did. A third of the population's rural lines and cliffs now have a bucket. No fault test draws from it.

**Test.** `TestAThinLinkBehindAKernelShaperStaysUnfrozen` and `TestAThinLinkBehindAShaperWithALargeBucketStaysUnfrozen` each fail without their part. In the lab, the worse stream of two calls:

| Bad seconds | Before | After |
|---|---|---|
| The first case | 30 and 56% | 5 and 16% |
| A bucket of 32 kB | 58 and 68% | 16 and 11% |

**Review.** An independent review tried 300 to 1,200 kbit/s with buckets of 1.5 to 8 kB, and none was worse than before. With 32 kB it found a stall of 1 to 2 s every few seconds, which led to the rule of the relapse.
Another found that a link which widened again stayed at the floor for many seconds, in two ways. A small bucket passed for a relapse, which now needs 3 kB to have got ahead of the rate. And a shaper was believed for 20 s after it was last seen; now only until more has passed than it could have let by.
`TestALinkBehindTheKernelsShaperIsTakenUpAgainWhenItWidens` fails without them: 5 calls of 36 were slow with a bucket of 1.6 kB, and all 8 with one of 8 kB. Simulated on fresh seeds, the first case is frozen as much as it was with buckets of 1.6 and 8 kB, and with 32 kB for 5.4% of the time, from 4.7.
A further review only read those two mends, and ran [links that stutter](stutter-taken-for-a-shaper.md) against them. It tried no new bucket.

**Cost.** A radio relapses by chance: 1.0 ±0.3 points of bad seconds on 129 calls over 3G and rural cells. A shaped link that widens is still taken up a second or so later, and with late feedback sometimes only when that ends.
`scripts/agree`, on all 16 scenarios, has the lab 0.7 points and 2.9% of bitrate from the simulator, and passes. But that is one call each, on a busy machine. The same calls had 1.0 points before this fix,
5.9 before the review's mends, and 2.5 with those nearly done. Most of what is left is `drop-late-news`: 19 to 35% in the lab, from 29, against 10 in the simulator.

**What failed.** Asking 6 kB of a relapse froze the first case for 5.8% of the time behind a bucket of 32 kB, from 3.7. Two stricter tests of a relapse cost those radios 0.2 and 0.7 points, but left most of the stalls on a direct path. With late feedback, holding the forecast to the usual rate gained next to nothing.

## A second attempt

**Cause.** Every rule so far tried to recognise a shaper, and each missed some: too few packets were timed, or the relapse came first, or the call moved to a relay behind the same bucket.
What they share is that the sender leapt to several times a rate that it had just seen to be the limit, on the word of one train.

**Fix.** It no longer matters why a train was fast. The sender remembers the rate at which a thin leg last drained a queue, and risks only a short queue at that rate until more has got ahead of it than a bucket holds (`leg/proof.go`). A path that crosses the same link inherits that.

**Test.** `TestAThinLinkStaysUnfrozenBehindAnyShaper` has lost its mark, with the same calls and limit. On seeds that nothing was tuned on, from 7 s after a fall to 400 kbit/s both ways:

| Streams with a gap of over 1 s (the worst) | Simulated, before | After | In the lab, before | After |
|---|---|---|---|---|
| Direct, behind 32 kB | 31 of 60 (3.7 s) | 0 (0.3 s) | 9 of 12 (2.0 s) | 0 of 12 (0.1 s) |
| Late feedback and 12% loss, behind 1.5 kB | 51 of 60 (6.3 s) | 0 (0.9 s) | 12 of 12 (5.8 s) | 0 of 12 (0.3 s) |

The second row has the mend of [F5](floor-under-loss-both-ways.md) in it too. The lab's "before" is the build from before both.

**Cost.** On 300 calls of the population, an early form of this and of F5's mend cost 0.6 ±0.5 points of bad seconds, and 8 kbit/s. The gate, with those and all other changes since it was last stored, has 9.04% and 1,207 kbit/s, from 9.14% and 1,211. Seed 2 of `TestRandomCallsBreakNoPromise`, an [old late failover](tests-pass-by-luck.md), is late again in this draw, and is marked. A link that widens while feedback is late stays near the floor for about eight round trips of news. That is the dearest part: over ten seeds `drop-late-news` has 32% bad seconds, from 11, and 936 kbit/s, from 1,186, with no more freezes. `drop` has 2.1%, from 1.9. `scripts/agree` was not rerun.

**What failed.** A ceiling on the picture alone, with the forecast left as it was: repair and old references then filled the link, and 22 of 32 streams with late feedback still froze.
Believing a rate under the floor's left a 3G call with late feedback blank.

**Still open.** Behind 32 kB on a direct path, half of the streams still freeze once at the fall itself, for up to 2.4 s. That is listed with F5.

**Review.** An independent review simulated falls and recoveries with buckets of up to 100 kB, groups, radios and policers, against the build from before. With prompt feedback, buckets of 64 and 100 kB gave no stall in 24 streams.
Groups were frozen no more than before, and 40 calls over two radios with late feedback had gaps as long as before. It found that [an idle leg never lost its proof](idle-path-stays-thin.md), and what follows.

With late feedback the cost is larger than `drop-late-news` shows, since that call's feedback soon turns prompt. After a link widens, the picture takes a median of 12 to 29 s to reach 480 kbit/s, from 1 to 3 s. No promise covers that.
A stake of 120 ms in place of 50 halves it, but stalls 20 of 40 streams behind 32 kB, from 13, and was not taken. A sender that is blind for 2 s cannot exceed a link by more than about 15% without a stall, so no form will be both quick and safe behind a large bucket.

**F2b.** With late feedback, a steady 400 kbit/s stalls 11 to 15 of 40 streams behind 8 or 32 kB, for up to 5 s. Without the proof it stalled 12 of 12. Behind 1.5 kB with 12% loss, 2 of 40 stall. In the calls that were traced, the proven rate was too low, or lost packets
counted as having got ahead. Leaving those out gave 18 stalls in 80 for 26, and doubled the recovery on a link with 3% loss. Never lowering the rate by less than a quarter, and raising it by steps, each left stalls too.

## A third attempt

**Cause.** With late feedback, one slow measurement lowered the proven rate. The link then outgrew that, the proof was dropped, and 1,300 kbit/s went in blind for 2 s. Trains and a look at the relay also spent the little room that there was.
With prompt feedback too, a call that had fled to a relay moved back to its direct path, which had no proof and seemed wide.

**Fix.** With late news the proven rate falls slowly and rises by steps, and nothing else is probed. A direct path takes the proof of the relayed one that the call leaves.

**Test.** `TestALargeBucketWithLateFeedbackCausesNoLongStall` and `TestAMoveBackToADirectPathRemembersThatItsLinkIsThin` are new, and fail on the build from before. The first case of `TestASteadyThinLinkStaysUnfrozenWithLateFeedback` has lost its mark, with the same calls and limit. The figures are [with the floor's](../floor-figures.md).

**Cost.** While feedback stays late, a link that has widened to 1,500 kbit/s plays about 420 from 20 to 40 s later, from 715. Nor is a wider relay looked for.

**What failed.** Of 160 streams with late feedback behind buckets of 8 and 32 kB, 34 stalled. Measuring the proven rate from the bytes that left during the queue made that 48. Never forecasting under that rate gave 30, and nothing once the rest was in.
Capping the stake changed nothing. Steps of 30% stalled 8 of 96, against 5.

**Still open (F2b).** In the simulator a few streams still stall for just over 1 s, and about half have 5 s under 135 kbit/s. With real processes, at 400 kbit/s behind 32 kB, an independent review saw 8 of 16 stop for 2 to 3.7 s. Each time that the bucket runs out, a queue builds unseen, and frames are skipped until news of its end comes.
A bucket hides its link's limit until it is empty, so only a sender that never tries for more could avoid that, and it would never leave the floor. `TestALargeBucketWithLateFeedbackLeavesTheFloor` is marked. [The policer](policer-with-late-feedback.md) has its own entry.

## The thin spells of F2b

We had argued that only a sender which never tries for more could avoid them. That was wrong.

**Cause.** With late feedback, the sender never learnt which frame had last played, so every picture counted as having stood still. When the bucket ran out, the leg seemed to have collapsed too, and each frame then got three times its size in repair.

**Fix.** No picture counts as standing still while feedback is late. That alone took thin streams from 64 of 84 to 9. The forecast also stays near the proven rate while nothing queues, and a queue of 25 ms is enough for a first proof. [The bucket is measured too](../beliefs.md).

| Of 100 streams on fresh seeds | Thin for 5 s, before | After | Stop for over 1 s, before | After |
|---|---|---|---|---|
| Behind 32 kB | 78 | 0 | 2 | 0 |
| Behind 8 kB | 41 | 2 | 0 | 2, for up to 4.6 s |
| Behind 1.6 kB | 2 | 8 | 2 | 1 |
| Behind 1.6 kB, with 12% loss | 22 | 34 | 0 | 2 |

**Still open (F2b).** The last two rows, which are a little worse; the rare stops; and a policer with severe loss, where 82 of 100 are thin. It was not run with real processes.
