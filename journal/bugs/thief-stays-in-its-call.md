# A thief stayed in its call when the stolen key was taken out, and an honest party was not renewed (U6, P6)

**How it showed.** In the play `keys`, two parties joined with tokens of a stolen backend key, which was then taken out of `backends.pem`. They went on hearing and being heard to the end,
though the table of stolen keys says that this ends the theft (X3). And after an ordinary rotation, honest parties' tickets were no longer renewed, so a day later their calls could not fail over (P6).

**Found by** the outside check, with real processes.

**Cause.** One act stood for two wishes. To take a key out meant both "it is stolen" and "it is no longer used", so it could do neither properly.

**Fix.** They are two acts. A key that is added to `retired.pem` opens nothing new, while its parties stay, are renewed and file their reports. A key that is taken out of `backends.pem` is revoked:
Welcomes list it, and each party drops the peers whose badges name it, and ends if its own does. The plain act is the safe one, so the promise stands as it was written.
One coordinator's file must not end calls, so a revocation takes one that has seen the key go, which it keeps on its disk, and a majority that lack it. A key that only one has been given yet has not gone.

**Test.** `TestAThiefInACallHearsNothingOnceItsKeyIsTakenOut` was marked, and passes unchanged. New: `TestOnlyTheStolenKeysPartiesArePutOut` (a thief that heeds nobody, a key changed while all are stopped, and one that stays down),
`TestARetiredKeyOpensNothingNew`, `TestARetiredKeysPartiesCanBeRemovedAndMeetNobodyNew` and `TestOneCoordinatorsKeysPutNobodyOutAndKeepNobodyIn`.
Two tests now retire the key where they took it out: `TestACallOutlastsTheRotationOfTheBackendsKey`, which also requires the report to be stored, and P6's marked one, now `TestAPartyIsStillRenewedOnceItsBackendsKeyIsRetired`.
As they were, they asked for the opposite of U6's test, of the same tokens and the same change.
Rerun, the play `keys` (seed 13655) had no frame of a thief's after 3 s. The thieves' SDKs now hang up, and their reports are refused, which the checker took for lost reports. It now requires that they are refused, and does not ask their calls to reconcile.
An independent review read that change, and found it as strict. Only a thief's own report is excused, only if it is refused as forged, and only a thief that hung up after the key went may lack a stored one. Those calls were not asked to reconcile before, either: their thieves filed nothing.

**Cost.** Honest parties with the stolen key's tokens are put out too, as `removed`, and must dial again with new ones. Their reports wait, as before. To take a key out by mistake, at most coordinators, now ends its calls.
A revocation needs a majority of the coordinators in touch. A Welcome lists a revoked key for 31 days, in about 25 bytes. Each coordinator keeps a small file, `backends.json`.

**What failed.** Parties were first made to drop any peer whose key was not listed. An ordinary rotation then put honest parties out in mid-call, and that was undone.

**Review.** An independent review found three holes. Each is mended, with a test that fails without the mend.

- A `backends.pem` that was empty for a second, as during a slow copy, ended every call, with one coordinator or with a folder that most share. A file with no key now counts only after 10 s, so to empty it on purpose takes that much longer (`TestAFileThatIsEmptyForAMomentRevokesNothing`).
- If the key was changed while all were stopped, and their disks replaced, none had seen it go, and the thief stayed. A watch now names the keys that its party has met, in about 25 bytes, and is told of those that every coordinator lacks
  (`TestAThiefIsPutOutThoughNoCoordinatorHasSeenItsKeyGo`, and `TestAKeyThatAPartyHasMetIsRevokedOnlyIfEveryCoordinatorLacksIt`).
- A thief could use up the backends' million removals in five hours, and the new key could then remove nobody for 31 days. They are now counted from the last revocation, so each one allows 400 MB more (`TestAThiefsRemovalsDoNotCountOnceItsKeyIsRevoked`).

A minority's files revoke nothing, with three or five. `TestAKeyIsRevokedOnceMostCoordinatorsHaveLostIt` now has both sizes, and replaces the key where it emptied the file. The two tests that retire a key are as strict as they were.
The checker had stopped comparing a thief's ledgers, and does so again.

A second review read `forgotten`, and ran nothing. No documented rotation, restore or resize puts an honest party out, since a retired key stays in `backends.pem` and any one coordinator that has a key keeps it alive.
But to start every coordinator with a `backends.pem` from before a key was added now ends that key's calls, as taking it out would. The changed tests are as strict, by reading.
A third kept twelve watches going, some with a false key, while three coordinators restarted ten times, about half of those with an empty store. Only one had the honest key. In 654 answers it was never revoked, and only the liars were told of the false one.

A third review tried `forgotten`, the empty file and the count of removals by reading, and found no way to put an honest party out: a party is told only of keys that it names itself, from badges that it has checked.

**Fix, with no room to watch (U6b).** Every Hello now names the keys that its party has met, so a party with no watch is told by its next check-in, within five minutes. `TestAKeyThatAPartyHasMetIsRevokedOnlyIfEveryCoordinatorLacksIt` has that case added.
A coordinator that has never had one of those keys takes a second longer to answer that party.
An independent review took the answer out of ordinary Welcomes, and then out of bare ones. The case failed each time. No test covers the drivers' part, which is to name the keys.

**Still open.** A key that none has seen go is revoked only while every coordinator is up (U6b, `TestAKeyThatNoneSawGoIsRevokedThoughACoordinatorIsDown`).
That cannot be mended: to the others, it is the same as a new key that only the missing one was given, whose honest parties must stay.
Relays are not told, so the thief's tickets last as those of any former party do.
