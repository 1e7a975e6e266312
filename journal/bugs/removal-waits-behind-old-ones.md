# A removal waited behind a room's earlier ones (V3, V3b)

**How it showed.** In a room with 500 earlier removals, a removed party went on hearing one on a link of 400 kbit/s for 5 s after the 204, and with 1,000 for 9 s. The whole list also came every 20 s, and cost a quarter of the pictures.

**Found by** an independent review of the core, with real processes.

**Cause.** Every Welcome and every answer to a watch had all of the call's removals, from each coordinator.

**Fix.** A Welcome has a sum that stands for them all, and Hellos return the last few sums. A desk sends only what it has taken since one of those, and nothing that a later removal covers (`desk/lacking.go`).
It keeps nothing for this, and desks that agree have the same sum.

**Test.** `TestARemovalDoesNotWaitBehindARoomsEarlierOnes` and `TestARemovalThatWasAskedForAgainAndAgainIsToldOnce`. The first case now takes 0.2 s, with 500 or 1,000.

**Cost.** `removals` in a Hello is a list, and a Welcome has `removals_sum`. A call with no removal sends what it did.

**Still open (V3b).** A party's first Welcomes have the whole list, at 85 bytes for each name, so a call on a thin link starts seconds late. The list also comes again when an old removal expires, and a new one may then wait behind it.
A party must know of every removed token that a peer could show, and one may be 30 days old. Ending the call between visits covers all the removals before it.

**Tried.** An independent review read it, and on real processes removed 20 guests from rooms with up to 150 earlier removals, with coordinators restarted, wiped or paused: no frame passed later than 0.01 s after the first answer. It tried no thin link and no browser.
