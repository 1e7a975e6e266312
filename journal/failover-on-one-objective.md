# Failover and the floor, on the new sender

**Problem.** The new sender had no failover logic, only a chance that each path is alive. By the strict rule 7 of 150 `sweep --faults` calls were late
(median 440 ms), and 33 of 40 `--cliffs` broke the floor. Traces, frame by frame, showed wrong beliefs rather than missing modes.
[docs/failing-over.md](../docs/failing-over.md) says how it works now. Other work landed between these steps, so the figures show direction, not exact credit.

## Failover

| Wrong belief | What it did | Late, and median |
|---|---|---|
| As it was | | 7 of 150, 440 ms |
| A new relay means a new link | Its first packets queue, so the floor is too high and later ones look instant: 430 kbit/s was read as 1,700. Each sender also took the whole downlink. | 3 of 150, 422 ms |
| Spacing measures a leg over TCP; the receiver is at the new relay when we are | 6 Mbit/s was read as 20. Frames leant on ones that nobody was there to get. | 2 of 150, 386 ms |
| A dead path's delay goes with it | With late feedback the next path seemed quick to report, so nothing was protected: 3 s undecodable. | 0 of 1,000, 348 to 354 ms |

**A sender that hears nothing** used to send beacons, three small frames a second, which the strict rule calls a trickle. It now copies everything to the
standbys after 0.8 s. Charging the copies in full cut a dark spell's picture from 1,240 to 763 kbit/s, so they pay for queue but not for the risk of an outage.

**Our own mistake.** Giving up every late frame that a restart passed over also gave up those that late feedback had yet to acknowledge. The sender was left
with nothing safe to lean on, and made key frames for ever. Only frames with a known hole are given up now.

## The floor

| On `--cliffs` | Calls that break it |
|---|---|
| As it was | 33 of 40 |
| A climbing lag on the way back becomes the low future of the way out | 14 of 24, mostly by bitrate now |
| Each receiver is owed what it lacks of 150 kbit/s | 11 of 36 |
| Aim 8% over it; a dearer queue under severe loss; more repair for the first frames back | about 1 in 20 |

The debt is a special case, kept because the floor is a promise: without it 47 of 120 streams fell under 135 kbit/s, against 20. On 240 pairs of the population neither it
nor the fall moved bad seconds beyond noise (10.13% against 10.17%).

## What failed

None of these was kept.

- Assuming loss for as long as a leg is collapsed: more long gaps (6 against 4 of 120 streams). The gap is the queue's, and repair lengthens it.
- Counting losses as chance once the queue has grown past them: no gain.
- Restarting from a safe frame on every frame after a collapse: no gap over 1 s in 140 streams, but 5 fell short of the bitrate, against 1.
- Repaying the debt faster, or aiming 20% over: the link overfills and the bitrate falls.
- Taking a TCP uplink to be empty after a move: 10 of 16 late against 2. The party's own media then holds up the acknowledgements that its downlink needs.
- A lower bound on a TCP leg's rate: no gain.

## What is still weak

The old sender kept the floor on 4,000 direct cliffs, with a table of constants for severe loss. This one does not. It sends about 2,400 kbit/s into the cliff, not 2,200,
and the first five seconds have a margin of about 25 kbit/s. A group that loses its region with a party on a thin uplink over TLS takes about 1,050 ms, and is late in one call of 16.

## The last mends, and what a green test does not show

`TestRandomCallsBreakNoPromise` and the floor's test were the last to fail. We traced each failing call, and mended the belief at fault:

| Wrong belief | Mend |
|---|---|
| Only a downlink's queue matters when repaying the floor | The uplink's counts too: 25 of 40 relayed calls break the floor both ways, against 32 |
| Standing firm beside TCP always pays | Near the deadline, sending less shortens its queue |
| A path's delay falls as slowly as it rises | A quick packet is believed at once |
| A resend is worth any backlog if a key frame is dear | Not one that outlasts the deadline |
| A move proves that the uplink is well | Not a move back to a relay in doubt. Skipping the reset altogether tipped three other calls, so a restless uplink's rate is halved instead |
| What a spoiled relay showed is the leg's | Its late news, its queue and its limit are dropped with it |

After each, one to three of the test's 100 calls failed, seldom the same ones, until none did. **So that pass is partly luck, and these mends were chosen on calls that failed.**
Halfway through, 300 fresh random calls had 17 late failovers by the lenient rule, against 15 before: no gain. Together they also brought back gaps of up to 3 s
among twenty calls on one link, whose test had been green for half an hour, and is behind the `failing` tag again. We did not find which mend did that. [Later](severe-loss.md#rules-that-had-been-chosen-on-failing-calls) these rules were tried on fresh calls, and that test is back.
