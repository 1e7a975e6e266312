# A stay that came back after a namesake left its call unreconciled (H10)

**How it showed.** A party whose microphone had started late slept while another device used its name, and came back. All hung up on clean links, but its ledger was `unplaced`, and the call never reconciled. With an even start it took two such visits.

**Found by** an independent review of the latest fixes.

**Cause.** The peer begins new ledgers for a stay that comes back, but remembered having asked that run where they start, and the sender remembered having answered.

**Fix.** New ledgers ask again, and every question is answered.

**Test.** `TestAStayThatComesBackAfterANamesakeAsksAgainWhereItsLedgerStarts` fails without the fix.

**Cost.** None.

**Review.** An independent review ran 11 calls with such visits on real processes. All reconciled, and the ledgers of sound joined up and added up to what had played.
