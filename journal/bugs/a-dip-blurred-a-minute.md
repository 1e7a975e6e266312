# With late feedback, one dip blurred the picture for a minute (F2d)

**Found by** an independent test of the sender, as a lead: on a disturbed machine, 3 real calls of 7 stayed at 200 to 380 kbit/s.

**How it showed.** In the simulator, a link of 3,000 kbit/s fell to 400 for 0.3 s, with feedback 1 to 2 s late. The picture stayed at 300 to 550 kbit/s for the next minute. `d32179ec` does the same.

**Causes.**

1. The dip proves the leg thin. All that passes quickly afterwards may have passed in a bucket of 48 kB, and with late news the sender gets ahead by only 0.7 kB a second. A bucket of unknown size was never tried.
2. [The mend of SE2](a-fall-was-forgotten.md) took a proof from any one long wait, as in a hiccup, however much passed just after it.

**Fix.** A fall that was borne out is dropped once more has passed than it allows. And a proof that queues have shown for under 1 s is tried once with a burst.
Any bucket was empty a moment ago, so about 25 kB are enough. There is no trial over TCP, or with over 2% loss on the path.

| With late feedback | Before | Only the first change | Both |
|---|---|---|---|
| 2 s short of CPU: streams under 500 kbit/s 12 s later | 23 of 40; 25 of 60 | 12 of 40 | 10 of 60 |
| A dip of 0.3 s: the same | 40 of 40; 60 of 60 | 39 of 40 | 17 of 60 |
| Their mean kbit/s by then | 320 | 350 | 1,050 |
| A dip of 1.2 s | 410 | | 1,140 |

On 100 calls with late feedback over recorded links, a form without the last two guards below gave −0.51 ± 0.24 points of bad seconds.
**Real processes have not confirmed the gain.** Four calls were sharp 3 s after a dip, but no older build was run beside them.

**Cost.** The trial loses about 9 frames of sound, since the sender must allow for its being wrong. Where the link really has fallen behind a bucket, the picture also stands for about 0.3 s, once.
Behind 32 kB, direct calls that break the floor rose from 8 to 24 of 120, nearly all by their sound. Stops of over 2 s were 3 before and 5 after, and 2 of 600 and 1 of 400 by a relay.

**What failed.**

| Idea | Result |
|---|---|
| Risk 0.12, 0.2 or 0.3 s beyond a young proof, for 0.05 | 350, 420 and 510 kbit/s, and the last lost sound behind a bucket |
| Try any proof, with up to 53 kB | 12 and 17 calls of 30 broke behind buckets, for 0 and 3 |
| Ask only the leg for its loss | At the brief's fall 25 calls of 100 broke, for 14: a clean leg's burst crossed the lossy one. With the path's loss it is 14. |
| The trial with no other change | Behind 32 kB, 18 streams of 600 stopped for over 2 s, for 2. In the two that were traced, a bucket was measured as 6 or 10 kB under a standing queue, and the proof was then falsely refuted. Such a queue no longer measures one. |
| The burst's own queue measures the rate | `TestALargeBucketWithLateFeedbackLeavesTheFloor` failed. What the bucket had passed raised a proof of 385 to 441 kbit/s, and that led to the same false refutation. It showed in none of 100 fresh calls. That queue now only lowers a proof. |

**Still open (F2w).** About a quarter of streams stay blurred. They were not traced. A trial is withheld if the burst would be too large.

**Tests.** `TestAHiccupLeavesNoProof`, `TestAStandingQueueDoesNotMakeABucketSeemSmall` and `TestAPictureIsUsuallySharpSoonAfterADipWithLateFeedback` fail without the fixes. `TestAPictureIsAlwaysSharpSoonAfterADipWithLateFeedback` is marked.
