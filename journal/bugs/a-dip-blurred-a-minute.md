# With late feedback, one dip blurs the picture for a minute (F2d)

**Found by** an independent test of the sender, as a lead: on a disturbed machine, 3 real calls of 7 stayed at 200 to 380 kbit/s.

**How it shows.** In the simulator, a link of 3,000 kbit/s falls to 400 for 0.3 s, with feedback 1 to 2 s late. The picture stays at 300 to 550 kbit/s for the next minute. `d32179ec` does the same.

**Causes.**

1. [The mend of SE2](a-fall-was-forgotten.md) took a proof from any one long wait, as in a hiccup, however much passed just after it.
2. A real dip proves the leg thin. All that passes quickly afterwards may have passed in a bucket of 48 kB, and with late news the sender gets ahead by only 0.7 kB a second. A bucket of unknown size is never tried.

**A mend of the first was undone** (`11c89804`). It dropped a fall that was borne out once more had passed than it allows. After 2 s short of CPU, 12 streams of 40 were still under 500 kbit/s 12 s later, for 23.
Behind buckets of 8 and 32 kB no figure changed. Those runs allowed 30% over the fallen rate, and the code allows 15. 
Then an independent test with real processes played a lasting fall behind a bucket of 40 kB. Sound from that party stopped for over 1 s in about 10 calls of 20, against 1 of 13 before, and 3 of 11 with only this undone.
One run was short of CPU, so the blame is not proved. But a bucket's burst is just what would refute a true fall. Sound towards that party stopped for 1.3 to 4.5 s in most calls of every build, for no known cause.

## A trial that worked, and was undone

Any bucket was empty a moment after the dip, so one burst of about 25 kB tells a wide link from a thin one. The code is in `db3f2420`.

| With late feedback | Without | With the trial |
|---|---|---|
| A dip of 0.3 s: streams under 500 kbit/s 12 s later; mean kbit/s | 60 of 60; 320 | 17 of 60; 1,050 |
| A dip of 1.2 s: mean kbit/s | 410 | 1,140 |
| Bad seconds on 100 calls over recorded links, for an early form | 19.7% | −0.51 ± 0.24 points |
| A lasting fall behind a bucket of 32 kB: direct calls of 120 that break the floor | 8 | **24** |

Each burst costs about 9 frames of sound, and on a link that really has fallen it stands the picture for 0.3 s. The floor is a promise and sharpness is not, so it was undone.

| Also tried | Result |
|---|---|
| No burst, but risk 0.12, 0.2 or 0.3 s beyond a young proof, for 0.05 | 350, 420 and 510 kbit/s, and the last lost sound behind a bucket |
| Try any proof, with up to 53 kB | 12 and 17 calls of 30 broke behind buckets, for 0 and 3 |
| Ask only the leg for its loss before a trial | At the brief's fall 25 calls of 100 broke, for 14: a clean leg's burst crossed the lossy one. With the path's loss it was 14. |
| Let a standing queue measure the bucket, as it does now | With the trial, 18 streams of 600 stopped for over 2 s, for 2: 32 kB were measured as 6 or 10, and the proof was falsely refuted. A guard gave 1 of 400, and went with the trial. |
| Let the burst's own queue measure the rate | It raised a proof of 385 to 441 kbit/s, and `TestALargeBucketWithLateFeedbackLeavesTheFloor` failed. |

**The bound.** Until its bucket is empty, a thin link delivers as a wide one does. Only more bytes tell them apart, and a sender that is wrong about them keeps its queue until the news comes.

**Tests.** `TestAHiccupLeavesNoProof` and `TestAPictureIsSharpSoonAfterADipWithLateFeedback` are marked.
