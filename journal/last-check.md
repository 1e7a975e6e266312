# The last outside check

The audit was played at `ca878ea8` with seed 40917, several plays at once, on 3 to 5 cores each. An independent review then read the records.
No play reported a lost report, a frame that was late, doubled or out of order, a wrong confirmed count, or a removed token let back in.
The review changed neither the product nor the checker, and added no test.

## What was played

The plays of [the audit](../audit/README.md), the six network scenarios, `scripts/swamp`, and the `lab` and `pages` parts of `scripts/audit-browsers`.
`starved`, `steps`, `store`, `tcp`, `tcploss` and `tracks` came in a second batch, with `attacks` again.

**The browsers' `busy` part did not run.** The script's header lists it among the defaults, but with no argument it plays only `lab` and `pages`.

## Findings

| Play | Finding | Kind | Evidence |
|---|---|---|---|
| `attacks` | The name of a party that vanished was not free within 8 s. | Not traced | It is a refusal: no intruder got a place, and nobody was put out. The attack does not record its answers. It asks with one stay throughout, though a refusal is final for a stay, so the rig may be at fault. The second run passed, which does not clear the first. |
| `amnesia` | S8: two leaves came as `removed`, and again as `hung_up` or `filed`. | Documented in [backend](../docs/backend.md): keep the first | Of the two coordinators that knew, one lost its disk and the other was paused. The two that were up founded a new roster without the leave. The first reason was the true one. |
| `rough` | S8: eight copies of leaves had a second reason. | The same | In the five that were read, the first copy came while one coordinator was cut off. Within 2.2 s a second was paused and the third rolled back. The other copies came 4 to 10 s after that. |
| `amnesia` | C17: new calls waited 39 to 40 s, and a second device and a fifth party as long for an answer. | A proven limit, whose wording is too narrow | One bad disk stood beside a silent coordinator. In the call that was read, `Join` said why it waited, and joined 3.4 s after that one woke. It had dialled 0.4 s after the wipe, but 14 s before the new roster was founded, so its token presumably counts as older. That roster opened about 17 s after the wipe, where the promise is 15. |
| `quorum` | C17: two parties waited 13.1 s. | A proven limit: an older token waits for the store | They dialled before two disks were taken away, and joined 2.9 s after those came back. Parties that dialled 15 s after the loss broke no check. |
| `doors` | B5: ten gaps of 1.65 to 3.02 s, in three calls. | A known bug with no test | All are groups that had slept. In the two calls that were read, the gaps follow their waking, as two coordinators were killed. |
| browsers | B5: one gap of 3.06 s. | Probably the machine | It began 4 s after the last fault had ended. Meanwhile the receiver captured 33 to 42 frames of sound a second in place of 50, and the other direction lost most of its frames. The lab's router ran up to 90 ms late in that run. With the browsers swapped there was no gap. |
| `limits` | C6: two failovers took 1.70 and 1.75 s. N5: a screen stopped for up to 5.6 s. | Known issues | Only TCP under a cap, and a screen among many tracks under a cap. That call's second moving picture paused for up to 25 s, for lack of room. |

## What was not traced

These were only matched to the [known issues](../docs/known-issues.md), by the checker's lines.

| Play | Finding | Matches |
|---|---|---|
| `hangups` | B3, B4: one end hurried, was paused or had no link. | A ledger can stay unconfirmed. |
| `keys` | X3: two stays that a stolen key had let in filed reports. | The proven limit for such stays |
| `severe`, `severetcp`, `late`, `shaper` | B14: thin pictures, lost sound and stalls. | F5, A4, T4. Rates were not compared. |

In `scripts/swamp`, 107 of 577 calls had a gap over 1.5 s, and none over 8 s. The fleet returned to its calm rate.

The second batch also broke these checks, whose records were not read:

| Play | Check and count |
|---|---|
| `store` | C17 a place within 5 s of a majority: 2 |
| `store` | C17 set-up within 5 s: 2 |
| `tcp` | C6 steady within 1.5 s: 2 |
| `tracks` | N5 B5 a wanted track has no gap over 1.5 s: 1 |
| `tracks` | N5 B5 a wanted track has no gap over 1.5 s (a second moving picture, which pauses for lack of room): 1 |
