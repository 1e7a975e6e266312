# After days without coordinators, every relay needed a new identity (K48)

**Known** from the manual.

**Cause.** An identity lasts a day, and only a coordinator can renew it.

**Fix.** Each coordinator notes the hours in which it runs, in `hours.json`. A relay whose identity has expired signs its next key with the old one. It is renewed if most coordinators ran before the expiry, and have not run for a day since the issue. Revocation still holds.

**What stays.** A relay that was itself away for a day cannot be told from a thief with its discarded disk, which the day is there to stop. Empty disks excuse nothing.

**Cost.** If most disks are put back from snapshots, an identity from that time can be renewed for a day, unless it is revoked.

**Tests.** `TestARelayReturnsWithItsClusterAfterDays`, `TestOnlyTheHoursThatACoordinatorRanCountAgainstAnIdentity` and `TestAPleaNeedsTheOldKeyOfThisClustersUnrevokedRelay`.

**Review (HE4, HE5).** An independent test found that an expired relay, which used to exit and be restarted, now stayed up and never read the identity from `keys relay`. It now looks in its folder before each try: `TestARelayWhoseIdentityHasExpiredTakesANewOneFromItsFolder`.
It also found that a relay waits while one coordinator ran throughout, a second is back and the third is still down. We first left that, since nobody can know that the third did not run too. But the first knows: it now notes an hour only while most of the cluster answers it. `TestAnHourInWhichMostCoordinatorsWereDownDoesNotCount` fails without that.
