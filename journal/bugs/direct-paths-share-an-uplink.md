# In a group that goes direct, one receiver starves another (R15d)

**How it showed.** When the calls were drawn anew, one case of `TestAGroupsPicturesGoDirectWhenItsRelayIsTooFar` had a gap of 2.6 s. It had passed by luck: with uplinks of 900 kbit/s and a relay that is too far, 16 of 48 fresh calls have a gap of over 1.5 s, and the worst 4.6 s.

**Found** in development, in a run of the tests.

**Cause.** There are two. The commoner: a direct path's limit is measured on its own bytes, with the other path's as cross traffic, but the planner charged it with the bytes of both. No frame was then worth sending.

The other: a direct path is measured as one leg, so two of them do not know that they share our uplink. The one that is sent less takes the other's queue for its own, and is sent less still. In a trace it was taken for 100 kbit/s and got no frame for 3.5 s, while the other got 600.

**Fix.** A direct path's limit is charged only with its own bytes. Its queue is still charged with all.

**Test.** `TestDirectPathsThatShareAThinUplinkAllCarryAPicture` fails without the fix, and that case has lost its mark. Of 400 simulated calls of 12 s on fresh seeds, with uplinks of 700 to 1,300 kbit/s, 3 have a gap of over 1.5 s, from 148. That holds only for a call's start: see below.

**Cost.** None: those pictures have 8 to 18% more.

**What failed,** before the first cause was known.

| Tried | Calls with such a gap | |
|---|---|---|
| A fair share for the sharp picture while the other is under the floor | 19 of 48, for 18 | The starved path's estimate does not recover. |
| A frame for the starved one after six are skipped | 6, for 18 | Those are the seeds that were traced. |
| Both, unless its queue is long | 8 of 48 fresh calls, for 16 | Where a downlink really is thin, its sound fell from 45 frames a second to 37, and the other's picture from 2,100 kbit/s to 850. So it was not kept. |

**Still open.** The other cause, which is common in longer calls. Of 20 simulated calls of 40 s, with uplinks of 700 and 900 kbit/s, 7 have a gap of 6 to 27 s. `TestOneDirectPathNeverStarvesAnother` and `TestNoDirectPathIsStarvedLaterInTheCall` are marked.

**Tested.** An independent review read the fix, and ran its case with real processes for 24 and 36 s. In 7 of 8 calls a picture stopped until the hang-up, for up to 20 s, mostly after the 12 s that the tests run. That was 11 of 48 streams. Without the fix 4 of 48 did, all in one of two runs, which is too few to tell the two apart. In the simulator, 3 of 10 calls of 40 s had a gap of 6 to 26 s. With a near relay, or a dead one, none of 8 real calls had any.

**A trace of a long stop.** On an uplink of 900 kbit/s, one path's rate was taken for about 900 throughout. The other's fell from 500 to 100 in 10 s, which is about what the first left over. Yet `Situation.value` charges each direct path's queue with the bytes of both, so the first's are counted twice. The thinner path loses its frames, the other grows into the room, and the estimate never recovers.

**A fix that was tried, and is not in.** Charge a direct path only with its own bytes, for its queue as for its limit: delete the five lines that begin `if all := uplinks[p.Uplink].bytes` in `internal/endpoint/plan/value.go`.

| With a gap of over 1.5 s | As now | With it |
|---|---|---|
| 40 simulated calls of 40 s, at 700 and 900 kbit/s | 13 | 0 |
| 36 on fresh seeds, at 700 to 1,300 kbit/s | 7 | 0 |
| Streams of the review's real calls | 11 of 48 | 0 of 48 |

On the fresh seeds the pictures had 294 kbit/s, from 271. One real stream still played under 135 kbit/s for 12 s. The lines also apply to a direct path that has a copy or a detour beside it, so calls of two may change. All the long tests of `proving/promises`, `proving/faults` and `endpoint/send` pass with it, and the first marked test does too. So do the other long simulations, and the gate has 9.22% bad seconds for 9.17.
But it makes a new bug. In an independent review's 16 real calls, stops of the picture for 10 s or more fell from 7 to none, while gaps of 0.8 to 2.1 s in the sound rose from 11 to 95, and the gaps that break B5 stayed at 11. We would rather lose one picture than the sound.
To take the wider of the two paths' rates for both also left none of the 40, but is one more rule, and would overstate a thin downlink.

## The mend

**Cause.** With a layer each, every direct path took the other's frames for a stranger's queue, and stood firm against them as it would against TCP. Behind a bucket like the kernel's, the first upload of each packet also passed at once, and the second waited. That is why real processes were worse.

**Fix.** Direct paths within a factor of two share one layer, and take turns to be first. Each then measures exactly its half of the uplink, and is charged only with its own bytes. Another layer's bytes count at that path's rate, which the uplink must at least have.

| Of 72 streams on fresh seeds, those that stop for over 1.5 s (the worst) | Before | After |
|---|---|---|
| A plain queue | 2 (7.1 s) | 0 (0.1 s) |
| A bucket of 1.6 kB | 14 (34 s) | 0 (0.3 s) |
| A bucket of 16 kB | 28 (30 s) | 6 (2.1 s) |

Gaps of over 0.5 s in the sound behind 1.6 kB fell from 20 to none, and behind 16 kB rose from 29 to 37. Where one downlink is thin, bad seconds fell from 88% to 14%.
Each part alone, behind 1.6 kB, of 84 streams: own bytes only left 4, one layer only 15, and both none. Taking turns matters from 3 kB. It was not run with real processes.
Both tests have lost their marks, and `TestDirectPathsShareAShapedUplinkWithoutStoppingPictureOrSound` is new.
