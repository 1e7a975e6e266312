# A relay wrote over its new identity

OP10. Found by an independent test of the operator's tools.

**How it showed.** After replacing the keys by the manual, every relay restarted with its old identity.

**The cause.** A running relay saved each minute's renewal without looking at the file.

**The fix.** It saves only over the bytes that it last loaded or saved, and otherwise logs that it needs a restart.

**What is left.** A file that is copied in between that look and the rename, which is under a millisecond in each minute, is still lost.

**Test.** `TestARenewalIsNotSavedOverANewIdentity`.
