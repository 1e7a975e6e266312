# An independent review of protocol 2

**Problem.** Within an hour, places came to be granted by a roster, webhooks got a new sender, ledgers a new way to settle, and reports a new score.
An independent review that wrote none of it played the audit against each as it landed, and held the records against [the promises](../audit/PROMISES.md), with their new C10, C17 and N1 to N4.

**Outcome.** No acknowledged report was lost, doubled or altered, no confirmed count was wrong, and no frame played late, twice or out of order, in any run that is not marked void below.
The review found a lost removal, a wrong list of live calls, a split call, a frozen picture and an upgrade that hung. All five were mended. [Six smaller things](#still-open) are open.

The machine's 32 cores had a load of 50 to 160. So a wrong answer here is real, but a late picture says little, and **this review does not show that B5 and C6 hold.**

## Found and mended

| Promise | What happened | Seen at | Afterwards |
|---|---|---|---|
| N2, G3 | In a rolling upgrade from `833328a`, a `DELETE` that the last old coordinator stored was never in force. The roster copied the store's removals only once. The token got a place. | b3f678aa | Refused, in 777 tries at 227c29ef and 8f0bfe90 |
| C18 | The first coordinator to be upgraded was never ready, and the manual says to wait for that. | b3f678aa | `/readyz` passes after 15 s at 8f0bfe90 |
| G1, G2 | With one disk empty or old and one coordinator paused, the third founded a roster from a stale log. `/v1/live` then listed a party whose removal had got 204, 18 times, and that stay got a second leave with another reason. | b3f678aa, `amnesia` | Not seen at 227c29ef and 1d2799a9 |
| C10, B3, B4 | A sleeper that had lost its place woke, and talked on untold for 9 s. Five were in a call that was split in two, and some pairs had no ledgers. | b3f678aa, `doors` | Not seen at 227c29ef and 1d2799a9, which have versioned tickets |
| C7, B5 | After a sleep of 17 s, one party of a group got no picture from another for 21 s, until the hang-up. The sender leant on a reference that the receiver had dropped. | 94a7406f, `chaos` | Mended at 4328ef0f, with a test. The play is no proof: the same seed had already once run without it. |

## Still open

| Promise | What happens | Seen |
|---|---|---|
| C17 | Once a roster is founded anew, a token that is older than it waits until the store opens, however long that is. Newer tokens join at once. It takes two lost disks of three, or one lost disk and one silent coordinator. It is safe, and `Accepted` says why, though at times it names only a dead coordinator. | 39 s in all three runs of `amnesia`; 24 s in `quorum` at 8f0bfe90, and as long at b3f678aa |
| N1 | A party that gets its place only after it has begun to hang up files a report with no `streams`. So two who saw nothing for 35 s have no bad second. | Two of three runs of `quorum` |
| B3, B4 | Where an end hurried, slept or had no link, ledgers stay unconfirmed, as before. More streams now have frames with no verdict, since those before the first that played get one only when the ledger settles. | 86 and 91 streams in `hangups`, against 29 to 50 in earlier reviews |
| S8 | A stay of `833328a` that could not say that it had left, and whose report is filed after the upgrade, gets no `party.left`. | Every upgrade, 8f0bfe90 too |
| N2 | An old `harborline call` that is refused as `outdated` does not always file its waiting report. The report stays in its outbox. By inference, the program exits first. | 1 of 8 reports |
| C7, C10 | A sleeper that has lost its place is told so only up to 6 s after it wakes, while coordinators restart, and sees nothing meanwhile. Once, a newcomer waited 5.1 s for a sleeper's name. | `doors` at 227c29ef and 1d2799a9 |

The manual says that sound which was never sent is not counted as broken. It is counted, where the sender was asleep before the two met. That agrees with the judge, so the manual is what is wrong.

## What the audit learned

- The plays `history`, `quorum` and `amnesia`. With no majority, calls under way failed over in under 0.4 s in `quorum`.
- The history of places, by webhooks and `/v1/live`: at most four, no name twice, no removed token, each leave paired and with a true reason. `/v1/live` now gets no 2 s of grace for a join.
- N1, by a report's frozen and broken seconds against the record's. C17 now counts from a majority's return, and not from one coordinator's. No other check was loosened.
- The browsers' test of annexes went with the annexes. In its successor, namesakes of a pair that only a relay hears are refused, and the pair is held to the same limits.

Its own mistakes:

- The first check of N1 took a sleeping sender's silence for good sound, and raised 70 alarms.
- The first check of C17 looked only at the wait after the last outage, so a later one hid a wait of 24 s. A second check now looks at each.
- "A leave's reason is true" raises a false alarm when a party that replaces another is itself replaced later, as once in `redials`. With `not o.expect` changed to `"in_use" not in o.expect`, that record is clean and every spoiled one is caught.
- `audit seats` sent its forged places in turn, and each is now held for 2 s. Two runs were stopped, and they are now sent side by side.
- Two plays were started twice in one folder, which deleted their disks under them. Those runs are void.

## Every run

"Stalled" means that the machine stalled during each breach, for at most the time given. The first four plays had only the old checks.

| Commit | Seed | Nothing broken | Broken |
|---|---|---|---|
| b3f678aa | 8101 | `evictions`, `split`, `redials`, `latecomers`, `disks`, `restore`, `store`, `five` | `doors`: B3 58, B4 64, B5 60, C17 82, with stalls of 0.5 s. `amnesia`: C11 18, S8 1, C17 32. `quorum`: N1 4. `history`: B5 13 and C17 21, with stalls of 0.3 s; those of C17 that were read were waiting to be refused |
| 94a7406f | 8101 | `resize`, `power`, `keys`, `leavers`, `audit removals` | `chaos`: B5 1, the 21 s. `hangups`: B3 86, B4 130. `audit seats`: stopped |
| 227c29ef | 8101 | `leavers`, `audit attack`, `audit faults`, `audit seats` (after one that was stopped, and one that did not start) | `doors`: B5 6, and the 70 false alarms. `amnesia`: C17 36. `chaos`: B5 34, C17 3, C6 16; all but one stalled, 0.6 s |
| 227c29ef | 8102 | `quorum`, `redials` | `history`: B5 36, C17 6; stalled, 0.6 s |
| 2d76920e | 8101 | `sealing`, `audit-browsers pages` | `nodedates`: B5 36; stalled, 1.1 s. `rolling` and `blackout`: void |
| 61f7d55d | 8103 | `blackout` | `relays`: B5 2, C6 4, the slowest 1.7 s; stalled, 0.2 s. `rolling`: B5 2, of 2.9 and 6.4 s, to a party with only TCP; stalled 34 times, 0.15 s; its sound played |
| 4328ef0f | 8101, 8104 | `chaos`; `history` | |
| 1d2799a9 | 8104 | | `doors`: B5 12, C7 9, C17 10. `amnesia`: C17 36. `hangups`: B3 91, B4 162 |
| 8f0bfe90 | 8104 | `five`, `evictions` | `quorum`: C17 2, N1 4. `redials`: the false alarm |
| b57b5645 | 8104 | `restore`, `store`, `power`, `resize`, `disks` | |

The upgrades began from a real cluster of `833328a`, by scripts that are not in this tree. The first four had removals, waiting reports and old parties, while void tokens knocked at each new coordinator.

| To | How | Outcome |
|---|---|---|
| b3f678aa | One at a time | The lost removal, and the hang |
| b3f678aa | All at once, with one disk wiped; by host names with IPv4 and IPv6 | Held |
| 227c29ef | One at a time | The removal held. The first was still not `ready` in `/v1/status`, which the script asked in place of `/readyz` |
| 8f0bfe90 | One at a time | Held, but for the one waiting report |
| b3f678aa, 8f0bfe90 | Under load, with a bucket and three kills; seeds 8101 and 8104 | 9,573 and 10,032 acknowledged, none lost or doubled; the removal held |

Old parties were refused as `outdated` each time, and `status` named the old relays.

## Not covered

- The last commit, b57b5645, had only five plays. `hangups` and `doors` last ran before the mends of the roster's recovery; `latecomers`, `split`, `keys`, `leavers` and the attacks earlier still.
- The floor and the links: `severe`, `severetcp`, `shaper`, `late`, `tcp`, `tcploss`, `congestion`, `handover`, `narrow`, `partial`, `starved`, `rough` and `walled`. The sender changed, so these are owed.
- `calm`, `full`, `fleet`, `region`, `dates`, `steps`, `phones`, `gateways`, `peak`, the soak and `scripts/swamp`.
- Firefox, a browser's frames, and a page with no majority. Proxies, and media over IPv6 alone. N4, but for one replaced key. N5. Disks older than `833328a`. Separate machines.
