# A report's score agrees with the records

**Problem.** An independent review stored a call in which nothing played with 0 bad seconds, and a still screen that played with 19 of 20. An unplugged camera
counted against the network, and an application was never told that the other party was there but could not be reached. Nothing compared a report with the records, so nobody had seen it.

| The receiver believed | In truth | Now |
|---|---|---|
| A stream begins when the two meet | The worst calls never meet | It begins when both had dialled, by the bounds on the sender's clock |
| Sound is lost when it is ruled lost | An outage's verdicts all come at its end, and fell in one second | Each missing frame counts in the second of its capture |
| A freeze spoils the seconds after it has lasted 200 ms | It spoils the one that it began in too | Seconds stay open for 64 s, and are summed up later |
| Under 135 kbit/s is mush | An encoder may have nothing to say | The sender marks a frame that is under three quarters of its order as *sated*. A second of mostly those is not mush |
| A missing picture is the network's fault, unless `CameraOff` has arrived | Sources stop unannounced, and the word comes late | The sender says since when a source has been off, or has given nothing for a second |
| A sender is there until it says that it left | It may have crashed | Those seconds are bad, and also `unsure_seconds` |

`check` now holds each simulated report against the records, to within one second of each kind, and `sweep` prints `MISREPORTED` where they differ.

## Figures

No report was out by more than a second in 1,000 calls of the population (`harborline sweep --population 1000 --seed 35001`), in 300 random calls with faults (`--chaos 300 --seed 33001`),
or in 65 of the scenarios. Before the ledger told the score when a sender had left or vanished, 42 of 400 random calls were. The check leaves out a pair of which either party joined twice.

390 streams of 120 calls of the population (seeds 34001 on), once. The two builds' senders differ a little, so each is set against its own records.

| | Bad seconds in reports | Frozen or broken in the records | With the judge's mush | Streams that reported over 1 s fewer than were frozen or broken | Over 1 s more than the judge |
|---|---|---|---|---|---|
| `833328a` | 1,395 | 1,424 | 1,990 | 27 | 10 |
| Now | 1,526 | 1,402 | 1,849 | 0 | 13 |

So a report finds about a quarter of the seconds that are only mush. It cannot find the rest: the judge's mush is a picture under half of the link's true room, which no party knows.
The last column was not traced. A picture under the floor on a link that has no more room is mush only to the report, which may explain it.

The review's calls of 15 s, with real programs. Twelve seconds are scored.

| | Bad seconds before | Now | The application hears |
|---|---|---|---|
| Control | 0 | 0 | |
| The relay is lost at 3 s | 12 | 11 | `Reach` |
| No path until 12 s | 0 | 12 | `Reach` with `Unmet` at 5 s, then that it is reachable |
| No path at all | 0 | 12 | `Reach` with `Unmet` |

Avoidable bad seconds over 500 calls, by the outside judge, moved by -0.01 ± 0.18 points, with the marks in the frame's header. As they are now, a call with no pause sends packets of the same sizes as before.

## Options

**Which grid.** Scoring sound by our own clock needs the one-way delay, which is unknown by up to half a round trip, and near 10% loss that flips seconds. So sound is scored on the
sender's own seconds, and pictures on ours. Each count is then exact, and only their union is blurred, by up to half a second.

**Silence at the end: bad or unknown?** A crash and a lost path look alike. Calling it unknown would score a network that dies for good as a fine call. So it is bad, and the doubt is a count beside it.

**Where to mark a frame.** The first try put two bits beside `skipped` in the frame's header. That is one byte more after 32 skipped frames, which is enough to change a simulated call.
The packet's tag had two spare bits, and costs nothing. I also blamed that byte for seven long tests that had begun to fail. They failed with the same figures without it: the one that I bisected began with a longer Hello.

**Telling sated at the receiver.** No order is under 150 kbit/s, so a very small frame shows by itself that it is sated. But a screen at 20 small frames a second, ordered at 1,000, would still be mush. Not built.

**Announcing a party that was never met as a `Peer`.** Pages would have needed no change. But a `Peer` has proved its name, even against the coordinators, and `Send` reaches it. So it is a `Reach` with `Unmet`.
No path and a wrong `Secret` get the same event, since a path that works one way also brings packets with which no keys are agreed.
With a wrong `Secret` not even the other's goodbye can be read, so its stream is all bad and all unsure, and it is said to have `Left` only once its hang-up has given up waiting.

## What an age rests on

Two ages cannot be known, and the product used to assert them.

- A satellite, and a short link with a standing queue and an offset clock, deliver the same packets at the same readings. `Frame.Assumed` is what the declaration took off `Age`, so their sum holds either way.
- A delay before a WHIP tool's timestamp changes no byte that it sends. The gateway marks its frames *secondhand*, and their `Assumed` is `Unbounded`.

A ledger's `played_assumed` counts the frames that were in time only by such a word. A page hands over no frames, so that count is all that it shows.

## Limits

- Sound that the sender itself skipped for under a second, or while it was held up, is not broken audio in a report, though it is to the judge. A silent Opus encoder skips just so.
- A second in which a source was off for any part is not judged for that kind.
- An encoder that fails for over a second looks like a camera that is off. Those seconds are in `camera_off_seconds`, and are not hidden.
