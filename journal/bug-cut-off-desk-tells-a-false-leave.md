# A coordinator that had been cut off said that a talking party had left (G12)

**How it showed.** A party was silent for 25 s, and one coordinator was then cut off for ten minutes. As the cut healed it sent `party.left`, though that party had long been back.

**Found by** an independent tester of the coordinators.

**Cause.** A desk counted its own deafness as the party's silence, and dropped it at the first relay's report, ahead of the party's next try.

**Fix.** A desk that finds that no relay has reached it for 10 to 20 s drops nobody for a minute.

**Test.** `TestADeskThatWasCutOffTellsNoLeaveOfAPartyThatCameBackMeanwhile` fails without the fix. In the tester's case the leave now comes only at the hang-up.

**Cost.** After such a gap, a crashed party's leave comes up to 70 s later from that coordinator.

**Still open.** G12b: a coordinator that hears relays, but not that party or its peers, still tells the false leave (`TestADeskThatOnlyRelaysReachTellsNoLeaveOfAPartyThatTalks`, marked). Its [return](bug-return-is-never-told.md) is told once it gets through.
To ask the other coordinators first was not built: the desk does no I/O, and has dropped the party by the time that it tells.

**Tried.** An independent tester read it, and cut a real coordinator off for ten minutes again: the only leave came at the hang-up.
