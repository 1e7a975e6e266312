# A thief stayed in its call when the stolen key was taken out, and an honest party was not renewed (U6, P6)

**How it showed.** In the play `keys`, two parties joined with tokens of a stolen backend key, which was then taken out of `backends.pem`. They went on hearing and being heard to the end,
though the table of stolen keys says that this ends the theft (X3). And after an ordinary rotation, honest parties' tickets were no longer renewed, so a day later their calls could not fail over (P6).

**Cause.** One act stood for two wishes. To take a key out meant both "it is stolen" and "it is no longer used", so it could do neither properly.

**Fix.** They are two acts. A key that is added to `retired.pem` opens nothing new, while its parties stay, are renewed and file their reports. A key that is taken out of `backends.pem` is revoked:
Welcomes list it, and each party drops the peers whose badges name it, and ends if its own does. The plain act is the safe one, so the promise stands as it was written.
One coordinator's file must not end calls, so a revocation takes one that has seen the key go, which it keeps on its disk, and a majority that lack it. A key that only one has been given yet has not gone.

**Test.** `TestAThiefInACallHearsNothingOnceItsKeyIsTakenOut` was marked, and passes unchanged. New: `TestOnlyTheStolenKeysPartiesArePutOut` (a thief that heeds nobody, a key changed while all are stopped, and one that stays down),
`TestARetiredKeyOpensNothingNew`, `TestARetiredKeysPartiesCanBeRemovedAndMeetNobodyNew` and `TestOneCoordinatorsKeysPutNobodyOutAndKeepNobodyIn`.
Two tests now retire the key where they took it out: `TestACallOutlastsTheRotationOfTheBackendsKey`, which also requires the report to be stored, and P6's marked one, now `TestAPartyIsStillRenewedOnceItsBackendsKeyIsRetired`.
As they were, they asked for the opposite of U6's test, of the same tokens and the same change.
Rerun, the play `keys` (seed 13655) had no frame of a thief's after 3 s. The thieves' SDKs now hang up, and their reports are refused, which the checker took for lost reports. It now requires that they are refused, and does not ask their calls to reconcile.

**Cost.** Honest parties with the stolen key's tokens are put out too, as `removed`, and must dial again with new ones. Their reports wait, as before. To take a key out by mistake, at most coordinators, now ends its calls.
A revocation needs a majority of the coordinators in touch. A Welcome lists a revoked key for 31 days, in about 25 bytes. Each coordinator keeps a small file, `backends.json`.

**What failed.** Parties were first made to drop any peer whose key was not listed. An ordinary rotation then put honest parties out in mid-call, and that was undone.

**Still open.** If the key is changed while every coordinator is stopped, and all their disks are replaced too, none has seen it go. Its calls must then be ended by name, or the key put back and taken out again.
Relays are not told, so the thief's tickets last as those of any former party do.
