# A name is free too soon, or too late

**Too soon.** A relay that had died was left out 3 s into a roll. If the holder had probed no other, the rest called it long silent, and its name went after 3.3 to 3.5 s.

| Option | Result |
|---|---|
| Always wait for 5.5 s from the dead relay's last report | Not run. It is always safe, and brings back Z1b: a name that has long been silent is held for over 5 s. |
| **Leave it out only if another relay heard the holder's probes cease** | Early in 0 of 20 seeds, where 3 were. Z1b's test passes as it was. A relay remembers each silent call for ten minutes. |

The test is `TestANameIsKeptForFiveSecondsThoughTheOnlyRelayThatHeardItDies`. By reasoning, a name can still go after 3.5 s if its holder stopped reaching every other relay at least 7 s before its own died. The others then see just what they see of a sleeper.

**Too late.** A party that got its place late waited 8 s for others who might be backing off, and held its name meanwhile if it had hung up. It now waits the last 3 s only if it has seen nobody's note.
`TestAPartyThatGotItsPlaceLateAndHasMetAnotherDoesNotLinger` failed on 10 of 10 seeds, and passes.
