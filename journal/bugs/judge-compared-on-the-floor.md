# A test held the outside judge to a verdict that it never gives (T9)

**How it showed.** `TestTheJudgeAgreesToTheDigitOnRaggedCalls` failed on four scenarios, every time, with the long tests.

**Found by** CI. The test skips where the outside judge is not beside the checkout, and it was not beside those in which the change had been tried.

**Cause.** The test was wrong. The judge has no rule for the floor, so the comparison leaves our `floor` out. Judging the floor from 10% loss gave that verdict a second name, `floor-from-10`, which was left in.

**Fix.** Both names are left out. Everything that the judge rules on is compared as before, and `check_test.go` holds the floor itself to spoiled records.

**Test.** That test, with `HARBORLINE_LONG=1`. **Cost.** None.

**Review.** An independent review found it right, and as strict. The judge never gives either name. Without the change four calls differ, by that name alone.
