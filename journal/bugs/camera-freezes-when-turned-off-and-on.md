# In Chromium, a camera that was turned off and on froze (H8)

**How it showed.** After 1 to 5 turns of `setVideo(null)` and `setVideo(track)`, in 6 of 10 calls, the camera gave one picture and then none, for 10 s to over a minute.

**Found by** an independent review of the clients.

**Cause.** Chromium lets about two of a camera's pictures be open at once. Cancelling a read sometimes leaked one until it was collected, and the Worker kept another until the next came.

**Fix.** The reader is cancelled only between reads, and the Worker keeps only a screen's last picture.

**Test.** "a camera that is turned off and on goes on…", in `api.test.mjs`, checks both causes, since the freeze itself comes by chance. It fails without the fix.

**Cost.** None.

**What was not tried.** Reading from a clone of the track, which the application's `enabled` and `stop()` would not reach.

**Review.** An independent review read the fix, and in Chromium against real processes set a camera 30 times, 20 of them after turning it off, and went between cameras and still screens. No live track froze.
