# Listening at the standbys, and the second after a move

**Problem.** At `79c94dc`, 11.4% of realistic calls whose relay was hit resumed late, against 6.5% when the fault was written down but not applied (the *sham*).
238 of 2,000 random calls were late. The last rules had been chosen on calls that failed a test, and had gained nothing on fresh ones.
[docs/sender.md](../docs/sender.md) says how it works now, and [docs/results.md](../docs/results.md) has the final figures.

**Method.** We drew each late stream as a strip, one letter for the fate of each frame, and read those that were late with the fault but not with the sham.
There were two tuning sets:

- *Realistic:* 1,500 calls of `population --relay-faults --seed 31`, with the fault moved to 7 to 10 s, and the call ended 4.5 s after it. About 1,300 are hit, and 54 are late with the sham.
- *Random:* `sweep --chaos 3000 --seed 20000`. About 1,350 are hit. Chance moves its count by about 12.

Other work landed between the steps, so only a pair in one row shows credit.

## What paid

| Wrong belief | Mend | Late calls |
|---|---|---|
| Each party must get its own Join through | Every party leaves its address at two standbys | Realistic: 116 to 89 |
| The least delay so far is a new relay's length | Probes had measured it, by the clock that is in the stamps | Realistic: 89 to 78. With the row above, half the random set: 193 to 171 |
| What a policer drops is chance | Losses over its rate are not counted, and video gives way to audio where there is no room for both | Random calls with a thin policer: 135 to 109 of 365 |
| The first news ends a failover | A leg is given as 65% of its rate for 1.5 s | Random: about 300 to 258 |
| A peer's media that arrives 90 ms later shows a fall in rate | Lag is followed by path | No count moved, but `calls/drain` stopped skipping frames after a move |

**Why listening.** In the largest class, the party in the field was the slow one. Its uplink had stalled, or it was behind a satellite, so its Join took a second or more.
The wired party was seated in 0.2 s and sent into nothing, though the field's *downlink* was well. There were three ways out:

| Option | Cost |
|---|---|
| Hold a seat at a standby | Twice the seats. Not built again: it had gained nothing with the old sender |
| Let one party vouch for another's address | A new proof in the ticket. Not built |
| Leave the address, with no seat (chosen) | One Join for each standby every 6 s, and a bounded list at the relay |

It also replaced an older mechanism. A deaf party used to repeat Joins that *followed* the others (`79c94dc`). Now it only sends.
An independent review then found that a listener could take a seated party's key, and that its Join could be replayed: [both are mended](security-reviews.md).

**The policer's circle.** Its drops raised the loss, the loss raised what the floor was allowed for repair, and that raised the drops. A sender stayed at 40% loss for good.

## Rules that did not pay

Switched off together, these four and the rule for late feedback gave 306 late random calls against 298, and 78 realistic ones against 79. They are at `79c94dc`.

- No repair to a silent relay just after a move.
- Halving a restless uplink on a move back to a relay in doubt.
- Capping a guessed delay at 345 ms.
- Believing one quick packet at once.

We deleted the rule for late feedback too, and were wrong. Few calls in either set have late feedback *and* an unseen fall, and the test for that case went red. It is back.

## What failed

| Tried | Result |
|---|---|
| Copying to the standbys when packets are *old*, and not only when none come | 79 realistic against 78. Kept, since it made the following Joins needless |
| Taking an empty stamp from a new relay as news that our uplink has stalled | 196 random against 169, of half the set. We did not find why |
| Only safe references while deaf | 80 realistic against 79 |
| Fewer copies from a thin uplink, policers down to 320 kbit/s, and less fear of a fall, together | 296 random against 298 |
| No direct paths in a group while any relay may serve | 262 against 259 |
| 50% of the rate for 2 s | 275 against 262: the sender skips frames, which is a freeze too |
| A floor from the *largest* packet that was about as quick | See below |

## What is still weak

- **3 of 10,000 `sweep --faults` calls are late** (seeds 7103242, 7108056 and 7109711). Two have late feedback on a lossy uplink of about 1 Mbit/s, and one is a group of four on thin links.
  The first is late with the sham too, and the other two only with the fault. We did not trace them further. We had tuned on the pairs that `proving/faults` draws, and saw too late that `--faults` draws other calls.
- **The final random calls have 171 late, where 160 are allowed.** The tuning set had come down to 155 in 2,000.
- **A steady thin link can be read 50% too wide.** If small packets always wait behind a frame, the floor is a few milliseconds too high, and a large packet then seems to cross in no time.
  Prompt news corrects that, and late feedback does not. Taking the largest packet read 506 kbit/s exactly, but cost the population 1.1 points. It is not mended.
- **Random calls stall with no fault.** With the sham, 80 of 1,500 were late when about 130 were with the fault. Of 259 late calls, 63 had a satellite, 55 TLS, 44 a policer and 29 an
  encoder that recovers only by key frames. Ten were pairs with none of the troubles that we tagged. In the satellite calls that we read, no frame could be *shown* to be in time.
- **A group can be split between two relays** for a while, and a thin uplink then carries everything twice.
- **`TestRandomCallsBreakNoPromise` has no slack.** 1.1 of 100 fresh calls fail it, down from 1.8, so its 100 calls pass about one time in three. The last change,
  a key frame in place of more than 120 ms of late frames, came from tracing two of them. It is level on fresh calls (72 against 73 late), so that pass is partly luck.
- **The router is no shorter:** about 2,080 lines, from 2,020. What following Joins took out, the probes' offsets put back.
