# The coordinators' tests failed now and then

**The problem.** CI passed about half of the time, each time for another rare failure. The last was `TestOneExpiredTokenCannotExhaustACoordinator`, with 2,544 requests open after 20 s.

**How they were looked for.** About 150 runs of whole packages, two to five at once on six cores. 94 of them ran 32 tests at a time, and were stopped with their nodes for 0.2 to 1.2 s about every 6 s. 22 of those failed.
Most tests of `coordinator`, `reports`, `security` and `reportlab` were also read for luck.

## The system was wrong

**A thief stayed in its call for over 20 s** (`TestAThiefIsPutOutThoughNoCoordinatorHasSeenItsKeyGo`, 3 of about 20 runs of its package with pauses). When every disk is new, a party learns of a revoked key only by naming it in a request.
That is looked at once, as the request comes. One that comes before the roster knows its keys, or during an election, is held for 20 s. Logs of passing runs show such watches, and that a later Hello saves the party by luck.
`c73186dc` answers held requests when the keys become known, and waits out an election for 3 s.
With it `security` passed. The one run of `coordinator`, on two shared cores, had four timeouts in a minute in which every test crawled. Those four passed alone, so it was kept out of force until whole long runs of both had passed, as they now have.

| That test alone, with pauses | Failed so |
|---|---|
| As it was | 0 of 80 |
| Only watches answered, on busier cores | 8 of 80 |
| Both changes, on quiet cores | 0 of 64 |

So the counts prove little, and no failing run was caught with its logs: there may be another cause. `TestAWatchIsAnsweredOnceANewRosterKnowsItsKeys` is in that commit, for the first change. The second has no test of its own.

**Sealing was slow under the race detector.** A file of one report allocated about 400 MB. Parquet keeps its encoders, of 20 MB each, in a `sync.Pool`, and the detector makes a pool drop a quarter of what it is given.
One test sealed 18 files in 100 s under a ready leader. That is the symptom of [the failure that came once](bugs/simulations-starve-real-time-tests.md), and its likely cause, as memory is slow there when it is first touched.
A file now has one encoder, and the same bytes. The first guess, a leader that had stopped sealing, was not borne out.

## The test was wrong

| Test | Cause | Now |
|---|---|---|
| `TestOneExpiredTokenCannotExhaustACoordinator` | net/http's client wakes every body that waits for room at each answer, which is quadratic. That was 88% of its contentions. | The same requests as raw frames, with the same limits. On busy cores under the detector it takes 4 to 12 s, and took 37. It fails if 17 are held. |
| `TestOneTokenIsSlowedAndOthersAreNot` | One Hello at a time is hardly over the limit of 20 a second on busy cores. | Twelve at a time. It fails with the limit off. |
| Every test with a `lurker` | It went deaf after a second, with a place or without. | It waits for its place first. |
| `TestARestoredStoreOpensThoughAFileAndItsIndexAreBothLost` | If a second ended among its reports there were two files, and it lost one. | It loses all. |
| `TestARefillingNodeDoesNotVote` | The lead could pass to the sound node before the leader was stopped. | It stops whichever leads then. |
| A first Hello, in `security` and `coordinator` | A stall brings an election, and rightly a 503. | `welcome` and `greet` ask again after `no_majority`, and `welcome` after Pending. |
| `TestCoordinatorsOnDifferentContinentsKeepUpWithAFleet` | Under the detector it timed the CPU, and a disk's stall costs an election. | **Less strict in two ways.** Its disks are in memory, with 2 ms for a sync. Under the detector a second test has its load, and may try again. |

`ports.Free` tried a port before it claimed it, and so could take it from another test's node for a moment. That was found by reading.

## What still fails

- The fleet's test fails if its process stops for a second during its six. So can the two of `reportlab` that count reports in each 3 s.
- With far too little CPU, clusters stay without a leader: `reportlab`'s twelve parallel tests on six shared cores, and `consensus` and `reports` under the detector beside other packages. Three tests of `security` failed so too, `TestOneTokenIsSlowed…` in its new form among them.
- Once each with pauses, and not traced: `TestAfterALossTheBackendIsToldOfTheStaysInTheStoreAndOfTheGap`, `TestATokenThatWasDatedAheadStaysRemovedThoughMostDisksAreLost`, `TestThreeOfFiveCommitThoughAllHaveRestarted`, and a read that timed out in `TestReportsAreFoundByPartyAndDate…`.
  The middle two wait for a founding, whose wait begins again when a peer misses one question.
