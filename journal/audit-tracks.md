# An independent review of tracks, signed reports and the roster's gaps

**Problem.** Since [the last review](audit-protocol-2.md), stays sign their reports, a roster that is founded anew knows its gaps, a party greets one coordinator, and calls have tracks and limits.
An independent review that wrote none of that played the audit against it, with real processes, and held the records against [the promises](../audit/PROMISES.md). The review also made most of the mends below, and nobody else has checked those.

**Outcome.** No acknowledged report or removal was lost, doubled or altered, no confirmed count was wrong, and no frame of any track played late, twice or out of order, in any run that is not void.

Two or three plays shared four cores, of a machine whose 32 had the load that is given below. So a wrong answer here is real, but a late picture says little: **this review does not show that B5 and C6 hold.**

## Found and mended

| Promise | What happened | Cause | Afterwards |
|---|---|---|---|
| G1, S8 | Coordinators were only killed and restarted, and yet the backend got `events.lost`, and a gap remained (`doors`). | One that went over to a new history overwrote its own, and held its events only in memory until it could hand them in. The checker excused any gap. | They are saved first (b582485d), and a gap with no lost disk is a breach. The test is of the file, not of a kill. The play met this once in three runs before, so its later silence proves little. |
| N4 | A key was taken out at two coordinators of three, and `status` exited 0. | cfb6ebcc dropped the digest of the trust files from `/v1/status`. The only test gave `status` made-up digests. | It exits 1 (4d726b41), as it does for a key that was only relabelled `REVOKED`. The test has real coordinators. |
| N2 | An old `harborline call` left its waiting report in the outbox, 2 of 2. | It exits as soon as it is refused. | The refusal takes a second (b6c870b7): 4 of 4 were filed. It is still a race on a slow link. |
| N5, N1 | Every sound track had `camera_off_seconds` equal to its `seconds`. | One function scores both. | Mended by its author. Not seen from c99f2b32 on. |
| N5, B5 | After a failover in a group, a screen stopped for up to 2.4 s and a second camera for 2.7 s. | The sender held the floor for 2 s, and gave all of it to the camera. | Mended by its author. On the same seed, 15 gaps became 4. |
| C20 | Callers held 14 to 19 MB after their calls. | net/http keeps a transport for 5 s, and its dialer had come to hold the whole call. | A call is freed in 0.1 s, and not 5.2 (84067eaf). |

## Still open

Only A5e has a new marked test. The plays show the rest, but for N4.

| Promise | What happens | Seen |
|---|---|---|
| X3 | **It is weaker.** A stay that a stolen key had let in still files its report after the key is taken out. Nothing tells it from an honest stay, whose report [must be stored](signed-reports.md). protocol.md now says so. | `keys`, every time |
| B4 | A call is never `reconciled`, though all its accounts agree (A5e, marked). A party never got word of its place, and a new leader gave its name to another device. That leader must assume that it talked, and the party files nothing. A withdrawal could undo that, but must not be open to a copy of the token. | `doors` at e7e0b27d |
| S8 | A leave comes again, with the same id, as `filed`. Any founding will do, where backend.md had said most disks. It now says so. | `amnesia`, `disks`, `doors` |
| N5, B5 | A screen stops for 1.6 to 1.8 s if a slide of 20 kB meets a failover. tracks.md says that a new picture takes longer on a thin link. With six tracks under a limit of 500 kbit/s, it stopped for 6 s, and the second camera for 12. | `tracks`, `limits` |
| N4 | `R0` or `relays/r0` in `revoked.txt` does not revoke `r0`, and `status` exits 0. Either could be a relay that is long gone. | By hand |
| C7, C10 | A sleeper that had lost its place went untold for 8 to over 9 s, while coordinators restarted. The last review saw 6. Those who joined meanwhile have no stream of it. | `doors` |
| C17, B3, B4 | As before: an older token waits for the store (39 s), and an end that hurries or sleeps leaves ledgers unconfirmed. | `amnesia`, `hangups` |

## What the audit learned

The plays `tracks` and `limits`, and `TRACKS=1` for any play. Order, the deadline, verdicts, ledgers and accounts are checked for each track, as are its events, wants and score. Each new check has a spoiled record.
In `limits`, the fullest 10 s on any link was 102% of its limit, and `Stats` was within 5% of the link's count.

Its own mistakes:

- The first run of `tracks` is void. It missed that a track which is published again counts its references from 0, while receivers see its numbers go on.
- "A track's change arrives" was first asked of parties that had never met: 17 false alarms.
- Two runs on trust files had no valid token, so only their `status` counts. On their strength a warning was added, that an operator's key in `retired.pem` stays trusted. The third run showed that it is refused, and the warning was taken out.
- The rig gives all outboxes one minute, in turn. Each took 1 to 17 s, probably in listing the rig's hundreds of interfaces, so three runs ended with reports unsent (marked †). They were still in their outboxes. The limit was left as it is.
- In `doors`, a fifth party at least twice got in ahead of one that was still waiting for a majority, which was then rightly refused. The checker calls that C10.
- `seats` once found a ledger that began a frame late. That frame was captured 4 ms after the audit's line, which is written before it dials.

## Every run

A number is how many breaches there were. "+t" is `TRACKS=1`. Load is the minute's, as the play ended. The four cores were 80 to 98% busy.

