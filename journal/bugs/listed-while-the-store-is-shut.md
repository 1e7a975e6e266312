# The live list had a party whose report was stored, while the store was shut (A6b)

**How it showed.** A party's last Hello was lost, and its report was acknowledged. Two coordinators then restarted with full disks while the third was down, and listed the party.

**Found** during the fixes or their review.

**Cause.** With most stores shut, the list took the desks' word wherever they agreed, though they can all miss a leave. And a store that was open denied a report that was in its log but not yet applied, as it is during an election.

**Fix.** The exception is gone: a party is listed only if a majority of the stores have looked for its report, and otherwise the answer is 503. Each looks in the rest of its log too. An acknowledged report is in a majority's logs, so one of them has it.

**Test.** `TestAPartyWhoseReportIsStoredIsNotListedWhileTheStoreIsShut`, the first case, has lost its mark. `TestAReportIsHeldBeforeItIsApplied` fails without the look in the log.

**Cost.** There is no live list while most stores are shut: for some seconds after every coordinator restarts, and for as long as most disks are failed or lost. An election does not shut them, nor does a disk that fills as it runs.
Parties can be removed all the same. Each page parses the entries that are not yet applied, which was not measured.

**Review.** An independent review attacked it by reading: with an entry that is applied or dropped during the search, a node that refills, one with an old disk, and one that has been taken out and still runs. It found no majority that misses a report.
