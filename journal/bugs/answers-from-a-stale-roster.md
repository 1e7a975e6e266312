# Coordinators answered from a roster that was not the present one (ST3, ST4, K18, K52, K107)

**Found by** an independent test of the store (ST3, ST4), and the project's own tests, which failed now and then (K18, K52).

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| ST3 | A coordinator that woke after the others had founded a new roster gave 404 for a live call. | A proposal named no history. The new leader's index was compared with the old state. | It names one, in both logs, and another's is refused. | `TestNoLeaderAnswersAProposalFromAnotherHistory` |
| ST4 | After a pause of 1 s, `/v1/live` was stale or hung for 20 s. | Its index was kept for twenty times as long as it took to make. | The roster keeps the names in a B-tree. There is no index to age. | `TestEveryPageIsOfThePresentRoster` |
| K18 | A leave came a second time, as `unknown`. | A follower had yet to apply the join, and took the stay to be lost. | It catches up before it concludes that. The tests' receiver is strict again (K107). | `TestAReportTellsOfNoStayButItsOwn` |
| K52 | A thief stayed in its call. | A coordinator that could not catch up said that no key was revoked. It also decided before holding a Hello, though the keys might become known meanwhile. | It answers 503, and decides after the hold. | `TestACoordinatorThatCannotTellWhetherAKeyWasRevokedSaysSo` |

By reading, a follower could also answer a Hello without a removal that it had just acknowledged. Every commit now waits until its own coordinator has applied it. That race was never forced, so it has no test of its own.

**Cost.** Each join and leave updates the tree. A leader of `d32179ec` ignores the history's name, so ST3 lasts until all are upgraded.
A party that has met a key which looks revoked gets 503 while there is no majority.
