# One large frame froze the picture for good (E1)

**How it showed.** With 60 kB key frames on a clean 1 Mbit/s link, no picture played in 20 s, for 310 key frames. A shared screen's new page did the same in mid-call. Frames over 968,400 bytes were dropped with no error.

**Found by** the independent review of `a965b38`.

**Cause.** The sender gave up a late frame, taking a restart to be cheap. The next was as large, and was given up too.

**Fix.** A frame that is far over its order is carried through and leant on, for as long as more of it arrives in each 5 s, and until it is too old to lean on. A frame may have 1,000 pieces.

**Test.** `TestThePictureStartsHoweverLongItsKeyFrameTakes` and `TestThePictureGoesOnHoweverLongANewPageTakes` are the first cases. Their shared loop now also calls `CatchUp`, as `Poll` does; their limits are the same.
`TestThePictureOutlastsAFrameThatTakesManySeconds` has frames of 2 to 20 s, with loss, with key frames only, and over TLS. With only the first fix, 40 of its 48 cases fail.
With the real SDK and real nodes, the first case played 886 pictures in 30 s, the first after 0.65 s, for one key frame. A key frame of 300 kB at 400 kbit/s gave its first after 7.8 s.

**Cost.** See [the figures](thin-link-ledgers.md), which cover this too. The picture stands still while the frame crosses.

**Review.** The first fix gave up any frame after 5 s, and a later rule against stalls over TLS gave it up after half a second. Both froze the picture for good, and both are mended.
Following a frame without end would have let a receiver that takes it drop by drop make the sender keep all later frames: `TestNoFrameIsFollowedOnceItIsTooOldToLeanOn`.
A second review sent key frames and new pages of 60 and 300 kB to a group in which one receiver had 600 or 1,500 kbit/s, or crashed meanwhile. The slow one's picture always came back, and the other lost at most 2% afterwards.

A frame that needed over 68 s was still given up (E1b). That is [mended](key-frame-of-over-a-minute.md).
