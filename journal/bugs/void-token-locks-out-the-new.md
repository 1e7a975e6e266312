# A void token locked out its name's new one (D4)

**How it showed.** Sixteen requests with no body, under an expired and removed token, gave the new token 429 at every coordinator.

**Found by** the independent review of `a965b38`.

**Cause.** All of a party's tokens shared their limits.

**Fix.** Limits are counted by `iat` too.

**Test.** `TestAVoidTokenCannotLockOutTheNewOneOfItsName`, with real processes, which fails without the fix.

**Cost.** A party with many tokens has each one's share.

**Review.** By reading: a removal voids whole seconds, so a void token never has a good one's `iat`. An unsigned token is not charged to the name that it claims. Nothing was found.
A second review kept 40 waiting Hellos and watches going at each coordinator with a removed party's place, half under its void token and half under an unsigned copy of the new one. The new token was admitted 60 times of 60.
