# A shared screen showed wrong digits

ME2, found by an independent test of media. `931209679640` was shown as a clean `031299679640` for a frame or two; about 12% of such pictures were wrong.

Chromium's real-time AV1 encoder skips a block in which one half darkens by as much as the other lightens. Plain WebCodecs does the same, and H.264 and VP8 do not.

A picture is no longer sent as AV1 if it is `detail`, a `screen`, or a capture of a display under any content. The independent test also found that `latencyMode: 'quality'` with `contentHint: 'text'` mends it; that was not taken, since that mode may hold frames back.

A canvas that was sent as a camera still had the fault. In plain WebCodecs, 78 of 600 such pictures were wrong, 4 with `contentHint: 'detail'`, and none with noise of 2 or 6 in 255, as a sensor gives.
So only a camera's own track is now sent as AV1, and not if its `contentHint` is `detail` or `text`.

A capture card or a virtual camera has no noise, and by its track looks like any camera. So each picture is now searched, before it goes to AV1, for what the encoder misses: a flat run of 8 pixels that darkens by just as much as another lightens.
The first that has such a pair is skipped, and that source is sent in another codec from then on. Between two Chromiums, with the first test's digits passed off as a camera's, wrong pictures fell from 88 of 601 to none of 600. To ask only whether a picture is free of noise was rejected, since a webcam that denoises would pass for drawn.
The search does not see a shape that darkens in one picture and its twin in the next, if the first was skipped. No real webcam was tried, and one that is taken for drawn only loses AV1. A `contentHint` that is set after `setVideo` now counts too.

Another independent test gave the card a fixed dither, or a shaded background (KF3). No run was then flat, and 5 to 14 of 540 pictures were wrong. Where at least half of a picture is exactly as it was, which a sensor's noise does not allow, it is now enough that two runs change evenly, by opposite steps.
A card with such a background, over half of whose picture changes whenever its digits do, is still missed. So is one with a noise of one level that is new in each picture: 2 of about 540 pictures had a broken digit in one run, and none in another. A case in `encode.test.mjs` shows that, and is expected to fail.
To take so little noise for none was not tried on real webcams, all of which it might take off AV1. The hint covers both.

**Cost.** A camera with a still, artificial background loses AV1, as an independent test showed with a synthetic film (PF4). That was kept, since a wrong digit is worse. Screens lose AV1's 1 to 4 dB, and so does a camera that an application passes through a canvas.

**Test.** "a screen is never sent as AV1", in `av1.test.mjs`, and "only a camera's pictures may be sent as AV1", in `worker.test.mjs`, and "a camera whose flat shapes flip", in `encode.test.mjs`.
