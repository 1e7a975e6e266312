# A confirmed ledger started one way's delay late if its sender's pace was uneven (L1)

**How it showed.** A camera starts late, or stalls, and another party dials some seconds later. The 1 to 9 frames from just after that had no verdict, and both ends confirmed the ledger.

**Found by** the audit's play `walled`, and by an independent review of the latest fixes.

**Cause.** Such a sender [names the first frame that is owed](ledgers-of-parties-that-never-met.md). It took the latest that the other can have dialled, and rounded its count up. Both are right for an account's end, and wrong for its start.

**Fix.** It takes the earliest, by the other bound on that clock, and rounds down, in an answer by note too. A rejoin's ledger still starts at the latest that it can have got its place, lest it reach into the last stay's.

**Test.** `TestALedgerStartsNoLaterThanItsReceiverDialledThoughItsSenderPaused` fails without the fix.

**Cost.** Such a ledger may start early by the doubt about the clocks, as any other may. No format changes.

**Review.** An independent review ran 8 calls on real processes, four with a late microphone, at two delays. No frame lacked a verdict. The answer by note was only read.
