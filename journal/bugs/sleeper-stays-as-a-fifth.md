# A sleeper whose slot was given away stays as a fifth party (P9)

**How it showed.** In the play `doors`, seed 638201, three slept and two more joined. When the three woke, all five stayed, and some never heard each other: B4 was broken 104 times.

**Found by** the outside check, with real processes.

**Cause.** The sleepers heard each other, and so counted as talking after 2 s. The desk that had given one's slot away was slower than that, as a coordinator that has restarted answers such a party only once it has the removals.

**Fix.** A party that has itself been away for 5 s takes 7 s to count as talking or as waiting, which is what a roll could already stretch that to.

**Test.** `TestASleeperWhoseSlotWasGivenAwayIsToldSoThoughTheDesksAreSlow` fails without it. With [the roll called sooner](roll-starts-again.md) too, a rerun of that seed broke B4 nowhere; without that, 20 times, in one call.

**Cost.** After such a break, a desk that is wrong has 7 s in which to move or refuse the party, where it had 2.

**What failed.** Waiting only for the first answer left 28 breaches: that desk died in the middle of its roll, or did not know.

**Review.** A further review read the fix and found nothing. It ran no attack of its own.
A later one played that case 60 times in virtual time, with coordinators down for up to 3 s in every few. No fifth stayed, and the two who talked had no gap of 1.5 s.
Once, two of the three sleepers were refused as `full` within the same moment, where one would have done: one had been given the other's slot by a desk that had dropped that one.
A desk now offers no party a slot in which it hears somebody whom the desk does not know. Seeds 2 and 6 of the test above failed without that, once rolls had become shorter.

**Still open.** If no desk that knows can answer for 7 s, all five stay and are told [`Apart`](pairs-that-began-apart.md).
