# A newcomer filed a ledger of a party that had filed its report and had to go (N23)

**How it showed.** An account stayed `waiting`, with one ledger in which nothing had played. That befell one in 1,000 calls of four that hung up as they dialled, and one of 574 simulated endings with faults.

**Found by** the sweeps for [L3](ledgers-written-twice-after-a-move.md), and by an independent review.

**Cause.** A party that meets a newcomer after writing its report says *unfiled* in its tally, and neither writes a ledger. If its slot is wanted it leaves at once, and that tally may never arrive.
The newcomer had by then heard that it was accepted, so its ledger did not say `unanswered`, and the store waited for the other half.

**Fix.** The Presence that says that the newcomer is accepted says *unfiled* too.

**Test.** `TestANewcomerFilesNoLedgerOfAPartyThatHadFiledAndHadToGo` fails without the fix. Of 600 of the review's endings, only the one that showed it changed its outcome.
It was seen only in virtual time, and was not tried on real processes.

**Cost.** A flag, and an empty introduction in each Presence to such a newcomer. No other packet changes.

**What failed.** Repeating the whole introduction. Its badge brought the party back after a namesake had taken its place, and in one of those endings a ledger was written twice.

**Review.** An independent review ran 20 calls on real processes, with 5% loss, in which two dialled just before another hung up. All 480 accounts agreed. The very case was not forced.
