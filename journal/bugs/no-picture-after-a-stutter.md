# The picture stayed away after a link had stopped stuttering (Z4b)

**How it showed.** A link flowed for under 10 ms at a time, and was then sound again. In 7 of 300 such calls the picture stayed away for 1.5 to 5 s, or more.

**Found** during the fixes or their review.

**Cause.** The stutter left the leg's rate at 17 to 25 kbit/s, which is less than the sound takes. The packets in flight were then always forecast to queue, though each arrived at once.
No picture is sent into such a queue, and no train of probes either, since a queue is taken to keep a leg measured. Lone packets of sound measure nothing. So the wrong rate kept away all that could have corrected it.

**Fix.** A leg that is taken to be thinner than sound gets a train every 0.4 s, provided that its news is fresh and shows no queue. That goes by the wait which was measured, and not by the forecast.

**Test.** `TestThePictureComesBackOnceALinkStopsStutteringFast` has lost its mark, and fails in all three calls without the fix. Of seeds 0 to 149 of that link, 11 had a gap of over 0.7 s in either direction, and 5 of over 1.5 s. Of seeds 0 to 299, none now has one of over 0.7 s.

**Cost.** Up to 19 kbit/s of probes on a link that really is under 90 kbit/s, while it has no queue. That was not measured by itself.

**Review.** An independent review ran 100 calls with nine kinds of stutter. The picture came back within 0.7 s in 98, as many as before the fix.

## After a slower stutter (Z4c)

**How it showed.** On a link that flows for under 7 ms and stops for over 110, the picture stayed away for over 1.5 s in 15 of 80 calls, and for 9 s in one that was timed.

**Cause.** News of the uplink waited over 6 s in the downlink's queue, and the relay's clock wraps at 6.55 s in news. So a packet was taken to have arrived 6.55 s later than it had.
When the news got quicker, that looked like a step of the clock, and the estimator began again, with a floor up to 0.5 s too low. The sound then seemed to stand in a queue until the floor had risen, two spans later.

**Fix.** News of a packet that was sent over 5.55 s ago says that it arrived, but not when.

**Test.** `TestThePictureComesBackOnceALinkStopsBarelyFlowing` has lost its mark, and fails in 15 of its 80 calls without the fix. With it none of 160 does.

**Cost.** An uplink's rate is not learned while its news takes so long. That was not measured by itself.

**Review.** An independent review let uplinks fall to 350 kbit/s behind queues of 400 kB and 1 MB, with late feedback, and filled one of 500 kB with other traffic. The picture came back in all 12 calls, as at `7347648`.