| Commit | Play | Seed | Load | Broken |
|---|---|---|---|---|
| 6f1c6d62 | `keys` | 9101 | 111 | X3 2 |
| | `amnesia` | | 127 | C17 36, S8 2 |
| | `restore`; `quorum`; `evictions` | | 124; 124; 146 | Nothing |
| | `history` | | 155 | B5 4, C17 14, round a stall of 0.8 s |
| dc3c59bc | `tracks` | 9101 | 146 | Void |
| | `disks` | | 175 | S8 1 |
| | `hangups` † | | 141 | B3 70, B4 125, B12 5, G3 10 |
| | `doors` † | | 137 | The gap. B3 98, B4 114, B5 81, B12 11, C7 18, C9 18, C10 1, C17 88, G3 16, S8 6, and N1 28, of which those that were read were of untold sleepers. It had 919 stalls |
| | `tcp` | | 137 | B5 17, C6 11 |
| e7e0b27d | `tracks` | 9102 | 128 | N5 gaps 15 |
| | `hangups` +t | 9101 | 99 | B3 105, B4 228 |
| | `doors` +t | | 112 | B4 1, B5 13, C7 2, C9 4, C17 6, N5 gaps 67, and the false alarms |
| 366ff8d5 | `limits` | 9101 | 86 | N5 gaps 24, `camera_off_seconds` 2 |
| | `leavers` +t | | 131 | Nothing |
| | `doors` | | 210 | B5 8, C10 1, C17 29 |
| | `hangups` † | | 291 | B3 79, B4 148, B12 2, G3 3 |
| | `tracks` | 9103 | 100 | N5 gaps 4, `camera_off_seconds` 3 |
| 5c5a19d0 | `audit seats` | | 370 | C20 3, and the frame, 2 |
| | `audit attack` | | 247 | C20 3. No guard failed, but the last 11 s of its tries had no honest call beside them |
| | `resize` | 9101 | 282 | Nothing |
| | `tcp` | | 215 | B5 3, C6 2. Of 216 failovers over TCP the slowest took 2.8 s |
| c99f2b32 | `tracks` | 9102 | 167 | N5 gaps 4 |
| | `redials` +t | 9101 | 139 | N5 gaps 4 |
| | `five` | | 140 | C17 4, of 5.6 s at most |
| | `relays` | | 112 | B5 1, of 2.5 s. Of 434 failovers the slowest took 1.2 s |
| | `chaos` | | 82 | B5 1, C6 14, up to 5.3 s. 13 were at one kill, in two calls with a party on TCP. Not traced |
| | `audit seats`, with a profile | | not noted | C20 3 |
| 84067eaf | `audit-browsers lab`, Chromium and Firefox, both ways | 9101 | 57 | Nothing. The slower failover took 1,495 ms |
| 2e1ca607 | `history`; `audit seats` | 9104 | 61; 72 | Nothing |
| | `tracks` | | 77 | N5 gaps 2: one screen, for 1.8 s |
| | `quorum` | | 66 | C17 2: older tokens waited 26 s for the store |
| | `tcp` | | 90 | B5 1, C6 2. Of 142 failovers over TCP the slowest took 1.9 s, with no stall |
| | `doors` | | 73 | B3 16, B4 20, B5 11, C7 1, C9 4, C10 1, C17 38, N1 4, S8 1. The two calls that were traced had an untold sleeper |
| 22aa0da3 | `restore` | 9104 | 84 | Nothing |
| | `keys` | | 79 | X3 2 |
| | `amnesia` | | 64 | C17 36, S8 3 |
| | `limits` | | 67 | N5 gaps 24. The fullest limit was at 101% |

These were by scripts that are not in this tree, at loads of about 100 to 370.

| Commit | What | Outcome |
|---|---|---|
| dc3c59bc | All keys replaced twice, with `inherit` and a wiped disk, under a call and with waiting reports, one of them in two outboxes | Each was stored once, and the calls reconciled |
| dc3c59bc, e7e0b27d | From `833328a`, one at a time, with removals and waiting reports | The waiting reports, as above; then held |
| e7e0b27d | The same all at once, with a wiped disk, by host names with IPv4 and IPv6 | Held |
| e7e0b27d | From `833328a` under load, with 30 kills and one coordinator going back | 1,457 reports and a removal held |
| 5c5a19d0 | From `a965b38` under load, with 6 kills, none of which met a half-made copy | 2,437 reports and a removal held |
| dc3c59bc, 5c5a19d0, 84067eaf | 25 edits to trust files, and 3 wrong arguments to `keys inherit` | As above. The wrong arguments got clear errors |

## Not covered

- Whatever landed after the last commit above. That includes a change to the sender, 7a9d1aad. `hangups`, `disks`, `relays`, `chaos` and the upgrades last ran well before it.
- Tracks, limits and `may_send` in browsers and on phones; limits over TCP. AV1 between two Chromiums under faults: which codec the browsers used was not looked at. `audit-browsers pages`, and a page across new keys.
- The relay's new packet paths for browsers were not chosen or observed.
- An upgrade with a bucket, or from `008c406`. A `DELETE` that is dated ahead, and `?untold=true`. New keys after a restore. A power cut during a founding.
- `severe`, `severetcp`, `tcploss`, `shaper`, `late`, `congestion`, `handover`, `narrow`, `partial`, `starved`, `rough` and `walled`, though the sender changed again.
- `calm`, `blackout`, `full`, `fleet`, `region`, `latecomers`, `store`, `split`, `rolling`, `power`, `sealing`, the dates, `phones`, `gateways`, `faults`, `removals`, `peak`, the soak and `scripts/swamp`. Separate machines.
