# Three and four parties: budget the links, not the paths

*This describes the first sender (`008c406`). Its design was replaced: see [legs](legs.md) and [one-objective](one-objective.md).*

How a downlink is split, how a link is measured, and which link is blamed for loss have since changed: see [group-needs](group-needs.md) and [group-stalls](group-stalls.md).

**The problem.** The first sender made one encoding for everyone, and planned each path as if it were alone. On
`four-uneven` it collapsed: the party on a 1,500 kbit/s downlink played 10 kbit/s. Three senders each measured the whole
of that link with their trains, and each tried to fill it. Each then took the others' packets for a slow link and the
others' queue for distance. On a thin uplink the same happened between one sender's own layers, feedback and copies.

## Three designs

- **A. One encoding**, at the rate of the thinnest receiver.
- **B. Layers, each path by its own plan.** Up to three encodings; each path's forecast sizes its frames, as in a call
  of two. First built, with a cap on top, in `73cb313`, and replaced in `ab52252`.
- **C. Layers, with both access links budgeted as wholes** (`internal/endpoint/share`). Kept.

A and B were measured by switching those parts off in C at `0db54ac`, so that all else is equal. All is simulated.
Figures are avoidable bad seconds of each call's worst stream.

| | `four-uneven`, 5 seeds | its two fibre parties, least kbit/s | `scenarios/groups`, 2 seeds | 60 random groups | their mean stream | their time frozen |
|---|---|---|---|---|---|---|
| A | 100% | 285 | 37.3% | 67.9% | 33.8% | 0.6% |
| B | 83.8%, failover broken in 4 | 2,476 | 12.7% | 52.1% | 23.8% | 10.1% |
| C at `0db54ac` | 6.9% | 2,468 | 9.5% | 33.9% | 12.2% | 2.5% |
| `baseline` (an early C) | 41.7% | 2,481 | 24.7% | 37.3% | not measured | 7.0% |
| **C now** | **3.8%** | **2,463** | **7.1%** | **34.6%** | **11.6%** | **2.3%** |

    harborline sweep scenarios/groups --seeds 2 --seed 501 --groups 60

Those 60 random groups were not used for tuning. On the 40 that were, C scores about 20%: the spread between
draws is large, and some of that gap is fitting. On 20 more seeds `four-uneven` scores 5.9%, the worst 27.6%.
In the lab, three runs scored 13.8%, 8.6% and 3.5% on a heavily loaded machine, with no promise broken. So the
limit of 7% is met in the simulator, and **missed in the lab** (8.6%).

## How C works

- **A full link measures itself.** No flow can measure a shared link. But while its queue grows it is busy, and its
  rate is the sum of what it delivers. The receiver reports that sum; for the uplink the sender counts its own bytes.
- **What all paths suffer is the uplink's.** The rest is a downlink's. That holds for delay and for loss.
- **Each sender takes an equal share of a downlink**, plus half of what is unclaimed. One with a lossy uplink takes more.
- **Receivers are grouped by need.** Each frame, the five ways to group three receivers are scored by the log of each
  one's rate, with a steep penalty near mush and a small one for each layer. Changing layers costs one key frame.
- **Loss with no delay gets an experiment.** The sender holds back for a moment. If the loss goes, it was a policer or a
  full queue; if not, it was chance. The policed and crossed links went from about 100% bad seconds to 0–11%.

## Wrong guesses

- *A cap on top of each path's plan will do.* It gave the fibre parties their rate, but left `four-uneven` at 95%: the
  plan's own idea of the queue was wrong, and stopped audio and repair as well as video.
- *Blaming the wrong link is harmless.* The path with the quickest reports was blamed for every queue on the uplink, and a
  37 Mbit/s downlink was held at 1.6. Paths are now compared by when their packets were sent.
- *A delay that stands must be distance.* Forgiving it let a real queue creep from 100 to 400 ms. It is now forgiven
  only while the links are idle.
- *Asking the encoder for the budget keeps to the budget.* Repair overshot by a fifth. Actual bytes are now charged.
- *A dead relay's losses say something about load.* They set a ceiling of 50 kbit/s, and froze the picture for five
  seconds after a failover. Random calls found that, and no hand-written scenario had.
- *TCP's resends need only some slack.* Ignoring 50 ms of queue made it worse (47% to 57%), and so did 100 ms (72%).
  Such a path now goes by its own plan (37%).

## What it cost, and what is left

- Against `baseline`, some single troubles got worse: a downlink that drops (0 to 7%), varies (0 to 7%) or loses 12% (0 to 9%).
- **Thin uplinks with unequal receivers** are most of what remains among random groups. Under about 1.5 Mbit/s, two
  encodings that are both sharp, their audio and three streams of feedback do not fit, and one encoding is mush for
  someone. Temporal layers would cost no second upload, but half of 30 frames a second is right on the limit for a freeze.
  Dropping one frame in three is untried.
- A party on TCP (37%) or a geostationary link (17%) does worse in a group than in a call of two.
- An encoder with one layer is design A: its thinnest receiver sets the rate for all.
- With no relay, each packet goes up once for each receiver, which misses the `wire` guard.
