# A still scene at the far end froze our picture (SE1)

**Found by** an independent test of the sender, with real processes, in `c3a31bb6`. No release has it.

**How it showed.** Feedback was 1.5 s late, on a link with no loss and no limit. Each time that the far scene came to rest, the near picture froze for 0.8 s, and was under 200 kbit/s for 3 s.

**Cause.** A peer that brakes at once leaves no queue to show a fall. So a sharp picture that shrank and then paused was taken for one. A scene that comes to rest does the same, and sends no trains that could refute it.

**Fix.** The rule was taken out in `65abf171`. Only a sign from the network counts as a fall.

**Cost.** A quick brake can still hide a fall, when feedback turns late with it: see [the cliffs](../jitter.md#what-is-left).

**Test.** None is its own, since the rule is gone.
