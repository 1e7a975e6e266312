# Claims matched in any case (D13)

**How it showed.** `Call` and `SUB` overrode `call` and `sub`, though other claims are said to be ignored.

**Found by** the independent review of `a965b38`.

**Cause.** `encoding/json` matches names without regard to case.

**Fix.** Claims whose names are not all small letters and underscores are dropped before the rest are read.

**Test.** `TestAClaimInOtherCaseIsAnotherClaim`, which failed before.

**Cost.** A token is decoded twice. Reading one now takes 17 µs in all, without its signature.

**Review.** By reading: the filter also drops names with the two letters outside ASCII that `encoding/json` folds to `k` and `s`. Nothing was found.
