# A clock's stated error was believed though packets disproved it (K33)

**Found** by reading. A time server that smears a leap second is 0.5 s off, and states an error of milliseconds. Frames were then taken to be 489 ms younger than they were.

**Cause.** Any comparison of two parties' true times tightened the bound on their clocks, even one by which a packet had arrived before it was sent.

**Fix.** Such a comparison is ignored, and the call goes by its packets alone.

**Still open.** An error of less than the quickest trip so far contradicts no packet. Only `IgnoreSystemTime` guards against it, for up to 3 points more bad seconds.

**Cost.** None where clocks are as right as they say.

**Tests.** `TestAStatedErrorThatPacketsDisproveIsNotBelieved`, and `TestAStatedErrorThatIsWrongByLessThanATripMakesNoFrameLate`, which is expected to fail.
