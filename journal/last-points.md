# Where the last points are

**Problem.** The new sender had 13% bad seconds, where 11 is required and an ideal sender that knows only the past has 5. Chance moves a run by 0.2 points,
which is more than most single changes are worth. So we could neither find the rest nor tell whether we had.

All figures here are for 1,000 calls of seed 21, through a weighted sample of 462 that favours the bad ones. [results.md](../docs/results.md) has seeds that we did not tune on.

## Where the bad seconds were

Each bad second of the 13.4 points was put under the first of these that applied.

| | Frozen | Mush | Sound alone |
|---|---|---|---|
| A TCP flow shares a leg, either way | 0.8 | 0.4 | |
| Geostationary; UDP blocked; late feedback | 0.7 | 1.1 | |
| The first four seconds | 0.3 | 0.1 | |
| The ideal sender fails too | 2.8 | 0.2 | 0.1 |
| Beside a dark second | 0.7 | 0.1 | 0.1 |
| The rest | 3.0 | 2.2 | 0.6 |

## Wrong beliefs

We read the calls that were furthest from the ideal, frame by frame, beside the true rates. Nearly all the gain came from these.

| We believed | What happened | Now | One call |
|---|---|---|---|
| A shaper's burst, once seen, is there for good | A dip looked like one. Probes fitted inside it, so an idle 12 Mbit/s network read as 60 kbit/s for the rest of the call | It fades in 2 s unless it is seen again | 33% → 4 |
| Evenly spaced losses are a policer's | A full queue on a collapsed radio drops like that too, and the limit lasted 40 s | A policer delays nothing, so losses behind a queue are not its | 54% → 17 |
| What another sender leaves of a downlink is free | All three had paused for one queue, and each was offered the others' shares. The queue stood for seconds while each believed it gone | A share is kept for 2 s, with 70% to grow into, and reports and beats come off the top | groups 20.6 → 16.7, with the rest |
| Delay that is not ours is a neighbour's queue | Over TLS it is TCP's own resends | Nothing yields over TLS: TCP does that | 89% → 23 |
| A TCP leg carries what it has carried | An idle one never got the chance | It is given 30% more each second until it is seen to be full | two networks, 1.0 ± 0.3 |
| After a failover, what was in flight is gone | Most alarms are a stalled access link. The sender forgot a full queue, ignored the late reports about it, and sent 2.5 Mbit/s into it for 3 s | The move is undone if the relay turns out alive, and "nothing has come" is news even about forgotten packets | |
| With no news, go on as before | The same, with no alarm | Once news is 0.4 s late, more than a sharp picture is worth nothing | |
| A probe is small | On a share of 250 kbit/s, probes took 15% | None is sent behind a queue, which measures the leg already | |

## Telling small gains from chance

| Method | Error of one effect | Verdict |
|---|---|---|
| One change, one run | 0.25, for a minute of 20 cores | Only for bugs, which one call shows anyway |
| **A factorial trial:** each call runs twice, with about 20 constants each set high or low at random, and then the other way. Effects are fitted by least squares. | 0.08 for all of them, in 5 minutes | Used seven times, on about 100 constants and switches |
| A new random price each half second, fitted against 18 features of the link, to learn a policy | 0.4 | 700,000 samples showed only that bytes are dear on thin links, which the trial then confirmed |

**Nearly every constant is flat, and for one reason.** More caution turns a point of freezes into a point of mush, and less turns it back.

| Change | Frozen | Mush | Bad seconds, ± 0.1 |
|---|---|---|---|
| The low future further down: 1.35 → 2.2 spreads | −0.8 | +0.7 | −0.2 |
| Sharpness worth twice as much | +1.1 | −0.8 | +0.4 |
| Queues dearer on thin legs (kept) | −0.5 | +0.3 | −0.3 |
| Less for bitrate over a sharp picture, on restless legs | −0.3 | +0.3 | −0.1 |
| Sharp judged by the room of the last 2 s | −0.3 | +0.7 | +0.4 |
| Old news of a dip trusted less | +0.6 | 0 | +0.6 |

