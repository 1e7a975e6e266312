# A coordinator that had been cut off said that a talking party had left (G12)

**How it showed.** A party was silent for 25 s, and one coordinator was then cut off for ten minutes. As the cut healed it sent `party.left`, though that party had long been back.

**Found by** an independent review of the coordinators.

**Cause.** A desk counted its own deafness as the party's silence, and dropped it at the first relay's report, ahead of the party's next try.

**Fix.** A desk that finds that no relay has reached it for 10 to 20 s drops nobody for a minute.

**Test.** `TestADeskThatWasCutOffTellsNoLeaveOfAPartyThatCameBackMeanwhile` fails without the fix. In the review's case the leave now comes only at the hang-up.

**Cost.** After such a gap, a crashed party's leave comes up to 70 s later from that coordinator.

**Still open.** G12b: a coordinator that hears relays, but not that party or its peers, still tells the false leave (`TestADeskThatOnlyRelaysReachTellsNoLeaveOfAPartyThatTalks`, marked). Its [return](return-is-never-told.md) is told once it gets through.
That desk has heard just what it would have if both had crashed, so only a witness can tell it. Two fixes were built, and neither was kept.
To drop nobody while the whole call is unheard passed the marked test. But two who crashed then had no leave within the hour, where ten minutes are promised, and three other tests failed.
To ask the relays first, as a roll does, kept the party that talks and dropped the one that crashed. But one relay that never calls the slot quiet then kept a crashed party listed, and relays are not trusted.
To ask the other coordinators was not built. It would do nothing for one that they cannot reach either.

**Tried.** An independent review read it, and cut a real coordinator off for ten minutes again: the only leave came at the hang-up.
