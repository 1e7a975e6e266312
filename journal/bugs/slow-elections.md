# A new leader took up to 3.4 s, and the slowest report 6 s (T1b)

**How it showed.** In `bench reports`, once [the election timeout was a second](full-link-stopped-the-store.md). Writes must resume within 3 s.

**Found** in development, in `bench reports`.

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
With two timeouts before a far follower looked, it failed 5 of 10. Without any fix it failed 1 of 5. Far coordinators were therefore left as they were, at first. The test then still failed 2 of 3, so these runs do not show that the fix was to blame.

**Review.** An independent review read `election.go`, and found that it changes only when a node looks and asks, so that it can lose no report.
With 60 ms each way, 8 of 23 elections kept a report waiting for over 3 s, and the slowest for 4.3 s. That was eight clusters at once on three cores, each until its first miss.

**Fix, for far coordinators.** A follower that has heard no heartbeat for half the timeout asks its leader, on several connections at once. If that says that it leads, or has taken any piece meanwhile, the link is only full, and the library keeps its own pace.
Otherwise the follower looks as a near one does. Turns are longer by the round trip, and the last leader's is last. The body of `TestFarCoordinatorsReplaceALeaderWithinThreeSeconds` is now a function of its own, unchanged.
In six clusters at once on three cores, none of its 48 elections took over 3 s. Alone they took 1.8 to 1.9 s.

`bench reports --rate 300 --loss 2`, one run each on three cores of a busy machine, before pieces counted as a sign of life:

| No acknowledgement | 120 ms, before | after | 200 ms, before | after |
|---|---|---|---|---|
| Leader paused | 3.8 s | 2.7 s | 3.9 s | 2.8 s |
| Leader killed | 2.2 s | 1.9 s | 4.4 s | 3.4 s |
| Leader restarted beside a dead node | 3.5 s | 2.6 s | 4.6 s | 4.0 s |

While the rig's own process carried the packets, on crowded cores, `TestAFullLinkBetweenFarCoordinatorsDoesNotStopTheStore` failed 3 of 5 without this and 4 of 6 with it. With the ocean in a process of its own it passed 5 of 5 both ways.
But its first 3 s, which it does not check, had half as many acknowledgements with this. So pieces were made to count too: 4 of 4 passed, with 674 in those seconds against 833 without the fix.
Counting every answer was wrong, since a proxy answers for a dead leader: only those that are taken count.

**Review, of that.** By reading, it changes only when a node looks and asks, so no two leaders can acknowledge, and a follower that looks early still needs a majority that has lost the leader too.
But of five the last turns were the same. With 60 ms each way, and the leader stopped together with another, 8 of 41 elections took over 3 s, and the slowest 7.3 s. Turns are now shortened to fit: 4 of 96, and 4.1 s.
Three coordinators, and near ones, wait just as before. `TestNoTwoFarFollowersShareATurn` holds the spacing.
A further review found that with 100 ms each way this cut the first one's lead to less than a round trip. With only the leader of five stopped, 9 of 359 elections took over 3 s (4.8 at most), against 1 of 97 before.
No turn is now shortened below one and a half round trips: 1 of 259 (3.8), in a run beside 5 of 261. The counts are small. `TestTheFirstOfFiveKeepsItsLeadWhereNotAllTurnsFit` holds that, and at 120 ms nothing has changed.

**Still open.** From about 200 ms there and back an election can still miss the 3 s: `TestCoordinatorsHalfAWorldApartReplaceALeaderWithinThreeSeconds` is marked. The second of timeout cannot be shorter, or [a full link stops the store](full-link-stopped-the-store.md).
Raft then needs a round trip each to ask, to be elected and to commit its first entry, and a report that waits at a follower needs two and a half more. Standing in turn adds one or three, and a vote that is split without it costs over a second.
Five can also miss it at 120 ms, when two go at once. The one such miss that was traced was a split vote, between two that had last heard their leader 0.1 s apart.
`TestFiveFarCoordinatorsReplaceALeaderThatGoesWithAnotherWithinThreeSeconds` is marked for that.

So can three, on a busy machine. `TestFarCoordinatorsReplaceALeaderWithinThreeSeconds` lost its mark with the fix, then took 3.5 s in a full CI, and has it again. With 24 clusters at once on three cores, none of 48 first elections took over 2.5 s.
Beside 18 busy loops 3 of 48 took over 3 s, and the slowest 4.4. In two of those the first to stand won, but each exchange took several times its 120 ms. The other was a split vote.
A node that had just granted a pre-vote was then made to wait two round trips more. Of five with two gone, 3 of 96 were still late, against 4. Beside the busy loops 14 of 48 were, in a run whose load was not controlled. It was taken out, and no other fix is known.

**Tested.** An independent review read the last change, and ran five real coordinators 200 ms apart on a busy machine, whose leader was killed, paused or cut off 12 times, thrice with another. No acknowledged report was lost or misread. The longest wait between acknowledgements was 5.7 s.

**A later fix: agree on who stands, before the timeout is over.** Calls now wait for elections too. Turns cost one round trip for the first in line, and three if its log was too short, because each follower chose its turn knowing nothing of the others.
But a far follower already asks its leader at half the timeout. It now asks everyone. No log grows while the leader is silent, so all rank each other alike, and the longest log stands with no wait.
A voter whose own timeout is nearly over holds the question until it is, where it used to refuse. Again only timing changes.

The three marked tests, with old and new running side by side on four cores, 24 elections each. Time until a report is acknowledged at a follower:

| | Before: median, longest | Over 3 s | After | Over 3 s |
|---|---|---|---|---|
| Three, 120 ms | 1.87, 2.25 s | 0 | 1.62, 1.78 s | 0 |
| Five with two gone, 120 ms | 1.94, 2.16 s | 0 | 1.62, 1.82 s | 0 |
| Three, 300 ms | 3.63, 5.84 s | 12 | 2.65, 2.99 s | 0 |

`TestAFullLinkBetweenFarCoordinatorsDoesNotStopTheStore` passed, in one run. The marks stay: 300 ms has no slack, and a machine that is short of CPU can miss any limit. That case was not run again.
Taking the survey's answers for the pre-vote would save another round trip. It was not built, since on a full link a follower that is wrong about the silence would then depose a sound leader.
