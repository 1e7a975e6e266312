# A token that still joined was left on the device (K62)

**Found** by a review of [the outbox](refused-reports.md).

**Cause.** The call page kept its token in the tab's storage, or in the address bar, for a reload, and went on doing so after the call.

**Fix.** Once the call is over it is only in memory, until Join again.

**Still open.** A native party that never had a place has no stub, so its letter holds the token. A stub with every Welcome was tried, and dropped: a party that is turned away files nothing, and one that is offline gets no Welcome.
It could keep a proof that it knows the token's signature, but that is new cryptography for each of two algorithms, and was not tried.
A page cannot take its link out of the browser's history, nor its token from a tab that is closed during a call, which looks like a reload.

**Cost.** A reload after the call needs the link again.

**Tests.** "a tab keeps no token after the call" in `unawares.test.mjs`, and `TestAPartyThatNeverHadAPlaceLeavesNoTokenInItsOutbox`, which is expected to fail.