So the sender is on the frontier of what it knows. Only knowing more, or spending fewer bytes, moves it. In all, 13.4% became 12.1%.

## Wrong guesses

- **That a fall on the way back should not slow the way out.** Call after call showed a freeze of our own making, on a link that was well. Yet weakening that belief cost
  0.4 points of freezes for 0.35 of mush. Calls chosen for failing show a rule's false alarms, and never the freezes that it prevents.
- **That a path with little time to spare wants a lower rate.** It gained 0.06, which is nothing.
- **That copies on a second network are too dear.** A lower price made those calls 0.6 worse.
- **That Starlink's 15 s rhythm is worth learning.** Bad seconds that recur at that period come to 0.15 points, and we could save only some. Not built.

## What is left

| Cause | Points | Why we could not mend it |
|---|---|---|
| The safe bound on a frame's age | 2.3 | [Only a vouched clock](deadline.md#how-tight-can-it-be) removes it. With it, the must would be met. |
| Somebody's TCP flow in a deep queue | 1.1, and a third of the blank calls | It fills the queue past 400 ms whatever we send, and backs off only when that is full |
| False alarms of a dead relay | 0.5 to 0.8 | Measured by not raising any. Waiting longer would break the failover promise. |
| Long outages both ways | most other blank calls | A sender that hears nothing must keep sending, and copies to the standbys. All that waits in the queue when the link is back. |
| Geostationary links with under 15 ms to spare | 0.4, and 4 calls of the worst 50 | A sharp frame takes longer than that to send |
| Feedback that is 1 to 2 s late, on a radio | 0.4 | Nothing is known in time |

## A shaper's burst: short memory or long

Forgetting a burst in 2 s was a mend for links that have none. We then tried it on 200 pairs whose links all have the lab's (`sweep --bucket-bytes`). With none they score 10.3%.

| The burst is remembered for | 1,500 bytes | 3,000 bytes |
|---|---|---|
| **2 s** | 11.5% | 15.6% |
| 30 s, as before; or 60 s once it has been seen often | 13.2% | 20.9% |

On a varying link the largest burst ever seen is too large, so the short memory wins here too. **A bucket of several packets on a radio still costs 5 points.**

## A party's share of a core

`harborline call` takes 7 to 9% of a core on an idle machine, and 5% is required. The same endpoint takes under 1% in the simulator, so the rest is sockets and waking up.
On a busy machine, one run each:

| | User | Kernel |
|---|---|---|
| As it is | 7% | 6% |
| `GOMAXPROCS=2 GOGC=400` | 6% | 7% |
| `GOMAXPROCS=1` | 4% | 4.5% |

So the collector is not the cause, and handing packets between threads is about a third. A library cannot set that for its application.
One goroutine that reads, polls and writes, with coarser timers, is what we would try next. It is not built.

## What each rule is known to be worth

Only the changes together were confirmed on fresh seeds: 13.0% became 12.3% on seed 1, which is half of what seed 21 promised. The rules were weighed one by one on seed 21 alone.

| Rule | Bad seconds on seed 21 |
|---|---|
| More room for other senders; hope for an idle TCP leg; dearer thin legs | −0.2 to −0.3 each, ± 0.1 |
| No probe behind a queue; sharpness worth more on thin links | −0.1 each: **within noise** |
| Undoing a move; no more than a sharp picture while news is late | −0.05, and 0 to −0.2: **within noise.** Kept because they stop a sender filling a dead link for seconds. |
| The fading burst; policers that delay nothing; no yielding over TLS | Shown on the calls that had the fault, and too rare for the mean |
| "Nothing has come" as news of forgotten packets | One call. **Not measured alone.** |
| Playout leaves a driver's timer what it has lately needed, 1 to 21 ms, and not a fixed 5 | **Not measured alone.** We guessed 0.15, from what 10 ms of deadline is worth. |

The last two, and those within noise, are the first to try deleting.
