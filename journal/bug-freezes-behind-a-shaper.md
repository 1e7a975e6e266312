# Behind the kernel's shaper, a steady thin link froze again and again (F2)

**How it showed.** After the brief's fall to 400 kbit/s behind `tbf`, up to half of all seconds were bad in the lab (`audit/open/thin-shaper.yaml`). The simulator's links had no bucket, and hid it.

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
A further review only read those two mends, and ran [links that stutter](bug-stutter-taken-for-a-shaper.md) against them. It tried no new bucket.

**Cost.** A radio relapses by chance: 1.0 ±0.3 points of bad seconds on 129 calls over 3G and rural cells. A shaped link that widens is still taken up a second or so later, and with late feedback sometimes only when that ends.
`scripts/agree`, on all 16 scenarios, has the lab 0.7 points and 2.9% of bitrate from the simulator, and passes. But that is one call each, on a busy machine. The same calls had 1.0 points before this fix,
5.9 before the review's mends, and 2.5 with those nearly done. Most of what is left is `drop-late-news`: 19 to 35% in the lab, from 29, against 10 in the simulator.

**What failed.** Asking 6 kB of a relapse froze the first case for 5.8% of the time behind a bucket of 32 kB, from 3.7. Two stricter tests of a relapse cost those radios 0.2 and 0.7 points, but left most of the stalls on a direct path. With late feedback, holding the forecast to the usual rate gained next to nothing.

**Still open.** `TestAThinLinkStaysUnfrozenBehindAnyShaper` is marked. A bucket of 32 kB on a direct path still gives a gap of over 1 s in 8 of 18 streams, where all had one.
With late feedback and 12% loss, even the smallest bucket gives gaps of seconds. We think that too few packets are then timed to see it.
