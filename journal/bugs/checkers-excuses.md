# The checkers let real breaches pass (A10)

**How it showed.** The audit passed a real record that had been spoiled in three ways: no picture for the first 12 s, a frame both played and lost
when an end had died, and one stay's report under a second id. Spoiling a record for every check of all three checkers then found more:

| Checker | It passed |
|---|---|
| `audit/verdict` | A message that nobody wrote; a read refused with 503 and no retry hint; a browser's frame with two verdicts; a process that gave no count of goroutines |
| `internal/proving/check` | With an end dead: a frame with two verdicts, a frame passed over, and a frame that was never captured, however long before the death |
| `audit/hosts/check.py` | A confirmed count of 0 played, whatever had played; a confirmed ledger that did not add up; frames confirmed as lost after their receiver had gone; a call that one coordinator, or all, could not read; a report left in an outbox; a record with no frames. It did not look at states or the roster. |

**Found by** the independent review of `a965b38`.

**Cause.** Checks returned early where they could not judge everything, and so judged nothing. 23 of the audit's checks had never been seen to fail.

**Fix.** Each is now checked. A dead sender excuses only its last frames, which it may not have written down. A dead receiver excuses a hole only in its last second, or across a restart.

**Test.** `TestTheAuditExcusesNoneOfThese`, `TestEachCheckCanFail`, `TestAnEndThatDiedExcusesNothingThatCameBefore` and `TestEachCheckCatchesItsSpoiledRecord`. The last three failed before
these mends, on the cases in the table, but for the browser's, which has no test of its own. The last also fails if a check of `check.py` has no spoiler.

**Cost.** None to the product. The simulated tests of `promises`, `faults` and `sweep` gained no failure.

**Review.** The first three mends were read by somebody who had not written them. Two are sound. The third looked for only one id, so `call/party.3` passed if there was no `.2`; reports are now counted.
The existing tests that other fixes had changed were reviewed too:

- Those in `clock_test.go`, `table_test.go`, `sealed_test.go`, `control_test.go` and the endpoint's `world_test.go` only follow an API or 32 bits. `TestTheLastVisitsPlacesPutNobodyOut` is stricter.
- `TestNothingThatOtherTokensDoDisturbsTwoWhoTalk` rightly lets a new name in at a free slot, but looked at only one of the pair's two slots. It now looks at both.
- `TestParties` guards less, though its text was not changed: a sound report that is refused keeps its token on the device's disk, as one that waits always did. Without the token the report is lost.
- `TestANodeIsNotReadyWhileItsReportsGetNowhere` skipped whenever its report was stored. It now fails then, unless that node has just been elected, and in that case tries the next.
- The stamp tests start a call again only after the relay has counted a drop for overload, at most ten times, and a wrong stamp is always fatal. They were left.
- The runners tell a party its long link's least delay. The format of scenarios asks for just that, so it was left.

A second independent review read the changes to the checkers themselves. `check/frames.go` and the two tightened tests only add ways to fail. Of the places where `check.py` had been made to ask less:

- A removed party's flow rightly ends at the first DELETE, which may be in force long before it is answered. A 202 rightly counts as a removal: the 2 s run from it, and a breach after it is still a breach.
  But a removal that was never acknowledged escaped C11 altogether. That now fails.
- Messages are rightly owed only to a stay that the sender has met. But a sender that was never told of the stay owed it nothing. Now playing one of its frames counts as having met it.
- A confirmed account with nothing captured could claim any number played. Now only 0.
- The 401 of a coordinator with a wrong date is allowed by the promise. A webhook that is refused at such a time must still come again, well signed. Of a run of undisplayed references, the last picture is still judged.

Each of the three mends has a spoiled record. Four real records were read again, with the same breaches as before.
A further review read the three mends, which only add ways to fail, and ran the spoiled records.

**Still open.** `rough` gives each TCP connection a link of its own, with its own delay. One link for the device has less room but no reordering, so neither is the stricter: `-one-link` runs the other.
