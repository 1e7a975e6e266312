# A kill just after a removal lost its `party.left` (G2)

**How it showed.** If the coordinators were killed within 100 ms of a removal, and the party had crashed, no `party.left` came for it.

**Found by** reading, while mending [a join that was lost in a crash](join-lost-in-a-crash.md).

**Cause.** A restart tells again of the last joins and leaves in the file of places. But a removed party just vanished from its call's line.
And the removals that a start read back were applied before there was anywhere to tell of them.

**Fix.** A party that is put out is first kept as having left. A restart tells again from every line of the last 10 s, and not only from each call's newest. Webhooks are opened before the removals are read.

**Test.** `TestARemovedPartysLeaveOutlastsAKill` fails without the fix.

**Cost.** One more line for each party that is put out.

**Still open.** With K10b: no `party.left` comes for a party that crashed, if every coordinator that heard it has forgotten its call by then.
One does so at a restart 12 hours after the call's last line, or after 50,000 newer lines (`TestACrashedPartysLeaveIsToldThoughTheDeskWasDownWhenItWasDue`, marked).
To tell of all such parties at a start was not built: a coordinator that had been down for a day would say that those in a standing room had left.

**Tried.** An independent review killed a party, removed it, and killed every coordinator as the answer came, four times on real processes: its `party.left` came each time, and none for the party that stayed.
