# Does each limit have a proof?

**The problem.** Thirteen "proven limits" had been open bugs. A proof gives two histories that a node cannot tell apart, and in which the right acts differ. Anything less is a choice or a bug.
Each argument was read, and the code was looked at where a place is named below. Nothing was run for this.

## Without a whole proof

| Limit | What is missing |
|---|---|
| A removed token that is dated later than a loss joins (V2b) | It cannot be told from a new one, but both could wait: `DoubtsBefore` need only add the five minutes that a token may be ahead. That costs C17, so it is **a choice**. |
| A removed party hears another for minutes (V1) | Proved for one that reaches no coordinator. A page that reaches one with no room for its watch (`door.halfFree`) could still ask it. That part is **a bug**. |
| A party that falls 1 MB behind misses messages | Memory is finite, but the sender could be held back, as in a pair, and `maxKept` could be more. **A choice.** |
| A blurred call is reported as good | Nobody knows the link's room, but the report could say that it does not know. **A choice.** |
| A party that met nobody cannot say whom it missed | Proved if the two reached no coordinator in common. One without a leader could still name who else has asked. |
| A stopped relay sends one batch of old packets | No process can prevent it. A kernel could, for UDP, by `SO_TXTIME`. None plays, so **a choice** that costs nothing. |
| A WHIP tool gives up after about 17 s | Proved, but RFC 7675 says 30 s. The 17 are Chromium's. |

The other eleven hold: unconfirmed ledgers, a link declared too long, a tool's timestamps, a page's step in the date, events lost with most disks, older tokens that wait, a standing queue,
reports after new keys, a stolen key's stays, a stop after `Read`, and a rollback that nobody saw. The fields by which the product admits them exist: `Assumed`, `played_assumed`, `unsure_seconds`, `partial` and `untold`.

## Verdicts that had been given without the code

| Id | Found |
|---|---|
| K22, K53 | Narrowed, in `hasMisfits` and `desk/summons.go`. The rest are bugs. |
| K38 | Three of its four false messages are mended. No mend was found for `Accepted` naming only a dead coordinator. |
| K50 | [No bug](bugs/calls-never-seated.md). |
| K29, A4c | No limits. Each has since been narrowed. |
| K37, R4c | The card's counters are read (`server/cards_linux.go`). Health that is asserted from too few calls is a bug. |
| K69 | A relay does ration handshakes by address (`server/tls.go`). Floods from many addresses are a bug. |
| P16b, V1c | Only the first stall has a proof. Bugs. |
| T5, K9, K57 | Proved. |
| V1, K54 | As above. |
| K15 | Proved only for a device that is never told where the coordinators went. |
| K61 | Said to be within the stated threats, but the manual does not state it. `Removal.Veiled` is a hash with no key, so guesses at a name can be tested. |
| K25 | Said to be within N1, which allows one second. These were out by more, in a count that includes mush, and were never traced. |
| K28, K30, K31, K59, K60, K63, K64, K65, K68, K103 | Stated behaviour. Choices, and not proofs. |
| K13, K14, K17, K51 | An old release's doing, or speed. Their code was not read. |
