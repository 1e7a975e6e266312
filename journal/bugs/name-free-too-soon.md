# A name is free too soon, or too late

**Too soon.** A relay that had died was left out 3 s into a roll. If the holder had probed no other, the rest called it long silent, and its name went after 3.3 to 3.5 s.

| Option | Result |
|---|---|
| Leave it out only if another relay heard the holder's probes cease (187d41c1) | Early in 0 of 20 seeds, where 3 were. But still early for a holder that had been cut off from the others for 7 s, since they see just what they see of a sleeper. Each relay remembered silent calls for ten minutes. Deleted. |
| Each relay reports every call that it begins or ceases to hear | Not built. The coordinators would keep every relay's calls, to save one newcomer 2.5 s just after a relay's death. |
| **Always wait for 5.5 s from the dead relay's last report** | Never early. A name that has long been silent is free up to 2.5 s later than before, and only within 6 s of a relay's death. Nobody waits longer than an ordinary roll. |

A coordinator that had just started had the same hole, as it knew nothing of a relay that died meanwhile. It now waits as long for each relay that its disk lists, or for any if the disk is blank.

**A test was wrong.** `TestANameThatHasLongBeenSilentIsFreeAtOnceThoughARelayHasDied` wanted a sleeper's name within 5.0 s of a relay's death. The living relay and the coordinators receive the same if the holder talked to the dead relay until the end,
and then that is too soon. `TestANameIsFreeFiveSecondsAfterTheDeathOfARelayThatMayHaveHeardIt` replaces it, with both holders, 20 seeds, and limits on both sides: 5 to 6.3 s. So its upper limit is looser. Without the fix 10 of its 20 seeds are early, from 3.5 s; and with restarting coordinators 10 of 10, from 2.7 s.

**Too late.** A party that got its place late waited 8 s for others who might be backing off, and held its name meanwhile if it had hung up. It now waits the last 3 s only if it has seen nobody's note.
`TestAPartyThatGotItsPlaceLateAndHasMetAnotherDoesNotLinger` failed on 10 of 10 seeds, and passes.
