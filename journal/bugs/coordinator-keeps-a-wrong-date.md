# A coordinator kept the date that it started with (D12)

**How it showed.** Started a day behind, it admitted expired tokens and told parties the wrong date until it was restarted.

**Found by** the independent review of `a965b38`.

**Cause.** The desk has one clock for timers and dates, which must not step.

**Fix.** A coordinator goes by the middle one of the coordinators' dates, for tokens and for relays' certificates. When that is over 10 s from the desk's clock, the desk starts again with only its removals and keys.

**Test.** `TestACoordinatorGoesByTheDateOnceItHasBeenCorrected`, which failed before. With the fix, the play `nodedates`, whose nodes' dates are wrong by up to 45 days, broke no promise.

**Cost.** At each such step that desk forgets its calls, as when its disk is lost, and knows no relay for up to half a second. With two others running, its own clock's steps cause none.

**What failed.** We weighed keeping an offset beside the desk's clock. Places, notes and the live list all hold times, some of them from other desks, so each would have needed its own rule.

**Review.** By reading: a restart keeps the removals and the keys, and the doubts after a start move with the date. It forgets which calls were yet to be told of a key that was taken out, and those learn at their check-in.
