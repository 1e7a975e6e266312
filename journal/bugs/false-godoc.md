# Sentences of the SDK's documentation were false (E10)

**How it showed.** `Accepted` returned nil for a party that had been put out. A second `Hangup`, given 1 s, took 18.7 s.

**Found by** the independent review of `a965b38`.

**Cause.** `Accepted` looked only at whether the party was ever let in. A second `Hangup` waited for the first, whatever its own context said.

**Fix.** `Accepted` gives the reason, and any `Hangup`'s context ends the one under way. The phones' `Hangup` now keeps a report that could be neither saved nor sent, which was its only copy.
The rest was read against the code, sentence by sentence. Those on `Send`, `Events` and binders were made true by other fixes. These were corrected: a `Confirmed` ledger is not sure to be filed by the other end,
a sender that vanishes leaves its last frames unknown, `Read` ends with the reason for a party that is put out, `AskForKey` needs a party in the roster, and `Join` and `Hangup` also wait for the outbox's disk.

**Test.** `TestAcceptedGivesTheReasonOnceAPartyIsPutOut` and `TestEachHangupReturnsWhenItsOwnContextEnds` are the first cases. `TestEveryCallThatTakesAContextReturnsWhenItEnds` guards the others, against a coordinator that never speaks. `TestAPhoneKeepsAReportThatCouldBeNeitherSavedNorSent` is for the phones' change.

**Cost.** None.

**Review.** With the first fix, a `Hangup` whose deadline passed sometimes said that it was cancelled. The last test showed that, and it is mended.
