# One skipped frame froze a tool that steers itself for seconds (N10)

**How it showed.** A camera that had run 108 frames ahead was held for 3.7 s by one skipped frame.

**Found by** the independent review of `a965b38`.

**Cause.** A held camera sends nothing, and the gateway planned again only once its own clock had caught up with the camera's count.

**Fix.** Ticks are skipped from the camera's lead.

**Test.** `TestOneSkippedFrameDoesNotHoldACameraThatHasRunAhead` is the first case. It failed before, and passes.

**Cost.** None was measured.

**Review.** An independent review worked through a camera that is fast and then slow, one of 60 frames a second, and a backlog after a pause. The lead only grows, but a tick is still skipped each 33 ms in which no picture comes, so none is held. It found nothing.
A later one ran it, with bursts of 0 to 100,000 frames, each followed by 60 frames a second and a skipped frame. The longest hold was 140 ms.
