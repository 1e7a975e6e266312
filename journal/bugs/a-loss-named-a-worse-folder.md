# A loss named a worse folder, and `accept-loss` took one (OF3, OF4)

**Found by** an independent test of the operator's procedures.

**How it showed.** One disk was empty and one was old. The third had every report, but had lost the write-ahead file of its state. `status` said that the old one had the most, and it kept 20 reports of 100 (OF3).
If the third had lost that of its log, it was named, but `accept-loss` did not refuse the old one (OF4).

**The cause.** A state that was behind the log's mark was taken not to lead up to that log. But the log keeps 4,096 entries behind its mark, and `accept-loss` applies them. And the refusal compared only the logs.

**The fix.** A node says whether its log has all that follows its state. The naming goes by that, and the refusal compares how far each would get. The gate does not use it, so such a disk is still a bad one. A node of `d32179ec` does not say, and is judged as before.

**Test.** `TestALossNamesTheFolderThatKeepsTheMostAndRefusesTheRest`.
