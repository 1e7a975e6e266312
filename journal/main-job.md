# The main job, and its target

**The job: keep a call watchable and audible on a link that changes faster than feedback can report it.**
Everything else here (relays, coordinators, reports) exists so that the sender can do that.

## The number

We count **bad seconds**. A second of one stream is bad if the picture freezes for over 200 ms or shows fewer than
15 frames, if its bitrate is under half of what the link had room for (up to 1,000 kbit/s), or if more than 5 of its
50 audio frames are missing. A call scores as its worst stream. Seconds in which no path had room for 150 kbit/s are
left out, which gives **avoidable** bad seconds. Over a set of calls we report the mean, and the mean of the worst 5%.

Each simpler measure can be had for nothing:

| Measure alone | How to cheat it |
|---|---|
| Time frozen | Send 150 kbit/s for ever, or 5 frames a second |
| Bitrate | Fill the queue, and count key frames and late frames |
| Delay | Play nothing that waited |
| The mean over streams | Let the one party on a bad link suffer |

Bad seconds can be bought too, with bitrate above the threshold, with delay, with repair bytes or at TCP's expense.
So [guards](../docs/testing-formats.md#what-check-says) bound each of those, for every scenario and not on average.

## The target

Chromium's WebRTC is the peer. Its figures were measured over kernel-shaped links before this project began, with
its best settings for each case.

| Avoidable bad seconds | Chromium | We must | We aim for |
|---|---|---|---|
| 25 recorded cellular, Wi-Fi and satellite traces | 54.1% | 5.4% | 2.7% |
| Nine links with cliffs, loss and late feedback | 47.9% | 3% | 1% |
| Clean links | 0 | 0 | 0 |

On the traces we must also play 1,280 kbit/s or more, where Chromium plays 803. A dead relay must cost under 1.5 s,
and should cost under 200 ms, which is no freeze at all. No figure counts if a promise was broken on the way.

The second number is calls for each relay core, since that is what the service costs to run.

## How we keep the number honest

- **Two judges.** `harborline check` and an [outside judge](README.md#reading-the-figures) share no code. Where that program is at hand, tests
  make the two agree to the last printed digit, on 51 scenarios with ragged made-up calls and on 24 spoiled records.
  That forced one choice: the checker computes in floating-point seconds and not in `time.Duration`, because a path
  of exactly 360 ms or a room of exactly 150 kbit/s must fall on the same side for both.
- **The checker is itself tested.** Each promise has a record spoiled to break it.
- **Calls that nobody tuned for.** `harborline sweep --draw`, `--faults`, `--groups` and `--chaos` draw scenarios from seeds.
- **A control.** `--controller reactive` is the same stack without the forecast.
- **The kernel has the last word.** A simulated result counts as far as `harborline lab` agrees with it.
- **It is cheap to look.** Checking a minute's call in memory takes 10 ms (`BenchmarkOneMinute`), so every change can be
  tried on hundreds of calls.

`scripts/bench calls` prints the figure for any commit, on the project's own scenarios. Their traces are generated, so
that figure compares commits, and only the recorded traces compare us with Chromium.
