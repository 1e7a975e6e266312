# In Chromium a camera that the browser scales sent no picture, and an ended track made `join()` reject (N24, N25)

**How it showed.** N24: with H.264 and a size that the camera lacks, such as 720 lines of a camera that has only 1080, the others saw nothing for the whole call.
N25: if a video track had ended before `join()`, that rejected with a `TypeError`, though the party was in the call and was heard.

**Found by** an independent review of the clients.

**Cause.** N24: given a `visibleRect` and no display size, Chromium works one out, and gets 0 for a frame that is scaled down. N25: pictures cannot be read from an ended track, and that was tried after dialling.

**Fix.** The frame keeps the picture's display size. A track that has ended counts as none.

**Test.** "a camera is seen though the browser scales it" and "a track that has ended counts as none", in `clients/web/test/api.test.mjs`, fail without the fix. Rotated frames were not tried.

**Cost.** None.

**Review.** An independent review reran the first cases on real processes, and all pass, the shipped page with a camera of only 1080 or 1200 lines too. A scaled camera made no key frame in 5 s. Generated frames that carry a rotation are sent, but the peer sees them unturned, as it did before this fix.
