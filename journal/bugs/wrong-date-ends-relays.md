# One coordinator's wrong date ended every relay's identity (N1, N1b)

**How it showed.** A coordinator over a day behind issued expired certificates. Relays saved them, and could then neither renew nor restart.

**Found by** the independent review of `a965b38` (N1), and later reviews and checks.

**Cause.** A relay took any renewal.

**Fix.** It refuses one that ends within half a day and before the one that it has, and asks the next coordinator. A coordinator also dates certificates by the middle one's clock.

**Test.** `TestOneCoordinatorWhoseDateIsBehindCostsNoRelayItsIdentity`, which fails without the fix. With the fix, the play `nodedates`, whose nodes' dates are wrong by up to 45 days, broke no promise.

**Cost.** None.

**Review.** By reading: a coordinator under half a day behind leaves at least that long, which the next renewal makes up. One over a day ahead refuses the relay, which asks the next. A relay whose own date is wrong still takes a later certificate. Nothing was found.
A second review tried renewals dated at every hour from 45 days behind to 23 hours ahead, at relays whose own dates were up to 20 hours wrong. The relay kept a good identity unless its own date was 12 hours or more behind too.

**Fix, for that (N1b).** Such a relay took an expired certificate from a lone coordinator that was over a day behind, since it judged by its own date. Now a renewal says whether most coordinators
have the date that it was made by, and only then may it end sooner than the identity that it replaces. So a relay that was enrolled with a date ahead is still put right. It costs one field, and
such a relay's renewals wait for a majority. `TestARelayWhoseOwnDateIsBehindTakesNoExpiredCertificate` was marked, and passes. `TestOnlyAMajorityShortensARelaysIdentity` has real coordinators.
A cluster of one coordinator is its own majority, so there the relay's date is still the only check.
An independent review read this, and found no way for a minority to shorten an identity.
