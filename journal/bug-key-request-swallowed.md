# `AskForKey` was swallowed, and so was every later request (E2)

**How it showed.** In 3 of 3 real runs the first request brought no key frame. A reader that then paused for 6 s got no picture in the next 10 s.

**Cause.** The sender forgot its references once. A second report, before the next order, listed them as usable again, and the request was never looked at afresh.

**Fix.** A receiver that needs a key frame lists nothing as usable, and afterwards nothing older than that frame.

**Test.** `TestEveryRequestForAKeyFrameBringsOne`, with real processes, is the first case: 40 requests at every phase of the camera, and then the paused reader.

**Cost.** See [the figures](bug-thin-link-ledgers.md), which cover this too.

**Review.** By reading only: a key frame that is given up is ordered again, and a request outlasts a change of slots. Nothing was found.
