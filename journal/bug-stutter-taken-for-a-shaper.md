# After a link had stuttered, sound came back and the picture did not (Z4)

**How it showed.** In the play `partial` on starved cores, one receiver had no picture for 25 s after the stalls had ended. Simulated, 8 of 120 such calls were blank for up to 6.8 s on a sound link, and none at `a965b38`.

**Cause.** [The fix for large buckets](bug-freezes-behind-a-shaper.md). The queues that a stuttering link leaves passed for a shaper's relapse, and no train could then raise the estimate far.

**Fix.** A shaper's queue never pauses, so a pause of over 0.1 s begins the measurement again.

**Test.** `TestThePictureComesBackOnceALinkStopsStuttering` fails in all four calls without the fix. With it, 40 fresh draws pass too. The play was not run again.

**Cost.** None that the population shows: 8.96% bad seconds, from 8.94.
