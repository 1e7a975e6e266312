# The simulated tests passed by luck, and hid late failovers (T3)

**How it showed.** Under a placebo, which changes nothing but chance, eight long tests failed now and then. So did they after most changes to the sender.

**Found by** the independent review of `a965b38`.

**Cause.** There were five, besides those that are still open.

| Cause | Fix | Test, which fails without it |
|---|---|---|
| A deaf sender gave up its seat at the standby after 1.5 s. The Leave ended its listening too, just when the call had gone there. | It listens again at once. | `TestASenderThatHearsNothingFailsOverWhateverChanceDoes` |
| A satellite call with late feedback fled, for a few lost packets, to a region too far to play from. It then guessed every other relay to be as far, and sent no video there either. | A long call takes no unmeasured refuge. While no path serves, a guess is never too long to play. | `TestACallOverASatelliteFailsOverWhateverChanceDoes`. The two were tried only together. |
| A guess was always cut to 300 ms, and so drew the media from a path that served to one that could not. | It is cut only while no path serves. | `TestAGuessDoesNotDrawACallFromAPathThatServesWhateverChanceDoes` |
| Only frames counted in the choice of a path. While none was worth sending, sound and probes stayed on a dead relay. | A first path that is not half as likely to be alive as another has a price. | `TestSoundAloneLeavesADeadRelayWhateverChanceDoes` |
| A group's direct paths are not probed, so they seemed to have none of the receiver's queue. | They are given its downlink's forecast. | `TestAGroupDoesNotGoDirectForAReceiversQueueWhateverChanceDoes` |

**Test.** Each of those runs many draws. `TestRandomCallsBreakNoPromise` now has a subtest for each seed, with the same calls and rule, so that one can be marked alone. On seeds that nothing was tuned on:

| Calls with a late failover | Before | After |
|---|---|---|
| `--chaos 1000 --seed 7100001` | 80 | 86 |
| Of those, calls that do not stall without the fault | 52 | 55 |
| `--faults 3000 --seed 7400001` | 2 | 1 |

**So the count of late failovers in random calls has not fallen.** Those of over 3 s went from 48 to 42, which is chance too. On the 500 calls that we worked from it went from 48 to 41, and that did not carry over.

**Cost.** These five cost nothing that 500 random calls show. With all the fixes to the sender and the relay's TLS lanes, and buckets on a tenth of its calls, the population has 9.14% bad seconds, from 8.62.

Of that 0.52, the buckets are 0.17: their 96 calls have 8.5% with them and 6.7% without. The other 0.35 is all the changes to the code, and chance, whose deviation is 0.2.

**Review.** An independent review found the rise from 80 to be chance. The two builds differ on 44 of those calls, and under two more placebos each these were late 39 times before and 33 after.
Two more calls had been counted as late, but had a wrong ledger. Seed 2, which is marked, is an old bug: it is late under 8 of 12 placebos before the fixes, and 5 to 7 after.
A marked test runs strictly, so a marked seed still fails in a draw where the lenient reading would pass it. The review also read the tests that were changed, and found each as strict as it was.

A later review read the changes to `TestTheFloorHoldsOnAnyPathAndWithLateFeedback` and `TestASleeperFindsItsGroupAfterADrainHasMovedIt`. Both keep their seeds and limits, and mark less.

**What failed.** Counting a doubted relay as silent once it owes an answer, and charging a receiver that goes without a frame for its next key frame. Together they gave 80 late calls of 1,000, against 84, which is chance.
A further review ran the marked cases of T3, T4, F2 and F5 strictly, and each failed. `TestRandomCallsBreakNoPromise` draws the same 100 calls as before, and only seed 2 is marked, for a late failover.

**Still open.** [A second attempt](late-failovers.md) went further, and what follows is from before it. Late failovers in calls that pile troubles together. Of about 40 that we traced, most had a new TLS lane on a lossy link, a group behind a downlink with barely room for the floor, a lagging encoder of key frames only,
or a satellite with a few milliseconds to spare. `TestHardRandomCallsFailOverWhateverChanceDoes` is marked for them, and fails in any draw. So `TestRandomCallsBreakNoPromise` does not pass strictly, and a change to the endpoint can still tip one of its seeds.

| Test | Placebos that fail it | Before |
|---|---|---|
| `TestRandomCallsBreakNoPromise`, lenient, but for seed 2, which is marked | 0 of 4 | 3 of 4, with seed 2 |
| `TestACallOverASatelliteFailsOverWithLateFeedback`, `TestASenderThatHearsNothingStillFailsOver`, `TestTheFloorHoldsWheneverSevereLossStarts` | 0 of 6 each | 1 of 6 each |
| `TestASenderKeepsItsNetworkWhenTheQueueIsAReceivers`: 4 moves, of 3 allowed | 1 of 6 | 18 of 30 |
| `TestACallNeitherStarvesTCPNorIsStarved`: not worked on | 1 of 6 | 3 of 6 |
| `TestSevereLossBothWaysThroughARelayNeverStopsThePictureForASecond` | 2 of 6 | It failed |
| The late case of `TestTheFloorHoldsOnAnyPathAndWithLateFeedback` | 2 of 6 | It failed |

`TestTwentyCallsBehindOneLossyLinkHaveNoLongGap` and `TestNoFaultStopsThePictureForLong` were not drawn again.
