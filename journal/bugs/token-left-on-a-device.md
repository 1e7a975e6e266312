# A token that still joined was left on the device (K62)

**Found** by a review of [the outbox](refused-reports.md).

**Cause.** The call page kept its token in the tab's storage, or in the address bar, for a reload, and went on doing so after the call.

**Fix.** Once the call is over it is only in memory, until Join again.

**Still open.** A native party that never had a place has no stub, so its letter holds the token. A stub with every Welcome was tried, and dropped: a party that is turned away files nothing, and one that is offline gets no Welcome.
It could keep a proof that it knows the token's signature. We built that for ES256, as a Schnorr proof of `s` to the base `R`: 200 of 200 true proofs were taken, and none of 200 made with a wrong `s`. It was not kept.
A party that is offline cannot know that its cluster takes such proofs, and `d32179ec` would refuse its report with the token already gone. It is also cryptography of our own, on deprecated curve arithmetic, and EdDSA needs a second kind.

A call page's link stays in the browser's history. In Chromium the token is in the file `History` after `replaceState` has taken it from the address. The browser writes that before any script runs, and gives a page no way to delete it.
A tab that is closed during a call looks like a reload, and keeps a second copy. A token that joined only once would mend both, but would end every reload and every move to another device. A backend can void it, by removing the party or ending the call.

**Cost.** A reload after the call needs the link again. The page at first said that the link was not complete (CM6, from an independent test). It now notes in its entry of the history that the call is over, and says so.

**Tests.** "a tab keeps no token after the call" and "the browser's history keeps no token", which is expected to fail, in `unawares.test.mjs`, and `TestAPartyThatNeverHadAPlaceLeavesNoTokenInItsOutbox`, which is expected to fail.
