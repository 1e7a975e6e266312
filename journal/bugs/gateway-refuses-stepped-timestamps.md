# The gateway refused a tool whose timestamps stepped back (W4d)

**How it showed.** After two steps back of 210 ms, a tool that was in time was refused until it was started again. Enough steps of any size from 25 to 990 ms did the same.

**Found** during the fixes or their review.

**Cause.** A step was noticed only if it was over 200 ms, and smaller ones added up to a backlog. Even one that was noticed added a frame's time.

**Fix.** No queue makes timestamps run backward, so every step back is a break, and the frame is dated one frame after the last. The last 16 steps are remembered, so that the way back from packets out of order
is never taken for catching up. Nor is a jump forward by more than the time that has passed. The first sender report after a step is not compared with those before it.

**Test.** `TestSmallStepsBackInItsTimestampsDoNotGetAToolRefused` is the first case, and has lost its mark. `TestNoNumberOfStepsBackGetsAToolRefused` takes 30 steps of eight sizes,
and `TestNoBreakInItsTimestampsMakesAToolsBacklogFresh` holds the other side. All three fail without the fix.

**Cost.** A tool that is behind, and whose timestamps then jump far forward, stays refused. One that once stepped back, and later drops a queue, is still taken to be behind by that step.

**Review.** An independent review only read it. A step is remembered for good, so a tool that later skips a backlog can stay refused until it is started again. That errs on the safe side, and was not run.

**Still open.** A tool that stops its timestamps for 400 ms, as while muted, or loses less than a frame at a time, is still refused and told why. That is chosen: its packets and reports are those of "a queue that stays"
in `TestABacklogIsNotFreshThoughItsToolsReportsSaySo`, so to play one is to play the other late.
