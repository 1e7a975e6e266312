# A fall was forgotten when its late news came (SE2)

**Found by** an independent test of the sender, with real processes.

**How it showed.** A link fell from 3,000 to 400 kbit/s with 12% loss, while feedback was 1 to 2 s late. The sender slowed within 0.1 s. About 3 s later it went back to 2,000 kbit/s, and the picture stopped for 3 to 5 s.
That was 1 call in 3 at `32ac52a0`, and 7 in 8 once the sender [kept under the fallen rate](../jitter.md#late-feedback-and-the-drain).

**Cause.** A fall that the way back shows is believed only until the leg has news of its own. A sender that brakes at once builds one short queue, of which one or two reports speak. That is too few for a proof.
Its small frames then pass in the kernel's bucket with no wait. In one real trace they took the uplink's estimate from 447 to 7,160 kbit/s.

The simulator had hidden this. By default it leaves the relay's news on held reports, which the lab erases, and it has no bucket. With `NoNews` and a bucket of 1,600 bytes, 28 pictures of 100 stopped.
That was with all five undone changes. Fewer reports into a backlog, which stays out, seems to be what made it common: without that, the fix takes broken calls only from 12 to 8 of 60, or from 27 to 14 with 2 ms of jitter.

**Fix.** Every leg notes the fall, an uplink too. If its own news then shows a wait at a fallen rate, the fall ends as a proof of that rate (`endUnseen` in `leg/unseen.go`). The sender risks only a short queue beyond it, as on any thin leg.

**A second cause** showed in the simulator when the far party was beside the relay. A report was read before the relay's news that rode on it, so its packets were passed over as of unknown fate, and 12% loss read as none: 26 pictures of 100 stopped.
With late news a report now gives their fates, as it does when there is no news.

**What failed.**

| Idea | Result |
|---|---|
| Ask for a wait of 80 ms | 7 of the 28 still stopped, since the reports of the queue can be lost |
| Never lower a proof that the leg already has | One short queue can prove 617 kbit/s for 400. With frames in step with the fall, 7 of 80 stopped, for 1 |
| Always lower it | What the way back delivers is net of loss. At 500 kbit/s with 30% loss, 50 streams of 160 stopped, for 24. It is now lowered only if it is 15% over what that loss allows: 28 |
| Presume a small bucket too | Behind one of 32 kB, 14 calls of 150 stalled, for about none |

**Test.** `TestAFallThatTheLegBoreOutOutlastsItsNews` fails without the fix, and `TestAFallIsNotForgottenWhenItsLateNewsComes` without that of the second cause. Real calls, and the cost, are with [the cliffs](../jitter.md#the-second-attempt).
