# Two ends write ledgers that can never be matched (A8)

**How it showed.** A call stayed `waiting` for ever, although every report was stored: 25 of 61 calls in the plays `doors` and `latecomers`, and still 3 of 37 in `doors` (seed 410517) after the first fix.

**Found by** the independent review of `a965b38`.

**Cause.** There were four.

1. A meeting was named by the two runs, and a party starts a new run when it changes slots. The first fix noted the name when the two met. But one end can accept the other again after a move, while the other is refused before it does the same.
2. Parties that hung up while meeting met twice, by note and by keys.
3. One end accepted a sleeper that never accepted it, so only one wrote a ledger. No rule at the ends can avoid that: the last packet of any exchange may be lost.
4. A phone slept, a laptop took its name and left, and the phone came back. Its peer had two ledgers for its one. The second also ruled lost the 151 frames that the first had played, and both ends confirmed that.

**Fix.** All the runs of one stay share their high 32 bits, which name the meeting. A note drops the claimant that it replaces.
A ledger says if it is `unanswered`, and makes no account if the other party has filed and has none like it.
A stay that comes back is counted from where they met again, and the store settles what was received before the break.

**Test.** `TestBothEndsNameAMeetingAlikeAfterAChangeOfSlots`, `TestPartiesThatHangUpWhileMeetingWriteEachLedgerOnce`, `TestAPartyThatOnlyOneSideAcceptedLeavesNoLedgerWaiting` and
`TestAPartyThatComesBackAfterANamesakeLeavesNoLedgerWaiting`. Each fails without its fix. The rerun of the plays is in [the bug of places](talking-party-put-out.md).

**Cost.** Ledgers and sealed files have a field more. A party's runs differ in 31 bits, where they did in 63. Two of `report`'s tests list a ledger's fields, and gained that one.

**Review.** An independent review of the first fix found causes 1 and 4. With cause 1 mended, the first test's call on 150 seeds left one ledger waiting, which had played nothing, as in cause 3.
