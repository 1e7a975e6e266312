# A rejoin whose question was never answered was settled from the meeting (Z2b)

**How it showed.** A party crashes and dials again, and finds a path only after 4 s. That lasts a tenth of a second, and then no note passes, or none is quick.
The store settled both directions from the moment that they met: 220 lost frames of each kind were in no ledger, and the accounts said `confirmed`.

**Found by** reading [the page on Z2](verdicts-after-a-rejoin.md), which admitted it with no test and no known issue.

**Cause.** A receiver that [never hears where its ledger starts](ledgers-that-start-late.md) wrote `unplaced` only if it had asked because of a sleep or a leap, and not after a rejoin.

**Fix.** It does so whatever the reason. The ledger keeps its counts, and the store has it as `waiting`.

**Test.** `TestARejoinWhoseQuestionIsNeverAnsweredIsNotSettledFromTheMeeting` has paths that last 0 to 160 ms. Nine of its 18 calls fail without the fix.

**Cost.** Such a call never reconciles, which is listed with W2i. No packet changes.

**Review.** An independent review read it, and ran the play `redials` on real processes, with 40 crashes of parties. No promise was broken. A path that lasts only a moment was not tried.
