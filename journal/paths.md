# Choosing a path

*This describes the first sender (`008c406`). Its design was replaced: see [one-objective](one-objective.md).*

**Problem.** Most of the freezing that rate control leaves is outage, and only another path cures it. But a path that
carries nothing cannot be measured, probes may cost only 2%, and all of a phone's relays share its access link.

**What we do** (`internal/endpoint/send`). Before each frame, every path gets a *worth*: the log of the rate that it would
carry, less its queue, loss, delay and price. The media moves when another's lead has added up, or at once off a stall.
Two cases are kept apart. Another *network* is compared by its own measurements. Another *relay on the same networks* is
compared only by packet trains sent at the same moments, so that whatever the access link does cancels.

## Figures

Avoidable bad seconds on `calls/`. The simulator's are the mean of 5 seeds at `1fc983d`; the lab's are one run at `3f0f304`.

| | at most | `baseline` | sim | lab |
|---|---|---|---|---|
| `relayed` | 0 | 0 | 0 | 0 |
| `direct-sours` | 2 | 2.4 | 1.7 | 1.7 |
| `drain` | 2 | 0 | 0.7 | 0 |
| `handover` | 4 | 0.3 | 1.4 | 0 |
| `region-down` | 4 | 1.7 | 1.7 | 1.7 |
| `relay-faults` | 6 | 0 | 0 | 0 |
| `handover-stale` | 10 | 6.6 | 7.9 | 5.2 |
| `udp-blocked` | 10 | 10.3 | 3.8 | 0 |
| `relay-faults-stale` | 12 | 0 | 0 | 0 |
| `walk-in` | 5 | 1.8 | 4.0 | 1.8 |

Most of this work was done before `baseline`. One second is 1.7 points, and `walk-in` has moved between 1.6 and 4.0 with
changes elsewhere, so the small losses since are within the noise but not shown to be nothing. `walk-in` is frozen for
4.0% of the time, against 16.5% on its Wi-Fi alone and 18.7% on its cellular.

## Options tried

On 90 calls of 40 s from a phone with two networks, each over a random recorded trace. `harborline sweep --pairs 90 TRACES`
draws calls of the same kind. Runs differ by about 0.3.

| | avoidable bad seconds | wire bytes ÷ played |
|---|---|---|
| One network alone (a later commit) | 6.1 | 1.18 |
| Switch, and copy only below 700 kbit/s | 3.05 | 1.14 |
| ... never copy | 3.45 | 1.14 |
| ... need twice the lead to move | 5.38 | 1.15 |
| ... need it for four times as long | 4.41 | 1.15 |
| ... copy below 1,400 kbit/s | 2.22 | 1.22 |
| ... copy below 2,900 kbit/s | 2.33 | 1.40 |
| **Copy below 1,400 while shaky, for at most 40% of the time** | 2.21 | 1.20 |

Copying below 700 kbit/s is in `8afdeda`, and `03a7a1a` replaced it.

We expected to fight flapping with hysteresis. It was the costliest thing that we tried: a move between two open paths
loses nothing, and waiting does. What keeps steady, near-equal paths still is a dead band of a fifth.

A second copy pays twice: it covers the next dip, and it measures the other network for free. With it, and with reports
taking the two networks in turn, `walk-in` fell from 8.0 to 2.0. Until then the news of a stall was queuing behind the
other party's media, on the very link that had stalled.

## What failed

- **Comparing a train with the active path's forecast.** The forecast lags, so every recovery of the access link made the
  standby look faster, and the call moved. Raw trains are now compared with raw trains.
- **Trying a standby whenever the call was short of room.** On a steady thin link that is always, and the trains hurt. A
  relay is now tried only if the router's probes hint that ours is worse. Seats held per call fell from 1.21 to 1.03.
- **Feeding tiny probes to the capacity forecast.** Behind someone else's queue, half a second between two of them read
  as 8 kbit/s, and the next failover inherited that.

## A link that two paths share

Random calls in which one party has two networks had 25.6% bad seconds (894 calls of two parties, from `--chaos`). When the *other* party's link fell, the sender
went back and forth between the two, and then sent a copy on both, which halved what was left.

| After a second stall within 1.5 s | Those calls | `--pairs 200` |
|---|---|---|
| Nothing | 25.6% | 4.2% |
| Move only on proof that the other path is quicker, and no copies | 23.5% | 4.7% |
| Forget how wide the shared link has been | 24.5% | 4.4% |
| **No copies for 4 s** | 23.8% | 4.3% |

Remembering a network's rate from one relay to the next, and saving the scout's credit for trains, changed nothing that we could measure.

A direct path that jammed was left late. A probe had to be seen to overtake within a window of 7 ms in every 100, its report came back through
the jam, and on a path under 450 kbit/s no train was ever sent. With those mended, calls whose direct path falls went from 23.0% to 22.1%.

## Left to do

Two networks are never added together, though on `walk-in` their sum would often be sharper than either. With late
feedback, the first seconds on a new network are mush, which is most of `handover-stale`.
