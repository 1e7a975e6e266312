# One party's reports killed a coordinator, froze a metric, or hid another's ledgers (ST2, SS2, SS7, SS8)

**Found by** independent tests of the store, and of bad input.

| | How it showed | Cause | Fix |
|---|---|---|---|
| ST2, SS2 | Reading a call with 2 MB of one token's reports took 2 GB. | Accounts grew as stays × stays × ledgers, and no answer had a bound. | A report has at most 8 ledgers for unknown stays, and a call 65,536 accounts that no end wrote. An answer has at most 32 MB of reports, shared evenly among the parties, and two large ones are made at a time. |
| SS7 | One report took the quality counters to where a float no longer moves. | No count had an upper bound. | Counts end at 2³⁴. The metrics leave out a report of more seconds than its token's age allows. |
| SS8 | A call was `reconciled` without one party's ledgers. | A report was dropped as a twin on another party's word alone. | Its ledgers are shown as `waiting`, unless its own party has filed the stay that is named. A call with any such report is not reconciled. |

A stored report that is past the bounds is still returned, but counts in no account or explanation, and its call is not reconciled.

**What was not done.** A region or a network's name has no bound but the report's, since a released client writes whatever its application gives. Keeping a twin unless its party has filed the true stay
would let a copy of a token settle the accounts of a party that crashed. A party can still lie within its token's age.

**Cost.** A call with over 32 MB of reports is no longer given whole in one answer.

**Tests.** `TestAReportPastTheBoundsIsRefusedAndIfStoredCountsInNothing`, `TestStaysThatNameEachOtherMakeABoundedAnswer`, `TestOnePartysReportsDoNotCrowdOutAnothers`,
`TestAReportOfSecondsThatCannotHavePassedIsStoredAndNotCounted` and `TestAPartyCannotHideAnothersLedgersByNamingItsTwin`.
