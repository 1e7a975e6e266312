# A new leader took up to 3.4 s, and the slowest report 6 s (T1b)

**How it showed.** In `bench reports`, once [the election timeout was a second](bug-full-link-stopped-the-store.md). Writes must resume within 3 s.

**Cause.** The library looks for a silent leader only every one to two timeouts, and a node gives no vote before it has looked. So an election waited for the later of two draws from 1 to 3 s, and 1 to 2 s more if the longer log had stood first.
Reports that had by then waited 1.5 s were refused as `busy`, which sends their senders away for seconds.

**Fix.** The timeout stays. Where all the coordinators are within 10 ms of each other, a follower makes the library look as soon as it is over (`reports/election.go`). So that they do not split the vote, nodes then stand in the order of their ids: after 0.1 s, and 0.1 s apart.
Only timing changes, and no rule of Raft.

**Test.** `TestEveryFollowerNoticesASilentLeaderAsSoonAsTheTimeoutIsOver` fails without the fix. In one process, nine elections took 1.10 to 1.25 s. The floods of Hellos pass as they were.

`bench reports` on three cores of a busy machine, one run at 1,500 reports a second and one at 400 with `--stays 100000`:

| | Before | After |
|---|---|---|
| No acknowledgement, leader paused | 2.2, 1.8 s | 1.2, 1.2 s |
| The same, leader killed | 2.1, 2.2 s | 1.3, 1.1 s |
| The slowest report then | 4.6, 4.5 s | 1.4, 1.5 s |
| No acknowledgement, leader restarted beside a dead node | 2.7, 3.1 s | 1.5, 2.2 s |

**Cost.** None was seen. A follower that alone hears nothing for a second now always asks for votes, where it did so by chance; the others refuse, and it follows again.

**What failed.** A test of the median election failed under the race detector, beside eleven other clusters on three cores: 1.8 s, and at worst 3.6. It was never landed. Coordinators that are so short of CPU can still miss the 3 s.

The same fix for far coordinators may have harmed `TestAFullLinkBetweenFarCoordinatorsDoesNotStopTheStore`, on three cores of a busy machine: it failed 3 of 7. A trace showed followers that heard nothing for 1.0 to 1.7 s, gave up a leader that was well, and followed it again.
With two timeouts before a far follower looked, it failed 5 of 10. Without any fix it failed 1 of 5. Far coordinators are therefore left as they were. The test then still failed 2 of 3, so these runs do not show that the fix was to blame.

**Review.** An independent review read `election.go`, and found that it changes only when a node looks and asks, so that it can lose no report.
With 60 ms each way, 8 of 23 elections kept a report waiting for over 3 s, and the slowest for 4.3 s. That was eight clusters at once on three cores, each until its first miss.

**Still open.** Between far coordinators an election is as slow as before, and can miss the 3 s. So is that of a node that has heard nothing from some peer since it started, which counts as far except on loopback. `TestFarCoordinatorsReplaceALeaderWithinThreeSeconds` is marked for the first. Heartbeats that do not wait for the one before might let the fix hold there; that was not tried.
