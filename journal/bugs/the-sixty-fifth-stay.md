# A token's 65th waiting stay never closed

CR10. Found by an independent test of the coordinators' core.

**How it showed.** One token joined 65 times before it filed. Every report was stored, and the call never reconciled.

**The cause.** The store told apart 64 open stays of a token, and a token may join 100 times at once.

**The fix.** It tells apart 128. This changes `Apply`, in a way that copies were always allowed to differ: stays keep their numbers, and a coordinator of `d32179ec` only answers as it did.

**What is left.** Past 128, such a call is still never reconciled, which `TestEveryStayClosesHoweverManyHaveWaited` shows. A count or a digest of the rest would not do, since a stay may be opened twice, and a report may come for one that never was.
Only their ids can say that each has filed, and keeping all of those would let one token fill the disks.

**What was tried.** We took the cap away, and had one token join as often as it may, which is once in 10 s.

| Stays that wait | Made in | Apply of one more | Reading the call's open stays |
|---|---|---|---|
| 128 | 5 minutes | 0.09 ms | 0.07 ms |
| 1,024 | 3 hours | 1.2 ms | 0.5 ms |
| 8,640 | A day | 11.6 ms | 1.7 ms |

Every call's reports wait behind Apply. A token can last 30 days, which would make that about 350 ms, and 260,000 ids in each answer about its call.
Without the count, which only the cap needs, Apply would be quick, but the answers and the disks would have no bound. A higher cap only moves the bug, so it stays at 128.

**Test.** `TestAllTheStaysThatATokenMayBeginAtOnceCanClose`.
