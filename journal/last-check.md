# The last outside check

The audit was played at `3b69601f` with seed 58213, which no run had used, on 14 cores in all. An independent review read the records as they came.
No play lost a report or a removal, played a frame twice or out of order, confirmed a wrong count, let a removed token back in, or asserted two reasons for a leave.
The only late frames were two that a flooded gateway's tool got.
**There was not time for every play.** The same review had [made the checker stricter, and added two plays](successors.md), before it began.

## What was played

Most plays had two or three cores, where three are wanted.

| | |
|---|---|
| Nothing broken | `upgrade`, `history`, `store`, `rough`, `rolling`, `removals`, `redials`, `chaos`, `evictions`, `five`, `split`, `resize`, `restore`, `disks`, `power`, `latecomers`, `relays`, `attacks`, `seats`, `phones`, `congestion`, `handover`, `dates`, `calm`, and `soak` for 3 minutes; the six network scenarios; the browsers' `busy` and `lab` |
| Something broken | `amnesia`, `quorum`, `doors`, `keys`, `tcp`, `region`, `gateways`, `severe`, `late`, `hangups`, `files`, `tracks`, `limits` |
| **Not played** | `blackout`, `fleet`, `full`, `leavers`, `narrow`, `nodedates`, `partial`, `peak`, `sealing`, `severetcp`, `shaper`, `starved`, `steps`, `tcploss`; the browsers' `pages`; `scripts/swamp` |

That is 38 plays of 52. Of the promises, only S9 had no play, but B7 and B8 lacked their hardest. One change came later and was only read: a page's `trouble` ends with its call.

## The remaining plays

The other 14 plays, `pages`, `region` and `gateways` were then played at `6e0b0383` with the same seed, on three to six cores each. Only the checker's lines were read, and not independently. `scripts/swamp` was not run.

`region` and `gateways` now broke nothing, which points to the CPU but does not clear their first runs. Three plays broke a check:

- `blackout`: one stream, to a party with only TCP, resumed 1.87 s after a relay's return. It was not traced.
- `shaper`: 19 spells were thin and 9 stalled, which is F5.
- `severetcp`: 32 were thin and 23 stalled, which is A4 and T4.

## Browsers on busy relays

Chromium called Firefox while their relay was paused, drained and killed, beside 20 other calls on each relay. Neither checker found a breach, on eight cores or earlier on four.

| | Rings | Sockets | WebSocket |
|---|---|---|---|
| Slowest failover, ms | 546 | 407 | 518 |
| Bad seconds, each way | 9, 12% | 12, 12% | 15, 12% |
| The same on four cores, with seed 11 and older code | 44, 29% | 56, 38% | 62, 41% |

## Findings

| Play | Finding | Kind | Evidence |
|---|---|---|---|
| `amnesia` | C17: new calls waited 39 to 40 s, and a second device and a fifth party as long for an answer. | A proven limit | Both new calls' tokens were made about 0.3 s after the restart, within its second. The roster was founded 1.8 s after the restart. `Join` said why it waited, and joined 4.1 s after the silent coordinator woke. The other two dialled just before them. |
| `quorum` | C17: two parties waited 13.3 s. | The same limit | They dialled before two disks were taken away, and joined 4.0 s after those came back. |
| `doors` | B5: six gaps of 1.5 to 1.8 s, in two calls. | Z8d | In the call that was read, a sleeper had lost its place, and every coordinator was killed 40 ms after it woke. |
| `keys` | X3: two stays that a stolen key had let in filed reports. | A proven limit | Both joined before the key was taken out. |
| `tcp` | B5: three pictures stopped for 1.55 to 2.04 s. | **New to the known issues** | In each, sound went on, and the sender encoded next to no pictures. One began 1.4 s after a relay's fault, one 2.7 s after, and one 6.6 s after. Why the sender held back was not traced. That was on two cores. The same seed on four broke nothing, which points to the CPU, but does not clear the first run. |
| `region` | B5: 21 gaps. C6: six failovers of up to 13.6 s. B15: a call that was spared stopped for 1.4 s. | Probably the machine; **not cleared** | Its 28 parties, nine nodes and router had two cores, and there were 546 stalls of up to 265 ms. In the stream that was read, the path had moved within a second. Sound then played at the edge of the deadline, and the sender encoded next to no pictures. There was no time to play it again. |
| `gateways` | X5: a tool got one frame of sound at 505 ms, and one picture at 520. | **New to the known issues,** though [seen before](audit-runs.md) | The gateway was being flooded with offers, on two cores. Each came after 0.2 s in which the tool got nothing, and the later frames that were late were dropped or hidden. Whether the gateway or the tool had lost its CPU is not known. |
| `severe` | B14 over UDP: of 48 spells, 10 stopped for 1.0 to 1.7 s, and 15 had too little picture or sound. | F5, but **more often than it said** | The known issues had only the simulator's 5 or 6 stops in 100. [Eight earlier runs](audit-runs.md) had 3 to 9 of 48, so one run cannot show a regression. Five of the ten were within 20 ms of the limit. |

