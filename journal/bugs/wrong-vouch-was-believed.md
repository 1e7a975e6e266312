# A clock's stated error was believed though packets disproved it (K33)

**Found** by reading. A time server that smears a leap second is 0.5 s off, and states an error of milliseconds. Frames were then taken to be 489 ms younger than they were.

**Cause.** Any comparison of two parties' true times tightened the bound on their clocks, even one by which a packet had arrived before it was sent.

**Fix.** Such a comparison is ignored, and the call goes by its packets alone.

**Still open.** An error of less than the quickest trip so far contradicts no packet. Only `IgnoreSystemTime` guards against it, for up to 3 points more bad seconds.

No design that takes the system's word can do better. Take two right clocks with 70 ms one way and 10 back, and two that are 30 ms apart with 40 ms each way. Every packet leaves and arrives at the same readings, and the systems state the same error.
So a frame has the same `Age` in both, and is 30 ms older in one. Not to take that word is `IgnoreSystemTime`, with which nothing plays between a satellite and a mobile link. [The promise](../../docs/promises.md#what-the-deadline-assumes) assumes it, as that of `d32179ec` did.

**Cost.** None where clocks are as right as they say.

**Tests.** `TestAStatedErrorThatPacketsDisproveIsNotBelieved`, and `TestAStatedErrorThatIsWrongByLessThanATripMakesNoFrameLate`, which is expected to fail.
