# A clock that was once ahead kept new tokens out at a later restart (CB6)

**Found by** an independent test of the core.

**How it showed.** A roster was founded by a clock three hours ahead, which was then mended. At the next restart with one coordinator away, fresh tokens got 503 until it was back.

**Cause.** A history is named by its date, which never goes back. The same number said which tokens must wait for the store.

**Fix.** The founder takes off how far the name is ahead of the date. That is in its snapshot, so `d32179ec` reads it alike. It cost nothing.

**Test.** `TestAFoundingByAClockThatWasAheadKeepsNoNewTokenOutOfTheNext`.