These were only matched to the documents, by the checker's lines and the times of the faults.

| Play | Finding | Matches |
|---|---|---|
| `severe` | B14 over TCP: all 16 spells were thin, and 9 stopped. | A4, T4 |
| `late` | B14: of 24 spells, 21 had too little picture or sound, and 6 stopped for up to 3.8 s. | F5, which said 1 in 10 |
| `hangups` | B3 62 times, and B4 154. In each, one end hurried, was paused or had no link. | A ledger can stay unconfirmed. |
| `files` | N6: a recording lacks 5 of 2,063 pictures of a sender with several layers. | [Recording](../docs/recording.md): a change of layer waits. The recorder said that it lacked pictures. |
| `tracks` | N5: as a relay failed, a screen stopped for 2.06 s. As another did, a second moving picture stopped for 2.2 s. | T3z, which said 1.8 s |
| `limits` | C6: two failovers over TCP took 1.75 and 1.88 s. N5: under a cap, a screen stopped 8 times, and a second moving picture 12. | T3w, T3z |

## Plays on crowded cores

The first runs of `amnesia`, `quorum` and `doors` shared their cores with other work, and their processes stalled for up to 26, 81 and 1.5 s. Each was played again with the same seed, for the results above.
The first runs broke checks of time and delivery (B3 to B5, C7, C9, C15, C17 and S5), which were not traced singly. They too lost nothing that was acknowledged, and confirmed no wrong count.

That run of `doors` broke two more. Two parties that waited 19 and 23 s for a place were refused, since others had by then taken them (C10).
And some reports had no stream from a sleeper that had lost its place (N1). In the one that was read, the newcomer had never met it.

## Tests that were replaced meanwhile

The review read each beside the one that it replaced.

| Test | Verdict |
|---|---|
| Five real-time tests, in `074ea7f2` | As strict as before they were loosened. The far store's first try times the CPU under the race detector again: its slowest report took 0.9 s. |
| The collector's pace; the rate of the families' races; how long a majority waits to found | Each follows a change of design, pins the new figure exactly, and reads no clock. |
| Three leaves that are now "unknown, presumably…", and the audit's check of them | Stricter. The presumed reason must be true, and two asserted reasons are never excused. |
| The first release's roster; the model of foundings; what a disk hands in | As strict |

## Three more changes

An independent review read these afterwards. None loosens a check.

| Change | Verdict |
|---|---|
| `83ff0285`: the checker [cuts a report's seconds by the parties' clocks](bugs/seconds-of-a-drifting-clock.md) | As strict. It still allows one second, and takes the drift from the scenario, never from a party. With no drift its seconds are the same as before. Its test also requires that the other clock's counts are refused. The score's own edge moved by half a millisecond, after the audit above. The whole population was not run again. |
| `42330eaf`: the page's test of tracks waits for the second sound | Stricter. Every assertion stays, and that sound must now reach the loudspeaker within the usual patience. With no track named, `hears` means what it did. |
| `68dfc624`: [leave an ailing relay only for one that is near enough to play](late-in-a-fleet.md) | No fault found, and no older test changed. Its test wants both the move and the stay, and failed when the review took out either half of the mend. A far relay is passed over only for a near one that is the home or carries the call, and a move from a draining home does not look at distance. The limit of 350 ms has no margin, and the test has no relay close to it. |

## What was asked for and has no record

The same review looked for these in the journal and the tests, and did not find them.

- **In real browsers:** the first camera's time frozen beside another track or a file, bad seconds with and without the code for tracks, a hurried file on field links, and the cost of voices and of silence. Those figures are only simulated.
- **An independent attempt to break** the mends of [the page](bugs/page-said-what-was-not-so.md).

A later review ran the scripts again for [the stranded report](bugs/stranded-report.md) and for [files that people edit](hand-edited-files.md#a-second-review), and tried to break those mends. It found two bugs, which were then mended.

## The check before it

The audit was played at `ca878ea8` with seed 40917, several plays at once, on 3 to 5 cores each. An independent review then read the records.
No play reported a lost report, a frame that was late, doubled or out of order, a wrong confirmed count, or a removed token let back in.
The review changed neither the product nor the checker, and added no test.
Since then the vanished name [has been traced to the rig](successors.md#the-rigs-own-faults), and the second reasons [have been mended](unsure-leaves.md).

### What was played

The plays of [the audit](../audit/README.md), the six network scenarios, `scripts/swamp`, and the `lab` and `pages` parts of `scripts/audit-browsers`.
`starved`, `steps`, `store`, `tcp`, `tcploss` and `tracks` came in a second batch, with `attacks` again.

**The browsers' `busy` part did not run.** The script's header lists it among the defaults, but with no argument it plays only `lab` and `pages`.

### Findings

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

### What was not traced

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
