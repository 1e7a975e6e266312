# The race detector crashed in the webhooks' tests

**How it showed.** Once, in CI: a segmentation fault inside the detector, under `wait.For` with no time to wait. 24 more runs of that test passed.

**The cause** is in Go 1.26. A timer that is already due is run by the goroutine that selects on it. In a `synctest` bubble all timers share one context of the detector, so two such goroutines spoil it.
The webhooks' senders start by the hundred, and each first waits for no time.

**The fix.** Such a wait makes no timer. It now also always notices a context that has ended, where `select` chose at random. Its test crashed 10 times in 10 before, and in none of 200 after.
