# A party that dialled just before another hung up got no account with it (L2)

**How it showed.** One party dialled 254 ms before another hung up, and met it just after that one's report was written. Neither wrote a ledger of their time together, in which nothing played, and the call was `reconciled`.

**Found by** the audit's play `walled`, on a busy machine.

**Cause.** A report was written 400 ms after the hang-up, unless a newcomer was known of by then. One that is met later [gets no ledger](confirmed-but-never-filed.md).

**Fix, in part.** A party says Hello as it hangs up, and its report waits for a coordinator's answer, which names any newcomer, or for 1.5 s.

**Test.** `TestAPartyThatDialsJustBeforeAnotherHangsUpHasAnAccountWithIt` fails without the fix.

**Cost.** One more Hello to each coordinator from each party, and up to 1.1 s more for a hang-up if none answers soon. The load on the coordinators was not measured.

**Still open.** A party that hears of the newcomer from nobody in that time: `TestAPartyThatDialsJustBeforeAnotherHangsUpUnheardHasAnAccountWithIt` is marked. A longer wait only moves that, since a report must be written with no coordinator too, and never changes.
The store could refuse to reconcile such a call, but only a clock that both trust could tell it from one whose newcomer came just after the hang-up, and those waited for ever [before](confirmed-but-never-filed.md).

**Review.** An independent review ran 78 calls on real processes whose parties dialled and hung up within moments of each other. All reconciled; whether each newcomer had an account was left to the audit's checker, which found nothing.

**Later.** What was still open here was mended, or became a stated limit, with [the one settling function](../settling.md).
