# A token's 65th waiting stay never closed

CR10. Found by an independent test of the coordinators' core.

**How it showed.** One token joined 65 times before it filed. Every report was stored, and the call never reconciled.

**The cause.** The store told apart 64 open stays of a token, and a token may join 100 times at once.

**The fix.** It tells apart 128. This changes `Apply`, in a way that copies were always allowed to differ: stays keep their numbers, and a coordinator of `d32179ec` only answers as it did.

**What is left.** Past 128, such a call is still never reconciled, which `TestEveryStayClosesHoweverManyHaveWaited` shows. A count or a digest of the rest would not do, since a stay may be opened twice, and a report may come for one that never was.
Only their ids can say that each has filed, and keeping all of those would let one token fill the disks.

**Test.** `TestAllTheStaysThatATokenMayBeginAtOnceCanClose`.
