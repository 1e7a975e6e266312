# A picture stalled when only the way back fell (F5b)

**How it showed.** An independent review of [F5's fix](floor-under-loss-both-ways.md) let only the way back fall, to 60 or 100 kbit/s, with late feedback. The picture on the wide link stood for over 1 s in 11 of 32 calls. Without that fix it had in none.

**Found by** an independent review.

**Cause.** The sender takes its own leg to have fallen too, and waits for the queue that it would then have built. That could come to well over a second.

**Fix.** It waits for 0.8 s at most (`fallenQueue` in `leg/unseen.go`).

**Test.** `TestAFallOfTheWayBackAloneSeldomStallsThePicture` is the first case, and fails without the fix. One of its 32 calls still stalls.

**Cost.** None that was measured. When both ways do fall, 20 of 240 streams stall, from 23.

**What failed.** A wait of 0.6 s left 3 of the 32.

**The rest** had [other causes](news-older-than-the-relays-clock.md), and is mended.

**Review.** An independent review let the way back fall to 60, 100 and 140 kbit/s, behind queues of 15 to 150 kB. It traced the stalls that were left, and none came from this wait.
