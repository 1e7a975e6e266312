# Tests of bugs that only some calls show

**The problem.** Thirty marks, `need.FixOrLuck`, skipped their tests whether those passed or failed. They existed because any change to the endpoint draws every simulated call anew, so that a seed which showed a bug no longer does.

| Option | Against it |
|---|---|
| `need.Fix` on one seed | After a change, it fails nearly always for a rare bug. |
| A count of fixed seeds that may only fall | After a change, nearly half of such counts rise by chance. |
| The same calls at a pinned commit, as `scripts/gate` has | Twice the calls, and pairing gains little when the same seed is another call. Not built. |
| **A search from a pinned seed, and a count with a bound from the measured rate** | A small rise in a rare bug passes. |

`rare.Bug` is the last. Its search stops at 10/p draws, for a rate p one standard error under the measured one. Its count may pass a beta-binomial bound once in 5,000 redraws.
The worst case is held in the same way, as a count of draws that are worse than the pinned worst: a plain maximum would fail one redraw in three. With some fifty counts, under 1 redraw in 100 should fail one by chance.
`scripts/repin` moves the seeds, lowers a rate that has fallen by more than chance, and refuses one that has risen.

**What it catches.** With 15 breaches expected, a tripling fails over 85 times in 100. With five it takes a fourfold rise, and with one about tenfold. Where nearly every call shows a bug, only its worst case can fail. More draws would mend that, at 0.1 to 5 s of CPU each.
All of these tests together take 14 minutes of CPU, which is under half a minute on 32 cores.

**A count that cannot fail is refused.** One of two draws once passed whatever they showed. A count must now be able to fail for a graver bug, and for a commoner one unless nine draws in ten show it already.
That refused two more: T3rs 6 draws are now 50, for two more minutes of CPU, and the lossy policers 40 are 80. No call there can be under 0 kbit/s, so its worst case could not fail either.

## The first pins

Scenarios and limits are those of the marked tests. That of the lossy policer's floor is new, since the old ones hardly show F2b. Where a limit was on a mean or a median, a draw is a batch of the same size.

