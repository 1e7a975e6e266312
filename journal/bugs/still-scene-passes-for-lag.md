# A drain froze a still scene over TCP (D22)

**How it showed.** With only TCP, a perfect link and an encoder that made 200 kbit/s whatever was ordered, 21 of 24 drains stopped the picture for 270 ms.

**Found by** an independent review of the operator's tools, with real processes.

**Cause.** Small frames fit the oldest of a run of rising orders best, so the sender learned the greatest lag, 12 frames. A new TCP connection is given 680 kbit/s.
The next 12 frames were then thought bound to be 1,600 kbit/s, as had been ordered, and were skipped. The first guess, that the new leg's forecast had no room for any frame, was wrong.

**Fix.** After more frames in a row of under half their order than any lag could explain, old orders are not taken to foretell sizes (`lag.short`). One frame of the ordered size ends that.

**Test.** `TestADrainDoesNotFreezeAStillSceneOverTCP` had gaps of 239 ms. Of 21 simulated drains of a scene that was still from the start, 9 had a gap of over 200 ms, and now the longest is 35 ms.

**Cost.** If the encoder does lag, and its link falls just as a still scene begins to move, one frame that is too large may be sent. A drain within 13 frames of a key frame may still skip some.

**Review.** An independent review only read the change, and found nothing.
