# `AskForKey` was swallowed, and so was every later request (E2)

**How it showed.** In 3 of 3 real runs the first request brought no key frame. A reader that then paused for 6 s got no picture in the next 10 s.

**Found by** the independent review of `a965b38`.

**Cause.** The sender forgot its references once. A second report, before the next order, listed them as usable again, and the request was never looked at afresh.

**Fix.** A receiver that needs a key frame lists nothing as usable, and afterwards nothing older than that frame.

**Test.** `TestEveryRequestForAKeyFrameBringsOne`, with real processes, is the first case: 40 requests at every phase of the camera, and then the paused reader. `TestARequestForAKeyFrameOutlastsLossAndOutages` is simulated, and three of its six calls fail if the receiver goes on listing frames.

**Cost.** See [the figures](thin-link-ledgers.md), which cover this too.

**Review.** An independent review made 360 requests in simulated calls of two to four parties, with up to 15% loss and outages of up to 3 s at either end. Each brought a key frame, and the picture went on.
The first test once failed on a busy machine, with pictures playing: it took 6 s for the 150 frames after which a reader loses its references. It now pauses for 6 s and until they are lost. Its limits are the same. With a camera of 20 frames a second the old test fails in that way, and the new one passes.
A further review found the changed test as strict: it fails if the call does not ask for a key frame after losing its references.
