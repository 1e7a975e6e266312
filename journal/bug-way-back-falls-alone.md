# A picture stalled when only the way back fell (F5b)

**How it showed.** An independent review of [F5's fix](bug-floor-under-loss-both-ways.md) let only the way back fall, to 60 or 100 kbit/s, with late feedback. The picture on the wide link stood for over 1 s in 11 of 32 calls. Without that fix it had in none.

**Cause.** The sender takes its own leg to have fallen too, and waits for the queue that it would then have built. That could come to well over a second.

**Fix.** It waits for 0.8 s at most (`fallenQueue` in `leg/unseen.go`).

**Test.** `TestAFallOfTheWayBackAloneSeldomStallsThePicture` is the first case, and fails without the fix. One of its 32 calls still stalls.

**Cost.** None that was measured. When both ways do fall, 20 of 240 streams stall, from 23.

**What failed.** A wait of 0.6 s left 3 of the 32.

**Still open.** That one call stands for 2.5 s, and was not traced. `TestAFallOfTheWayBackAloneNeverStallsThePicture` is marked. F5's fix stays, since without it every fall both ways stalls for 5 s or more.
With deeper queues on the way back, 7 of 40 calls stall for 4 to 10 s. The same 7 did before F5's fix, for 6 to 16 s.
