# Direct calls outlived "Replace all the keys" (PR1)

**Found by** an independent test of the operator's procedures.

**Cause.** A party trusts only the old CA, so once the coordinators have restarted nothing can tell it that it is out. The manual's steps restarted them first.

**First fix.** The steps take the backends' old keys out while the coordinators still run. That missed any call that was out of reach in that minute.

**Fix.** A Hello now asks for its own CA's certificate, as a waiting report does, so coordinators that have inherited it can answer. They can no longer check the party's token or place.
They refuse it as `removed` if the roster lacks every key that it names. A page speaks under a public certificate and may have been given another cluster's address, so its keys must be listed as revoked.
A party whose key was taken out is also `untold` until it files, or for an hour.

**Test.** `TestReportsAreFiledAfterAllOfAClustersKeysAreReplaced`, `TestOnlyAPartyOfThisClustersFormerKeysIsToldThatItIsOut` and `TestAPartyWhoseKeyWasTakenOutIsUntoldUntilItFiles`.

**Cost.** An SDK of `d32179ec` does not ask for that certificate, so it still needs the first step. `untold` lists such parties only from the first sweep at which every coordinator has this release.
