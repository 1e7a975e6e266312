# A party that sleeps delays a newcomer, misses verdicts and leaves ledgers unconfirmed (Z1, Z2, Z3)

**How it showed.** In the plays `doors` and `hangups` of `scripts/audit-hosts`, at every run. The documents allow all three, and [the list of promises](../../audit/PROMISES.md) does not.

- Z1 (C10, C17). Two dial a call whose parties have been silent for 7 s. If they need a sleeper's name or slot, they meet after about 5.5 s.
- Z2 (B3). While a party sleeps, another device takes its peer's name. The sleeper wakes, and gives no verdict on what that device captured before they met.
- Z3 (B3, B4). One end sleeps, or has no link, for as long as the other's `Hangup` lasts, or that `Hangup` is hurried. Both live, but their ledgers stay unconfirmed, and the last frames may have no verdict.

**Found by** the outside check, with real processes.

**Cause.** Z1: nobody who is awake can say how long the sleepers have been silent, so the 5 s are counted from when the newcomer asks.
Z2: after a restart, a ledger begins where the two stays meet. Z3: the count can only pass while both ends run.

**Test.** `TestANameThatHasLongBeenSilentIsFreeAtOnce`, `TestASleeperGivesAVerdictOnEachFrameOfANameThatRejoinedMeanwhile` and `TestLedgersSettleThoughOneEndSleepsThroughTheOthersHangUp`.
All run in virtual time, and failed.

Z1 is [mended](newcomer-waits-for-a-sleeper.md), and so is [Z2](verdicts-after-a-rejoin.md).

**Still open.** Z3, which is mended [as far as it can be](hang-up-gives-up-on-a-live-peer.md). No count is wrong: the ledger says that it is unconfirmed, and the store settles it from the two reports.
