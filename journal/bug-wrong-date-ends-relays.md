# One coordinator's wrong date ended every relay's identity (N1)

**How it showed.** A coordinator over a day behind issued expired certificates. Relays saved them, and could then neither renew nor restart.

**Cause.** A relay took any renewal.

**Fix.** It refuses one that ends within half a day and before the one that it has, and asks the next coordinator. A coordinator also dates certificates by the middle one's clock.

**Test.** `TestOneCoordinatorWhoseDateIsBehindCostsNoRelayItsIdentity`, which fails without the fix. With the fix, the play `nodedates`, whose nodes' dates are wrong by up to 45 days, broke no promise.

**Cost.** None.

**Review.** By reading: a coordinator under half a day behind leaves at least that long, which the next renewal makes up. One over a day ahead refuses the relay, which asks the next. A relay whose own date is wrong still takes a later certificate. Nothing was found.
