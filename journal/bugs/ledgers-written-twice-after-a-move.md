# A party that changed slots as it hung up wrote its ledgers twice, or two confirmed ledgers differed (L3)

**How it showed.** Three parties dialled together, were given clashing slots, and hung up at once. Two settled, one moved, and they met and settled again. The call never reconciled.
In virtual time that befell 9 calls of 300, and in three of them one end confirmed 14 frames and the other none.

**Found by** the outside check's play `hangups`, and by an independent review in the same play.

**Cause.** A stay that turned up in another slot got its account back only if that was still open, and only if both runs had keys, which one known by its note has not.
Otherwise a second account began. The other end could take its tally as the verdict on the first.

**Fix.** A hang-up leaves one account with each stay. One that is closed is kept when its slot is emptied, and only repeats its last tally. A run without keys is known by its id, whose high half names its stay.
A party that hangs up also waits for one that it has heard since, and that lost its slot before they settled.

**Test.** `TestPartiesThatHangUpAsTheyDialTogetherWriteEachLedgerOnce` fails without the fix. With it 5,000 such calls of three all reconciled, 2,000 of them with the hang-ups spread over a few seconds.

**Cost.** If the party that lost its slot never turns up, the hang-up takes 18 s.

**What was left.** Of 1,000 calls of four, one had an account `waiting`, for [another reason](newcomer-never-hears-unfiled.md) (N23).

**Review.** An independent review ran 78 calls on real processes that hung up as they dialled, many with one coordinator each at first, and all 636 accounts agreed. Of 574 simulated endings with outages, sleeps and crashes, three had an account `waiting` or `disputed` though both its ends lived. Like cases came before this fix too. They are [L4](disputed-after-one-kind-played.md), N23 and [L5](namesake-cuts-settling-short.md).
