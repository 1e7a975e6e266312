# What bounds each wait for the coordinators

**The problem.** The known issues listed six waits, four of them with no test. Each is now mended, or has its bound and a test.

## Mended

**A coordinator whose disk has failed set up no calls,** though that was promised. It has no roster to answer from.

| Option | Result |
|---|---|
| Leave it: parties turn to the others | A party that was given one address, or reaches only that one, waited for the whole minute of the test. |
| Follow the log in memory, without a vote | Not built. It is a second kind of member, in the code that is hardest to get right. |
| **Pass each Hello on to another coordinator** | 50 lines, and one more round trip. The token is checked first. The answer is marked partial, so a party that can reach another moves there. |

`TestACoordinatorWhoseDiskHasFailedStillSetsUpCalls` fails without it. A disk that hangs and never fails is not noticed so. A party that reaches only that coordinator has no watch, and hears of removals from the relays.

**A join that met no leader waited up to a second more than it had to.** A desk proposed it again each second. It now also does so when it first hears from a leader.
That holds for a sleeper too, which is told that its name has gone only by a leader, since the other device may have left meanwhile. Over 200 seeds, with every coordinator down for 0.2 to 8 s as it woke:

| Told, after there is a leader | Median | 95% | Longest |
|---|---|---|---|
| Before | 0.56 s | 1.14 | 1.36 |
| After | 0.36 s | 0.54 | 1.34 |

I expected the sleeper's pauses between tries, of up to 3 s, to be the cause of the 9 s that a review saw. But the election hides half of the longest.
That review's play kills most coordinators about every 7 s, and each kill costs a start, an election and a new roll. So the wait has no bound while the kills go on. That run was not traced, but I ran the play again (`doors`, seed 4711), on cores so crowded that they stalled 582 times, for up to 0.5 s.
It failed six kinds of check: 58 gaps, 42 late set-ups, 8 late resumptions, 20 scores and one refusal. In the stretch that I traced, the roster was open for about 1 s of 14, through three kills. One newcomer waited 25 s, and another was told `full` after 18, the sleepers having woken meanwhile.
The other failures were not traced, and the play has yet to be run on a quiet machine.
The tests are `TestAJoinThatMetNoLeaderIsCommittedAsSoonAsThereIsOne`, which fails without the change, and `TestASleeperIsToldThatItLostItsNameSoonAfterThereIsALeader`.

## Limits

**One of three returns just as another goes (U2).** [The proof](bugs/store-waits-though-a-majority-is-up.md) is that three nodes cannot have all of these:

1. No acknowledged report is lost to one old disk.
2. A node can restart beside one that is long dead.
3. That dead one can stand in for another as it returns, without the other's knowing.

With 3, A and C acknowledge while B is away. A goes, and C restarts with an older disk. B and C then hold just what they hold in 2, so they open, which breaks 1. We keep 1 and 2. Five coordinators meet this only with three down.
`TestTheStoreSaysThatItWaitsWhenOneNodeReturnsAsAnotherGoesAndOpensWithItsReplacement` holds what the product does: neither is ready, and an empty replacement opens the store with nothing lost.

**An election (T1b).** No fixed time can be promised. A dead leader and a slow one are both silent, so a follower must wait out a timeout, and a node with no CPU takes no step.
After the timeout, any design needs a round trip to gather a majority and one to store on it. A report at a follower needs a third.

| | Round trips | At 120 ms | At 300 ms | Reaches 3 s at |
|---|---|---|---|---|
| That floor, with our timeout of 1 s | 3 | 1.36 s | 1.9 s | 670 ms |
| Ours: also a pre-vote, the new leader's first entry, and the follower's learning of it | 5.5 | 1.66 s | 2.65 s | 360 ms |
| [Measured](bugs/slow-elections.md) medians | | 1.62 s | 2.65 s | |

So only the first row is proven, and the rest is a choice. A shorter timeout let a full link stop the store. Without the pre-vote, one follower behind a full link deposes a sound leader. Both would cost time on ordinary days, to save under a second when a leader dies.
The three tests of 3 s keep their marks, since they time real processes.

**A crashed party's `party.left` takes ten minutes.** A party that crashed sends what one sends that sleeps, or that talks directly and has missed a check-in. So any time is a choice, and ours is two check-ins. Whoever asks for its name waits only 5 s.
Silence is logged in whole minutes, so that no wrong date can shorten it, and a leader that goes takes its part of a minute with it. `TestEachChangeOfLeaderDelaysTheNewsOfACrashByUnderAMinute` holds both ends.

**A WHIP tool gives up a gateway that is stopped.** RFC 7675 has it stop sending after 30 s without an answer, and Chromium takes about 17. A stopped process answers nothing, and an ICE restart is also the tool's to ask for.
`TestAToolThatGaveUpAStoppedGatewayIsHeardOnceItOffersAgain` stops a real gateway until the tool has failed.
