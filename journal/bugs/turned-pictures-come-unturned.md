# Pictures that carry a rotation came upside down, or sideways and squashed (N31)

**How it showed.** In Chromium, with generated frames that had a `rotation`, in H.264 and VP8. A phone's camera may give such frames, but none was tried.

**Found by** an independent review of the clients.

**Cause.** The size was taken from the turned picture, but an encoder does not turn pixels. It gives their orientation in `decoderConfig`, which is not sent.

**Fix.** A picture with a rotation or a flip is drawn upright on a canvas first.

**Test.** `a picture that carries a rotation or a flip is seen as a video element shows it`, in `clients/web/test/api.test.mjs`, fails without the fix.

**Cost.** One more copy of each such picture, which was not measured. Others are untouched.

**Review.** An independent review sent turned pictures from Chromium, from 2 by 2 to 1920 by 1080 pixels, as a camera and as a still screen, and killed the GPU process. Each came in its turned shape, and the call went on.
