# Trying to break the pause, the move of the peers, and the new fields

A check by somebody who wrote none of [the pause](sound-first.md), 4d19dd9c, or [the features](protocol-features.md). About 100 scenarios were simulated for 40 to 60 s each,
with seeds 7101 and 7102 and 2 ms of jitter. Comparisons with `2af154d0` have no jitter. No real process or page was run. In none was a promise broken, or a report contradicted by the records.

## Mended: slides stayed paused for good

A party on a thin uplink has its camera paused, turns it off, and shares slides of 30 kB every 10 s. The pause waited for 200 kbit/s, which slides do not need.

| Uplink, kbit/s | The screen's bad seconds of 38: `2af154d0` | With the pause | Mended | Sound lost: with the pause; mended |
|---|---|---|---|---|
| 150 | 7 | 37 | 7 to 8 | 0%; 0.1 to 1.0% |
| 130 | 11 to 16 | 37 | 11 to 12 | 0%; 0.2 to 0.4% |
| 110 | 23 | 37 | 20 to 21 | 0%; 0 to 0.2% |
| 50 to 90 | 37 | 37 | 37 | The same |

Slides now go on if no picture moves beside them, and the path has shown 100 kbit/s within 10 s. At 90 they are tried in vain, for 10 s in every 15.
The first try let them go whenever sound had its full bitrate. Slides make a path read thinner, so at 64 to 90 kbit/s the pause came and went every second or two, and up to 6 points more sound were lost.

## Mends for a muted party and a deep bucket

These are the first two rows of [what did not hold](#what-did-not). The figures are of 60 s calls with 2 ms of jitter, seeds 1 to 3, and 10 kB of queue on the uplink. No real process or page was run.

With both mends the gate passes, at +0.06 ± 0.05 points against its pin, and no test or pin changed.

**The rates that pause a picture assumed sound beside it.** A party with no sound for 3 s now needs 95 kbit/s to keep its picture, and 120 to get it back, for 158 and 200.
Its path still counts as thin meanwhile, so the picture stops as soon as it speaks. In a group this holds only where the thin leg is its own uplink, since a receiver's link carries the others' sound.

| Muted, kbit/s | Picture, kbit/s: `2af154d0`; before; mended | Time frozen: before; mended |
|---|---|---|
| 130 | 55; 3 to 5; 51 to 53 | 90 to 93%; 0 to 1% |
| 150 | 74; 5; 71 to 74 | 92%; 0% |

In eleven calls of one seed that unmuted at 100 to 130 kbit/s, some with 75 kB of queue both ways, no more sound was lost than before. Somebody who is muted for 8 s in every 10 has a picture for 2 to 5 s of each, and `Paused` is told each time.

**A trial proves nothing unless it empties the bucket.** At 200 kbit/s on a link of 140, that takes 2.7 s for 20 kB, and the trial ended as soon as it reached 200.
Now a picture that does not stand after a trial makes later trials stay at their top rate: for 4 s, then 8 and 16. A picture that stands clears that.

| Behind a bucket of 20 kB | Before | Mended |
|---|---|---|
| 140 kbit/s: the picture's false returns | One every 8 s | One in all |
| 140 kbit/s: sound lost | 2.5 to 3.2% | 0 to 0.6% |
| From 100 or 140 kbit/s to 1,000: the picture is back after | 1.5 to 7 s | 2.3 to 13 s |

The last row is the cost: trials now fail on such a link, so it may widen during a rest. A bucket of 40 kB misled two trials.
**At 140 kbit/s the picture now stays paused,** as it does with no bucket. `2af154d0` showed 44 kbit/s of it and lost no sound, in one call with no jitter. So 158 kbit/s may be too high a bar where the queue is short, which was not tried.

## What held

- **It comes back.** From 90 kbit/s to 300 or 1,000, the pause ended in 2 to 4 s: direct and relayed, up and down, muted, capped, in a group, over TCP, with 25% loss, with reordering, and with an encoder like a browser's.
  With feedback 1 to 2 s late it took 6 s. Beside a bulk TCP flow it took up to 15 s.
- One thin receiver cost the others no picture. A relay's death during a pause was survived in about 0.5 s, and a file and a music track went on.
- A peer that never pauses, as `2af154d0` does not, caused no lasting pause of ours. That peer was this build with the pause switched off.

## What did not

| What | Measured |
|---|---|
| A muted party is paused, with no sound of its own to save. | At 130 and 150 kbit/s, `2af154d0` showed 55 and 74 kbit/s of picture, frozen for under 1% of the time. Now it shows none. Resuming on a mute needs a rule for those who mute often. |
| A large bucket makes it flap. | At 140 kbit/s with 20 kB, a trial passes every 8 s and the picture lasts for under 1 s. The wait does not grow, since no trial fails. Without the pause, that link's picture was frozen for 2% of the time. |
| A wide uplink is paused for its party's thin downlink. | For 3 to 10 s, early in a call, with 3 Mbit/s one way, and 50 to 100 kbit/s behind 75 kB of queue the other. |
| In a group, a thin receiver's sound is never thinned. | With two senders, it hears 19 to 90% of one at 100 kbit/s, and next to nothing at 64. It heard next to nothing at both before. |
| An application's cap of 120 kbit/s, or a policer of that rate, pauses nothing. | Three pictures a second and one, and nobody is told why. The policer still costs a fifth of the sound. |

## Only read

- **4d19dd9c** was compared with its parent function by function, after taking out the renames. 188 are the same, and the rest split, forward or reorder independent steps. Nothing differs in who is accepted, put out or told.
- **The new fields** have fixed sizes and are clamped. A ceiling is at least 300 kbit/s. A blurred second is clamped to the past, and kept in a ring of 64, so a peer can only make its own picture score worse.
  `ParseControl` was also fuzzed, with 2 million inputs.
- **`2af154d0`** skips records 10 and 11 without counting them as messages, and ignores the two bytes after a Join. Its Probes and Pings are longer than the new least sizes.
- **Tests.** No older test lost an assertion. The checker now lets sound be thinner in a half second with no camera frame, on any link, so it would not notice sound that was thinned for nothing in a call without cameras.
  963201b1 loosened the tests that 3e353388 had just added, to fit the later pause. The limits on a whole call's lost sound now bind only `wary-start`, which is off, and no test bounds the first seconds of the default.
