# One flipped bit in a manifest made a coordinator deny acknowledged reports (G10)

**How it showed.** With one bit flipped near the end of Pebble's `MANIFEST`, a coordinator came back ready, and gave 404 for 50 of 60 acknowledged reports. It stored one of them again, so its positions parted from the others'.
As leader it acknowledged rival content, its backup would not restore, and with a removal among what was lost it hung.

**Found by** an independent review of the coordinators.

**Cause.** Pebble takes a damaged record there for a torn write. It forgets that flush's tables, and replays the newer log over the hole. That log has the archive's state, so all looked whole.

**Fix.** Every batch of both databases sets its number, and adds one to a sum that Pebble merges (`reports/counted`). If the two differ at a start, the disk is corrupt: the node leaves the store and says so.
A disk that has lost only its newest writes is an old one, which the gate already shows up.

**Test.** `TestANodeThatHasLostSomeOfItsOlderWritesStops` fails without the fix. `TestATornWriteDoesNotMakeASoundDiskCountAsBad` guards the other side.
The archive's tests leave the two new keys out when they compare copies. In the review's case the node now answers 503, and says that it has only 20 of its 84 writes.

**Cost.** One read and two small keys for each batch. That was not measured.

**Tried.** An independent review flipped the bit again on real processes, and the node stayed shut and said why. In 130 kills, restarts and wipes under load no sound disk was called corrupt, and none of 21,093 acknowledged reports was lost. The changed test leaves out only the two new keys.
