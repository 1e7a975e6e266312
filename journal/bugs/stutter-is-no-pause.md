# The checker excused a freeze that the report counted

**Problem.** `sweep --faults 6000 --seed 61100001` said of 23 calls that their reports' frozen seconds were wrong. In the three that we read, the report had 2 and the checker 0.

**Wrong guess.** Six frames at 30 a second are exactly 200 ms, so we expected a tie that rounding broke. No gap was near that.

**Cause.** In each, the scenario stopped the camera for 0.6 to 0.9 s, and the application did not say so. The records show the picture standing still for that long.
The checker left it out because it had read the scenario. No party can know that such a gap was meant: an encoder that stalls writes the same ticks.

| Option | |
|---|---|
| The sender calls any gap of 200 ms a pause | Reports would hide every freeze that a slow encoder causes. |
| Simulated parties call `SetState` | It changes their packets, and leaves a source that stops unannounced untested. |
| **The checker requires the report to count a gap of up to a second** | It is as exact as before, in both directions. Bad seconds are scored as they were. |

`TestAReportCountsAStutterAndNotAPause` spoils a report each way.
