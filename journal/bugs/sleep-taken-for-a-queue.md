# A sleep was taken for a deep queue (R9d)

**How it showed.** Once the trickle behind a deep queue had been made slower, a party that woke after 20 s waited 2.3 to 2.6 s for its group's picture in over a quarter of 60 placebos. The worst had been 1.7 s.

**Found** in development, in a run of the tests.

**Cause.** An answer that spans a sleep looks like a queue as deep as the sleep was long, so the slowest trickle began at once.

**Fix.** A queue counts as no deeper than 3 s and the time since it first showed (`behind` in `jam.go`). A real one builds up, and a sleep does not.

**Test.** `TestASleeperFindsItsGroupAfterADrainHasMovedIt` fails without the fix, at 2.6 s. The slowest 16 of the 60 placebos are again what they were.

**Cost.** A queue that is deep from its first sign gets its slowest trickle up to 13 s later. That was not measured, beyond the tests of ledgers behind deep queues, which pass as before.

**Review.** An independent review only read this fix. It feared that a second sleep would still be believed if no prompt echo had come since the first. `TestASecondSleepIsNotTakenForAQueue` has 10 to 200 ms between two sleeps of 20 s, and passed with no further change.

Another independent review only read that test, which came with no change to the code.
