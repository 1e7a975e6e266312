# Yardsticks for a new sender

**Problem.** The checker called a failover done at its first fresh frame, had no figure for pace, and knew only calls that send
everything. The one realistic set of calls needs recordings that we may not ship, so CI could not see a loss on it.

## The strict failover rule

We ported the outside judge's rule, and kept the old one as `check.Lenient` for the three tests that fail by the new. The
alternative was to excuse their failing seeds, which would have changed the tests. With the endpoint of `008c406`:

| Against the outside judge | Calls | Calls that differ |
|---|---|---|
| Its population, every figure of its scoreboard | 200 | 0 |
| With a relay fault in each: 253 hit, 33 late | 300 | 0 |
| The same with `--sham`: 27 late | 300 | 0 |
| `--chaos`, each stream's time to the millisecond (endpoint of `1d7ab77`) | 400 | 0 |

`sweep --chaos 2000 --seed 8800001` has 218 late calls, as the judge has.

## Scoring only what is sent

`check` could learn of a pause from the records or from the scenario. The records would let a sender excuse itself by skipping
frames, so it reads the scenario, and breaks `run` if frames were made where the scenario has none.

The new tests showed the old sender's known faults: voice only fails over in 3.1 s, and muting takes three seats and cuts 50 of the other end's frames.
Two guesses were wrong. Muting from the start showed nothing: it has to begin in mid-call. And twenty calls behind 30 Mbit/s had no long gap
with a queue of 100 or 800 ms, but with 20 ms one stream stalled for 38 s. The test runs all three.

Our still scene makes 60 kbit/s whatever is ordered. It does **not** reproduce the browser call that stuck at a low rate: the old sender passes it.

## The gate

Our population takes the outside one's shares, over generated traces. With its scales, 0.7 to 2, it was too kind: 10.1% bad seconds
at 1,470 kbit/s on 250 calls. With 0.45 to 1.4 it has 12.9% at 1,220, and 69% in the worst 5%. The outside one has 14.7%, 1,170 and 69%.

| On calls 1 to 1,000 | Change in points, with 95% limits | Gate |
|---|---|---|
| A placebo | +0.23 ± 0.40 | passes |
| Planted: two calls in three skip 7 frames once | +0.05 ± 0.18 | passes |
| Planted: they skip 13 | +0.91 ± 0.18 | fails |

We expected the first plant to cost a point. Its gap of 267 ms cost none, probably because the playout of that time stretched such a gap to under 200 ms. Harmonic frame rate saw it.

The limit was 0.4 until the placebo showed a deviation of 0.2. At 0.5, chance should trip it about once in a hundred changes that reshuffle every loss.
It also fails on a gain that was not stored, which would otherwise hide a later loss.

## A cheaper simulator: a miss

We hoped for a factor. The profile (`sweep --cpu-profile`) put about 70% of a call in the endpoint, 15% in the simulator with its media and
records, 6% in `check`, and 6% in collecting garbage. Cutting payloads from one block of noise, and copying less in `check`, took the simulator and `check` from 21% to 19%.
On a busy machine 60 calls took 56 and 63 core-seconds before, and 56 and 60 after, with the same results: within noise.
Profile-guided compilation gave 56 and 60 too, and was not kept.

## What `check` scores, at `52c6befe`

| Field | The application | `check` leaves out |
|---|---|---|
| `muted` | Writes each audio tick with no data | Audio loss, the loudspeaker, and audio's failover |
| `camera_off` | Writes each video tick with no encodings, and asks for no orders | Freezes, mush, frame rate, and video's failover |
| `voice_only` | Writes no video ticks, so later frames have lower numbers | The same |
| `still` | Makes 60 kbit/s whatever is ordered, except that key frames keep their size | Mush |

What is left out lasts until 400 ms after the window, when its first frame is due. A second in which nothing is sent is not counted,
and one with no picture is dark only if audio has no room. The floor and the guards for a clean link do not apply to such a sender.
`relay-of:` follows the voice of a party with no picture. A frame made in a window that has none breaks `run`.

A call counts as its worst stream, figure by figure. These have no threshold to sit under, and change no bad second:

| Figure | Meaning |
|---|---|
| `harmonic_fps` | The sum of the gaps between pictures over the sum of their squares. Even play gives 30. |
| `speaker_dry_pct` | How much of the time a model loudspeaker has nothing to play. It catches up at 10%, and drops what would sound over 400 ms late. |
| `speaker_delay_ms` | The mean time from capture to that loudspeaker. |
| blank | No video played in three seconds running that were not dark. |
