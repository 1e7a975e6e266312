# After a link had stuttered, sound came back and the picture did not (Z4)

**How it showed.** In the play `partial` on starved cores, one receiver had no picture for 25 s after the stalls had ended. Simulated, 8 of 120 such calls were blank for up to 6.8 s on a sound link, and none at `a965b38`.

**Found by** the outside check, with real processes.

**Cause.** [The fix for large buckets](freezes-behind-a-shaper.md). The queues that a stuttering link leaves passed for a shaper's relapse, and no train could then raise the estimate far.

**Fix.** A shaper's queue never pauses, so a pause of over 0.1 s begins the measurement again.

**Test.** `TestThePictureComesBackOnceALinkStopsStuttering` fails in all four calls without the fix. With it, 40 fresh draws pass too. The play was not run again.

**Cost.** None that the population shows: 8.96% bad seconds, from 8.94.

**Review.** An independent review tried pauses of 60 to 95 ms, just under the fix's limit, in 96 simulated calls. Once the link was sound, 5 had a gap in the picture of 1.7 to 3.6 s, and none at `a965b38` had one over 0.9 s. With no train ever hidden for a shaper, 4 of the 5 stayed the same.

Those gaps were an older bug, [Z4b](no-picture-after-a-stutter.md).
