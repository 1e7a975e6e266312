# When the way back stalls

*This describes the first sender (`008c406`). Its design was replaced: see [legs](legs.md).*

**Problem.** On the recordings, one way, a call has 3% bad seconds. We had never put a recording on *both* directions of a
relayed call at independent moments, which is what a phone on 4G really has. There it had **27%**.

The control was the same call with a clean way back: each stream then had 8.5%, where it had 20.1%. So more than half of the
damage came from how we behaved when *feedback* stalled, on a link that was itself still good. We sorted every bad second by what
else was true in it, read a dozen from each large class, and measured what each cause was worth by removing it outright.

| Cause | Worth, at most | Cure |
|---|---|---|
| A satellite's delay jumps about, and passed for [neighbours](sharing.md). We yielded to nobody, down to a third of the link. | 2.1 points | A real queue fills and drains smoothly. Delay of up to five times its own roughness is put down to the path. |
| Reports took a tenth of a thin link. | 1.9 | They take 3% and come at least every 90 ms, where it was 5% and 60 ms. This won only 0.4. |
| Each stall set off probes, and trials of other relays, which lengthened it. | 2.0 | Bursts of probes back off. A link that wavers is no reason to try another relay. A relay that still answers gets 600 ms. |
| [The hedge](two-way.md) believed in a common fade after one coincidence. | 1.4 | It waits for two, and never stops the video for more than 500 ms. |
| After 250 ms of silence we fell to the floor, in case the relay had died. | 0.8 | Only once the media has really left the relay. |
| With late news, we sent all that the forecast allowed into a link that wavers. | | At most 0.7 of its recent rate, or 1,400 kbit/s: 0.5 points here, and 0.9 with feedback 1 to 2 s late. |
| While feedback was too slow for a resend, we protected against 2% loss that had not happened. | | A link that wavers must now have 2 Mbit/s to afford it: 1.2 points, on 400 other calls. It was the only one of 17 constants that two-way calls wanted changed. |

Without the last row, on those 600 calls: 20.1% to 14.7% for a stream, and 27.1% to 20.1% for a call. They were our tuning set;
[results](../docs/results.md) has fresh ones, from

    harborline sweep --two-way 500 TRACES

**What it costs.** Time frozen rose from 13.6% to 14.6% and audio lost from 11.7% to 12.6%, dark seconds included. Sending less for a
wrong reason had sometimes kept the queue short when a real outage came. Where both directions fade together, the warier
hedge costs about as much as it gains elsewhere. We chose by the number.

## What failed

- **Putting all roughness down to the path.** Three calls on one link make each other's delay just as rough as a satellite's, and went from 0.2% to 4.2% bad
  seconds. We had checked TCP and forgotten this, and a long test caught it. Calls also break up each other's trains, which a satellite
  does not, so the bar is higher where trains are noisy. That gave back 0.6 points of the gain above.
- **Holding every wavering link to 1,400 kbit/s under late feedback.** The simulator was content. With real processes, timing alone makes a fast link
  seem to waver, and `relay-faults-stale` lost a quarter of its bitrate. A quarter of the room is now always allowed.
- **Slowing reports while our own queue is long, or while nothing arrives, or taking turns between two relays.** The reports were visibly a large part
  of what drained, and none of the three changed anything.
- **Sending less on every long and wavering path**, late or not: 3.27% to 3.21% one way, and worse both ways.
- **Leaving a direct path sooner** for a relay, by shorter rests between trials or a lower bar: no gain in 800 calls.
- **Ten times the probes on a second network** would gain 0.5 points of 5.1 on `--pairs`. The budget is 2% of the bytes, so we left it.

## Found on the way

A receiver's clock that ran 60 ppm fast was enough to make an empty link look shared, all call long: the least delay of the last
ten seconds was a millisecond out of date, and every packet seemed to have waited for it. The limit that followed was seldom
reached, so no figure showed it; we saw it in a column of a trace that we were reading for something else. That floor now rises as fast as clocks can drift.

Against TCP, our own packets arrive spaced by TCP's. We counted those gaps as the link's rate, so the less we sent, the slower the link
looked. Only trains now measure a shared link. On 2 Mbit/s with a queue of 200 ms, bad seconds fell from 11.5% to 0.3% (10 seeds).
Its test had passed on a lucky seed; it failed after an unrelated change, and 60 seeds showed that the fault was old.

## Second attempt

We sorted the bad seconds of `--two-way` again. A third of the calls cross a Starlink recording and have 36%; the rest have 13%. Of those 13 points, 3.5 are the second
after an outage, 3.0 a dark way back, 1.4 set-up, and 4.6 dips too short to be dark. Clocks that nobody vouches for cost 1.6 points there, and 3.8 on Starlink.

One change paid: a wavering link is filled less when news of it takes over 85 ms (`plan/distant.go`). It is worth 0.8 points, and **costs 3% of the bitrate**.
With the round's other changes, 1,200 fresh calls (`--seed 700001`) went from 19.9% to 19.3%, and from 980 to 944 kbit/s. Their worst 5% stayed at 81 to 82%.
The first 300 alone gained only 0.25. One way nothing moved: `recorded/` is 3.2%, and `--draw 200` on those seeds went from 3.98% to 3.92%.

None of these gained more than 0.35 points, on 150 to 400 calls, where seeds alone move that much:

- Frames sent on the chance that a stall is over; no audio in a long stall; never skipping on a wide link; ignoring old news of a dip.
- Video for 8 or 30 s into a silence, and not 3. No hedge. No yielding to neighbours. The relays' clocks on every path.
- A cap of 1,350 kbit/s on every call, which costs a fifth of the bitrate.
- On Starlink, regular restarts and standing repair against bursts, which were both worse.
- A search over 16 constants.

On `lossy-starlink-down`, most bad seconds that we read follow an outage, or have 60 to 90% of loss, or a dip that is over before we hear of it.

A thin link spent all its allowance for probes on ticks, so it never sent a train to a network that appeared later, and stayed at a tenth of what it
could have had. Such a network may now overdraw. That is 0.3 points on random calls with two networks.