| Bug | Test | Showed | Its count allows | Of those, past the worst |
|---|---|---|---|---|
| A4 | `TestEveryPartyThatHasOnlyTCPKeepsItsSoundAtTwelvePercentLoss` | 13 of 200 | 21 of 100 | 7 |
| F2b | `TestALossyPolicerWithLateFeedbackLeavesTheFloor` | 65 of 80 | 40 of 40 | 7 |
| F2b | `TestASmallBucketWithLateFeedbackLeavesTheFloor` | 1 of 480 | 5 of 80 | 4 |
| F2b | `TestASteadyThinLinkStaysUnfrozenWithLateFeedback` | 1 of 1095 | 4 of 150 | 4 |
| F2f | `TestASpellOfRuinousLossIsNotTakenForAPolicer` | 9 of 160 | 17 of 80 | 7 |
| F2g | `TestAPolicerWithLossAndLateFeedbackNeverStopsThePictureForASecond` | 31 of 300 | 35 of 150 | 7 |
| F2g | `TestEveryPolicerThatFitsNoBucketIsFoundSoon` | 9 of 300 | 18 of 150 | 7 |
| F2k | `TestThePictureAlwaysStartsForOneOfAGroupThatHasBarelyRoomForIt` | 0 of 95 | 3 of 8 | 3 |
| F2s | `TestDirectPathsShareALargeBucketWithoutStoppingAPicture` | 30 of 48 | 23 of 24 | 7 |
| F5 | `TestAFallOfTheWayBackAloneNeverStallsThePicture` | 3 of 305 | 11 of 150 | 7 |
| F5 | `TestAFallOnADirectPathDrawsNoHopToARelay` | 6 of 300 | 15 of 150 | 7 |
| F5 | `TestSevereLossBothWaysThroughARelayNeverStopsThePictureForASecond` | 0 of 1200 | 4 of 200 | 4 |
| T3 | `TestAGroupOutlivesItsRegionWithAThinUplinkOverTLS` | 0 of 144 | 4 of 24 | 4 |
| T3 | `TestAnyFourGroupsOutliveTheirRegionWithSlack` | 3 of 30 | 6 of 8 | 4 |
| T3 | `TestTheLatestRandomCallKeepsTheLenientRule` | 3 of 34 | 9 of 16 | 6 |
| T3 | `TestTheSecondRandomCallKeepsTheLenientRule` | 4 of 24 | 9 of 12 | 6 |
| T3h | `TestACallBehindAPlainQueueSoonLeavesADirectPathThatIsCut` | 3 of 1007 | 8 of 300 | 5 |
| T3r | `TestEveryCallOfABusyRegionThatTurnsSlowResumesInTime` | 8 of 12 | 6 of 6 | 5 |
| T3s | `TestSoundAloneLeavesADeadRelayAtOnce` | 12 of 12 | 6 of 6 | 5 |
| T3s | `TestTheCallsOfOneSpoiledRegionHaveAboutOneBadSecond` | 7 of 32 | 12 of 16 | 6 |
| T3w | `TestACappedCallOverTCPFailsOverInTime` | 47 of 48 | 24 of 24 | 7 |
| T3x | `TestLossOnItsOwnLinkSendsNoCallToAFartherRelay` | 47 of 48 | 24 of 24 | 7 |
| T3y | `TestAListenerDoesNotSlowTheRecoveryFromAFailover` | 48 of 48 | 24 of 24 | 7 |
| T3z | `TestAScreenAmongSixTracksUnderACapResumesInTime` | 48 of 48 | 24 of 24 | 7 |
| T3z | `TestASlideThatMeetsAFailoverIsShownInTime` | 48 of 48 | 24 of 24 | 7 |
| T4 | `TestMostOfAnyEightCallsOverTCPStopOnlyBrieflyAtAFall` | 3 of 67 | 7 of 16 | 4 |
| T4b | `TestALossyUplinkOverTCPComesBackFromADip` | 48 of 48 | 24 of 24 | 7 |
| Z8c | `TestFourWhoDialAsTheDesksRestartMeetWithinFiveSeconds` | 51 of 1200 | 51 of 600 | 7 |
| Z8d | `TestSleepersKeepEachOtherWhileThereIsNoLeader` | 42 of 80 | 34 of 40 | 7 |
| Z8e | `TestASleeperThatLostItsPlaceIsToldWithoutALeader` | 40 of 40 | 20 of 20 | 6 |

Under three breaches give no rate, so those tests only count. F2k was 1 call in 8, and F5 through a relay at 30% loss 1 in 300. Neither showed; what mended them was not traced.

**Looser than before.** Two tests held every seed but their marked ones, by luck that a redraw could end: 198 seeds of severe loss, and 9 of four who dial. They now allow the counts above.
**Dropped.** The mean of four spoiled fleets, whose first batch failed by luck, and whose search would take an hour of CPU; the tests of one fleet and of 16 stay. And the mean of 24 groups at 1,000 ms, since the mean of four is held to the same.

## In real time

| Bug | Marked, with its cause forced | Measured | The old case, with no mark | Measured |
|---|---|---|---|---|
| T1b | A round trip of 450 ms | 4.1 s | At 120 ms, most of 8 elections within 3 s, for three and for five. At 300 ms, within 3.5. None over 10. | 1.5 to 1.8 s; 2.3 to 2.8 |
| T3v | A round trip of 600 ms | 1.8 s | 1.5 s, and 2.5 with loss | 1.0 and 1.2 s |
| T4n | A round trip of 80 ms | 67 to 82% is missing | 40% | 17% |
| T4c | Three falls in a call | Failed in each of 4 runs | 3.8 s | 0.8 s |

A marked test has up to eight tries to fail. The lab's plain ones take the best of three calls, since a busy machine can spoil any one.
Their old cases would not do for a mark: T4n's took four calls to miss its limit, and then by 3 points.
