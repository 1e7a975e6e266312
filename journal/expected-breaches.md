# The audit can be green

**The problem.** 16 of its 52 plays broke a check because of a known bug or limit, so it always failed, and a new breach could hide (K135).

Each play is now held to [a table](../audit/expected.txt). We did not excuse the breaches in the checker, which would have weakened the promise for every play.
A greatest count is a judgement: somewhat over the most that was seen, or all of the play's streams.

## What was measured

One run each, on four cores, with seed 7.

| Play | Breaches | Longest gap |
|---|---|---|
| `severe` | Over UDP none of 48 spells, where the last check had 10 stalled and 15 thin. Over TCP 11 stalled and 16 were thin. | 0.8 s; **8.3 s** over TCP |
| `severetcp` | 16 stalled, 32 thin | 3.8 s |
| `shaper` | 2 stalled, 7 thin | 1.1 s |
| `late` | 10 stalled, 22 thin | 4.4 s |
| `limits` | 3 late failovers over TCP, one with a gap of 1.56 s; 16 gaps of a screen, and 12 of a second camera | |
| `amnesia` | C17: 2, 2 and 28. With seed 11: 4, 4 and 28. | |
| `quorum`, `keys` | 2 each | |
| `hangups` | B3 85 times, and B4 134 | |
| `tracks`, `tcp`, `store`, `restore`, and `sealing` with seed 11 | None | |

**Not measured.** The rows of `doors` and `blackout`, and those that did not show in `tracks`, `tcp` and `severe`, come from [the last outside check](last-check.md). The other 36 plays were not played, and have no rows.
The sender was changed after these runs.

## A stalled run is void

`doors` and `severe` were first played beside simulations, and stalled 922 and 374 times. `severe` then had 40 stalled spells over UDP, against none on free cores. The sound runs had at most 8 stalls, of up to 173 ms.
So a run is void for checks of time at over 50 stalls, or one of over 300 ms. That run of `doors` also broke B3, B4, C9, C10 and N1, as [crowded ones had before](last-check.md#plays-on-crowded-cores). Those were not traced, and no row excuses them.

## On new seeds

At `dd201341`, with seed 55217, on three cores each of a busy machine. The table was not widened for these.

| Play | Verdict |
|---|---|
| `upgrade`, `resize` | As expected |
| `chaos`, `relays` | Void for checks of time, after 123 and 884 stalls of the machine. Those broke 27 times, and no other did. |
| `store` | **New:** five parties of two calls waited 7.7 s for a place, and one call was over by then. Both dialled as one disk was wiped beside a paused coordinator, which is a stated limit. One run at `035223d0` did not show it. |
| `removals` | **New:** twice a removed party's peer confirmed a ledger that the removed one left unconfirmed. The counts were right, as the promise asks. One run at `035223d0` did not show it, and the cause was not traced. |
| `severe`, with seed 66091 | **Worse:** over UDP 7 spells stalled and 10 were thin. [Two other runs](stall-targets.md) were as expected. |
