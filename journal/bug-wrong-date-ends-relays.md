# One coordinator's wrong date ended every relay's identity (N1)

**How it showed.** A coordinator over a day behind issued expired certificates. Relays saved them, and could then neither renew nor restart.

**Cause.** A relay took any renewal.

**Fix.** It refuses one that ends within half a day and before the one that it has, and asks the next coordinator. A coordinator also dates certificates by the middle one's clock.

**Test.** `TestOneCoordinatorWhoseDateIsBehindCostsNoRelayItsIdentity`, which fails without the fix. With the fix, the play `nodedates`, whose nodes' dates are wrong by up to 45 days, broke no promise.

**Cost.** None.

**Review.** By reading: a coordinator under half a day behind leaves at least that long, which the next renewal makes up. One over a day ahead refuses the relay, which asks the next. A relay whose own date is wrong still takes a later certificate. Nothing was found.
A second review tried renewals dated at every hour from 45 days behind to 23 hours ahead, at relays whose own dates were up to 20 hours wrong. The relay kept a good identity unless its own date was 12 hours or more behind too.

**Still open.** N1b: such a relay can take an expired certificate, from a coordinator that is over a day behind and that no other has put right. It must then be enrolled again.
`TestARelayWhoseOwnDateIsBehindTakesNoExpiredCertificate` is marked. No fix was tried: to refuse every certificate that ends much sooner would strand a relay that was enrolled with a date ahead.
