# Looking for luck in the browsers' tests

**The problem.** The whole CI passed about half of the time, each time for another rare failure. In eight kept logs only one failure was a browser's: "a device that is short of CPU blames itself". That was a bug, mended in `92e4461b`.

**Runs**, all on six cores of a busy machine. They are too few to show a failure that comes once in fifty.

| What | Runs | Failed |
|---|---|---|
| `npm test` | 1 | 0 of 157 |
| The same, with all of its processes stopped 66 times, for 0.2 to 1.2 s | 1 | 0 of 157 |
| `internal/gateway`, long, and under the race detector | 1 each | 0 |
| `-tags browsers` in `gateway`, `lab` and `networks` | 1 | The group of four |
| The lab's `browser-relay-restarts.yaml` | 7 more | The last, which shared its cores with a build and six more browsers |

**Found by reading.** None of these was seen to fail.

| Test | Its luck | Now |
|---|---|---|
| "…makes nobody paint late", "…paints nothing late" | Over 100 pictures had to be painted in a fixed time. | They wait as long, and then for that many. None may be late, as before. They had 414 and 302. |
| "a device that goes is replaced…" | It closed a notice that passes by itself in 6 s. Any later, it closed the one that it then waited for. | It lets the first pass. Another test closes a notice. |
| "…killed after 'You can close this page'" | It wanted an empty outbox at once, but the page waits only a second for its disk. | It wants that if leaving took under a second. The kill, and the one stored report, are as they were. |

**Left as they are.** Two tests in the lab need a machine that is not starved.

- `TestBrowsersAndANativePartyMakeAGroupWithLayers` wants 240 of 480 pictures. On six cores two of its six streams had 239 and 225, with no promise broken. It failed in none of the kept logs, from 32 cores, where its margin was not measured.
- `TestBrowsersResumeWhenTheirOnlyRelayRestarts` holds the promised 1.5 s. Seven runs took 0.93 to 1.07 s, so a stall of 0.4 s just then would fail it, as would a freeze of 0.2 s in the next second.
  In the starved run pictures were back in 1.2 s and then froze again, which counts as 4.6 s.

**A wrong guess.** Stopping the processes was expected to fail several of the page's tests. Nearly all of them wait for a condition, for a minute.

The npm packages that we name have exact versions. Those that they depend on had none then, for want of a lock file.

What this made less strict [has since been restored](margins-of-real-time-tests.md).
