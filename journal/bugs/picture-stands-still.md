# A picture stood still while its sound went on (F6, F7)

**How it showed.** In groups, one receiver with a bad link stopped the picture of the others for up to 9 s (F6). With late feedback, an encoder that has only key frames stayed frozen for 3 s after a failover (F7).

**Found by** the independent review of `a965b38`.

**Cause.** Repair for a policed receiver had no limit, and filled the uplink. A receiver that could get nothing priced its layer as a key frame, so that all went without.
And a key frame that reached the new relay before its receiver was not made again.

**Fix.** Repair has [a budget](floor-under-loss-both-ways.md). A reference is priced for those who would get the frame. After a failover with slow news, the key frame is repeated every 0.6 s until one is acknowledged.

**Test.** `TestAPictureDoesNotStandStillWhileItsSoundGoesOn` has the three first cases, and fails without the fix. They were rerun in the simulator only.

**Review.** An independent review traced about 40 late failovers of random calls, and found that F7's fix had caused a new one. A receiver that never came to the new relay had a key frame made every 0.6 s for good,
and a lagging encoder then froze the others each time: 7 s to fail over, in chaos seed 7100756. It is now repeated only for a receiver that is there. `TestAReceiverThatIsLostInAFailoverCostsTheOthersNoKeyFrames` fails without that.

**Cost.** With F4 and part of F1, +0.10 ±0.16 points of bad seconds, which is within chance.

**Still open.** In a group, a receiver that goes without one frame of such an encoder needs a key frame, which a thin link may then be too full for. Charging that to the choice gained nothing. See [T3](tests-pass-by-luck.md).
