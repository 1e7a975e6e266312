# A quick redial puts a few frames in two accounts (E20, open)

**How it showed.** In virtual time, a device hung up and dialled again 40 to 100 ms later. One to three frames were in the accounts of both its stays. It does so before `bdf417fe` too, which moved some ledgers' starts earlier.
Each stay gives a frame one verdict, and each account is true to its stay, which is all that the audit asks. But whoever adds up a party's accounts counts those frames twice, and [a rejoin's ledger](verdicts-after-a-rejoin.md) is meant never to reach into an earlier one.

**Found** in development, in a trial while mending L1.

**Cause.** A stay that has hung up goes on playing for up to 400 ms, and its ledger has what it played. The next stay's starts where that got its place, or after the earlier ledger if that is confirmed. Here the earlier stay is replaced before its verdicts reach the sender, so only the store learns where they end.

**What failed.** Starting after all that the sender had captured for the earlier stay. In the first case the overlap of 3 frames became a gap of 18, which had no verdict though both were in the call. That is worse.
The store cannot cut either account without contradicting a ledger. Not tried: having a device hand its next stay the end of its last verdicts.

**Test.** `TestARedialJustAfterAHangUpPutsNoFrameInTwoAccounts`, marked.

**Later.** What was still open here was mended, or became a stated limit, with [the one settling function](../settling.md).
