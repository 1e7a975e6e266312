# Feedback that was late from the start stopped a thin call's picture (J4)

**How it showed.** With real processes on a steady 400 kbit/s, and feedback 1.5 s late from the start, 7 of 7 calls lost a picture for 1.7 to 2.6 s in their first seconds.

**Found by** an independent review of recent changes.

**Cause.** A leg is guessed to have 800 kbit/s until its first news. The picture grew to that, and filled the link before any came.

**Fix.** While no report has come, and the news is 0.7 s older than the round trip, the picture is held near the floor.

**Test.** `TestFeedbackThatIsLateFromTheStartOverfillsNoThinLink` fails without the fix. Of 120 simulated streams on fresh seeds, these stop for over 1 s:

| Link | Before (the worst) | After |
|---|---|---|
| 400 kbit/s | 53 (2.2 s) | 0 |
| 600 kbit/s | 20 (1.9 s) | 11 (1.7 s) |
| 3,000 kbit/s | 0 | 0 |

**Cost.** With such feedback a wide link's picture is thin for about its first 2 s, and with none at all for good.

**What failed.** Holding it from 0.45 s, or from the first frame, mended no more at 600 kbit/s.

**A test that tipped.** This draws calls anew. On one base, seed 59 of `TestAtRandomNobodyIsLeftOutInSilence` then ended with two of one name, in groups that had been told of their split, which is Z6b. With later mends all 400 seeds pass, by a new draw and not by a fix.

**Still open.** The first report can overstate the link: in one trace by 1,100 kbit/s for 600, with a queue taken for distance. The picture follows it for a second. Of the 100 calls of `TestALateFirstReportOverstatesNoThinLink`, the 17 that fail are marked, each alone. All are among the 50 that can go direct, so a change that draws calls anew will move the failures among those.

**Tested.** An independent review read the fix, and reran the first case twice with real processes. None of 12 calls with late feedback stopped for over 0.9 s. In one run without the fix, each of 6 calls stopped for 0.8 to 1.4 s. Behind a bucket of 32 kB, 8 of 16 streams still stopped for 2 to 3.7 s early in the call, where 15 had.

**Mended later.** A leg whose first news is late starts with a proof of 450 kbit/s behind a small bucket. What was sent before that news has already refuted it on a wide link, which so loses nothing. While the leg still measures thin, a refuted proof rises by 15% and is not dropped.
Of 200 streams on fresh seeds at 600 kbit/s none stops for over 1 s, from 19. At 400 kbit/s behind the kernel's bucket 3 do, for up to 2.5 s, from 50. That is listed with F2b. The 17 calls have lost their marks.
