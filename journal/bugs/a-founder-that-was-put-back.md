# A founder that was put back numbered reports otherwise (OT2)

**Found by** an independent test of the operator's procedures.

**How it showed.** The coordinator of a restore was rolled back to between the restore and its first start. It was ready, gave 404 for 7 of 32 reports, and listed 7 twice.

**The cause.** It took in the bucket's files again, before it asked any peer. The bucket had changed, so the positions differed under the same cluster's id, and the refill built on them.

**The fix.** A disk that is known to be old, and is from before its history's first election, is emptied at the gate, once another has a whole copy. Nobody refills from such a node until it has passed its gate.
A new id after each adoption would have been safe too, but would have needed an operator for one rolled-back disk.

**What it cost.** That node copies everything. The others of a restore may begin to copy a second later.

**Test.** `TestAFounderThatIsPutBackToBeforeItsFirstStartNumbersReportsAsTheOthersDo`.
