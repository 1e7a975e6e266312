# The recorder died of a line that it could not log (ME7)

**Found** by an independent test of media.

**How it showed.** Whatever read its output went away, and SIGPIPE killed it at its next line. SIGHUP left the file unfinished.

**Cause.** Only SIGINT and SIGTERM were handled. The log was also written from the loop that reads frames.

**Fix.** Every command that stays running outlives a broken pipe, and all take SIGHUP as SIGTERM, except under `nohup`. Commands that print results still die of SIGPIPE, as `| head` expects.
The logs of the recorder, the gateway and the nodes have a queue and a goroutine of their own. While the reader keeps up, a line still waits up to 10 ms to be written, so that it precedes a crash.
An independent test then found that `call` and `gateway` still waited for their standard output (HE6), which now goes the same way. So does that of `up`, which did not stop its cluster at Ctrl-C.

**Cost.** A reader that falls 10,000 lines behind loses lines, and is told how many.

**Tests.** `TestARecorderOutlivesItsLogAndFinishesWhenItsTerminalGoes`, `TestALogThatIsNotReadHoldsNobodyUp`, `TestANodeWhoseLogIsNotReadCarriesOn`, `TestUpStopsThoughItsOutputIsNotRead`.
