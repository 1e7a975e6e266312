# A call whose places came late had no bad second

**How it showed.** In the audit's `quorum`, two parties waited 35 s for a majority, hung up, and only then got their places. Neither report had `streams`, so a call in which nothing played scored perfectly. Two runs of three.

**Found by** [an independent review](../audit-protocol-2.md).

**Cause.** The first to get a place was told that it was alone, believed that of the whole 35 s, and left at once. But the roster lists those who have places, and not those who have dialled.
The second then found only a stay that had gone. A party that never got a place had no stream either.

**Fix.** Two parts.

| | Gain by itself |
|---|---|
| A party that waited over 5 s for its place gives others 5 s to get theirs, within the hang-up's usual 18 s. | With places 0 to 4.35 s apart, 60 reports of 60 name the other party and have its bad seconds. None did. |
| One that still has nobody's stream files one with an empty `from`. The wait is bad in it, and all unsure. | Covers a party that never gets a place, or whose peer comes later or never. |

The second is the truth as far as it can be known: a party that was alone, and one whose peer never reached a coordinator, receive the same.

**Wrong guess.** That two who meet as they hang up would be sure of those seconds. Nearly all are marked `unsure_seconds` too. They count as bad either way.

**Cost.** Such a hang-up takes up to 5 s longer. A party that was alone and could not get in now has bad seconds. A party that is placed within 5 s runs no new rule.

**Not covered.** In a group, a party that meets some of the others has no stream for one that never got a place. The `quorum` play was not run again.

**Tests.** `internal/endpoint/lateplace_test.go`.

**Ordinary calls.** 500 calls of seed 550101 had 13.2% avoidable bad seconds against 13.0% at 92e4461b (+0.21 ± 0.13), and two were over 15 points worse. That span has other changes too. This one acts only after a hang-up.
