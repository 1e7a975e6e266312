# An old token could join, and not file

K10. Known, and shown on real processes by a review of the known issues.

**How it showed.** With `--retention 24h`, a token two days old joined, and its report got 422 for good.

**The cause.** A report was dated by its token, so that one which had expired could not be stored again.

**The fix.** A stay that the cluster still knows goes by the start of its call.

**What it cost.** Refusing an old token now takes a look at the store, which counts against that token.

**Test.** `TestATokenThatIsOlderThanTheRetentionFilesForTheStayThatItHad`.
