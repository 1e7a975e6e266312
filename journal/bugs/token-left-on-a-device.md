# A token that still joined was left on the device (K62)

**Found** by a review of [the outbox](refused-reports.md).

**Cause.** The call page kept its token in the tab's storage, or in the address bar, for a reload, and went on doing so after the call.

**Fix.** Once the call is over it is only in memory, until Join again.

**Still open.** A native party that never had a place has no stub, so its letter holds the token. A stub with every Welcome was tried, and dropped: a party that is turned away files nothing, and one that is offline gets no Welcome.
It could keep a proof that it knows the token's signature, but that is new cryptography for each of two algorithms, and was not tried.

A call page's link stays in the browser's history. In Chromium the token is in the file `History` after `replaceState` has taken it from the address. The browser writes that before any script runs, and gives a page no way to delete it.
A tab that is closed during a call looks like a reload, and keeps a second copy. A token that joined only once would mend both, but would end every reload and every move to another device. A backend can void it, by removing the party or ending the call.

**Cost.** A reload after the call needs the link again. The page at first said that the link was not complete (CM6, from an independent test). It now notes in its entry of the history that the call is over, and says so.

**Tests.** "a tab keeps no token after the call" and "the browser's history keeps no token", which is expected to fail, in `unawares.test.mjs`, and `TestAPartyThatNeverHadAPlaceLeavesNoTokenInItsOutbox`, which is expected to fail.
