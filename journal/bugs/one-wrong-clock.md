# One wrong clock stopped the webhooks, or let expired tokens in (CR6, CR8)

**Found by** an independent test of the core.

**How it showed.** With the leader's clock six minutes out, receivers refused every signature (CR6). With one coordinator down and another 90 minutes behind, expired tokens worked there (CR8).

**Cause.** Each used the node's own clock: the first always, and the second where two clocks differ and there is no third.

**Fix.** A webhook is signed by the middle clock. A token that has expired by the later of two clocks, if they are over a minute apart, gets 503. A party that has a place is not affected, nor is a report.

**Test.** `TestAWebhookIsSignedByTheClustersDate`, `TestATokenThatHasExpiredByOneOfTwoClocksDoesNotJoin` and `TestATokenThatHasExpiredByOneOfTwoClocksReadsNothing`.

**Cost.** If the wrong one of two clocks is ahead by more than a token has left, that token works nowhere until the third coordinator is back. Two clocks cannot show which is right.
So `TestOneOfTwoClocksThatIsAheadLocksNobodyOut` now makes its `DELETE` with a token that is good by both clocks. What it requires afterwards is unchanged.

## One of two clocks is ahead (CB5)

**Found by** an independent test of the core. With one coordinator down and another restarted three hours ahead, every join and `DELETE` was refused: the cost above.

**Cause.** The two forgot that they had agreed a moment before.

**Fix.** Whenever most of the cluster's clocks agree, a node notes that date and carries it on by its monotonic clock. Peers pass it to each other, so it outlasts restarts in turn. Of two clocks that differ, the one within a minute of it counts.
`TestTwoClocksThatDifferGoByTheOneThatHasKeptToTheirAgreedDate` fails without it, and the first script passes.

**What stays, by choice.** If all that are up have been down together since then, they go by two clocks alone. One history: no time has passed, and the second clock is three hours ahead. Another: three hours have passed, and the first clock stood still.
The readings are the same, and the same token is fresh in one and expired in the other. So it gets 503, and `/readyz` fails.
That is no proof. An independent review named third clocks that we do not ask: the time since boot, if a machine stayed up, the bucket's date, and chronyd's word.

An independent test (CX2) found that two such clocks 5 to 10 minutes apart were ready, while one gave the final 401 to fresh tokens. A token that is early or expired by only one of them now gets 503 from both, and `/readyz` fails from four minutes: `TestTwoClocksThatDifferByMinutesRefuseNoFreshTokenForGood`.

**What we weighed.** A token's `iat` cannot choose, since an old token looks like a new one. A relay's clock could, but a relay may be stolen, or share the machine whose clock is wrong.

**Review (GX3).** An independent test paused one machine with both of its clocks, and then restarted the right one, which took the stale date and let expired tokens in. A dead peer's old reading had stood still too, and made a majority with the paused clock.
Only readings of the last 10 s now make the agreed date, an older one that is behind it is left out, and it never sets a node back from its own clock. So a paused machine is now put right by a peer that ran on, which no earlier release did.
The tests are `TestAMachineThatWasPausedTakesTheDateOfAPeerThatRanOn` and `TestARestartedNodeIsNotSetBackByAPeerThatWasPaused`.

**Cost.** The one whose clock is ahead stays in doubt, and is not ready, while the other serves. A paused machine whose only peer restarted meanwhile goes by its old date, as it always has, and so lets in tokens that expired during the pause. Without a third clock, that looks like the peer's having leapt. `TestAMachineThatWasPausedWhileItsPeerRestartedDoubtsItsOwnDate` is expected to fail.

**What was tried for that.** While no majority of fresh clocks agree, `dates` can leave `Latest` at the latest of them. The marked test then passes, but CB5 is back: beside a peer that is three hours ahead, the right coordinator took no good token in 30 s.
The two cannot both be met from what the nodes have. In each, one node has run throughout by its own clocks, and its peer returns with no memory and a later date. If the peer's machine has just booted, its uptime says nothing either. Only a clock outside the cluster would, and a cluster need have none.

## One of two clocks dates reports ahead (YX3, open)

**Found by** an independent test of the coordinators. `d32179ec` has it too.

**How it showed.** One coordinator was down, and the other two had restarted since. The date of either then stepped 2 hours or 40 days ahead. A report filed meanwhile was `stored` that far ahead for good, so a search of its true time missed it. A later test (TF4) showed that only the leader need have restarted. Reads by id worked, and nothing was lost. It should also outlive the retention by as much, which was not run.

**Cause.** `Calendar.Times` dates a command by the later of two clocks, since that keeps reports longer. It does not consult the agreed date.

**What failed.** With `breakTie` in `Times`, the test below passes. But a machine that was paused for an hour, and hears only one peer that is right, then dates reports an hour early, where today it is right. Such reports would expire early, which is worse, so the change was undone. It would also leave the bug where the leader's own clock is the one ahead, since `breakTie` never sets a node back.

**Left to try.** A third clock, such as the bucket's. Or two dates for a report: the later for its expiry, and the agreed one for searches, which changes the store's format.

**Test.** `TestOneOfTwoClocksThatLeapsAheadDatesNoReport` is expected to fail.

## A leader that was paused dated reports early (YX4)

**Found by** reading, while YX3 was tried, and then shown on real processes.

**How it showed.** One coordinator was down. The store's leader was paused for 100 s with both of its clocks still, and led on. All 60 reports of the next 17 s were `stored` 100 s early, and a search from its waking found none. They would expire as much too soon.

**Cause.** `Times` counted the dead peer's last reading, which is carried on by the paused machine's clock, and so made a majority with it. GX3's fix had left such readings out of `dates` alone.

**Fix.** One function tells such a reading for both. In dating a report, the agreed date stands in for it. Expiry goes by the readings as they are, which keeps reports longer.
That left 27 of 60 early if the peer had died a second before the pause, since its reading passed for fresh for 10 s. So a reading is now old as soon as a question goes unanswered.

**What failed (SF1).** At first the reading was only left out. An independent test then set the one peer's clock a day ahead, and reports were dated by the later of the two that were left, as in YX3. `TestOneClockThatIsAheadDatesNoReportThoughADeadPeersReadingIsBehind` shows that.

**What is left.** The leader knows nothing of its pause until it has asked its peers, which it does each second. Five runs had no report dated in that time, and two had 6 and 7 of 60, all within 0.4 s of its waking. `TestALeaderThatHasJustWokenDatesNoReportEarly` is expected to fail.
An entry is dated before any peer sees it, so to close that a follower would have to refuse an entry for its date, and one wrong clock of two would then stop the store. That was not built.
If its one peer restarted during the pause, it goes on by its old date, for reports as for tokens (GX3).

**Test.** `TestAMachineThatWasPausedDatesNoReportByADeadPeersReading`.

## A date that two wrong clocks agreed on outlasts their mending (TF3, open)

**Found by** an independent test of SF1's fix, which brought it.

**How it showed.** One coordinator was down. The other two went a day ahead for 3 s, and one was put right. Later reports were dated a day ahead for good. Before that fix they were right. Nothing is lost, and nothing expires early.

**Cause.** The agreed date stays ahead until two fresh clocks agree again. The dead peer's right reading is behind it, so it is taken to have stood still, and the agreed date stands in for it.

**Why the fix stays.** To the node with the right clock, this is what a pause looks like: its own clock and the old reading are behind the peer's clock and the agreed date. YX4 needs no wrong clock but the paused one, and expires reports early, so it is the worse. No other fix was tried.

**Test.** `TestADateThatTwoWrongClocksAgreedOnDatesNoReportOnceOneIsRight` is expected to fail.
