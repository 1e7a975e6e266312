# A real encoder: the gateway, and the comparison with Chromium

The controller was tuned on an encoder that obeys each order on the next frame. A browser's does not. It takes a rate
and not a size, its frames range from a fifth to three times their share, it needs about seven frames to come down, and
it cannot skip a frame that it has made. The question was how much of the gain survives that.

## Result

Chromium 156 films the same generated scene, over the same shaped link, on its own WebRTC (`lab --peer chromium`) or
through the gateway (`lab --encoder chromium`). One run of 60 s each, about 20 at once on an otherwise idle machine of
32 cores. The first three columns are avoidable bad seconds, in percent.

| Link | Chromium | First gateway | Gateway | kbit/s, Chromium / gateway | Audio lost %, Chromium / gateway |
|---|---|---|---|---|---|
| 11 synthetic links, mean | 44.2 | 9.2 | **4.2** | 1206 / 1526 | 8.2 / 0.9 |
| 25 recorded links, mean | 55.5 | 11.6 | **10.3** | 730 / 1097 | 8.1 / 6.4 |
| `steady` | 0.0 | 0.0 | 0.0 | 2297 / 1910 | 0.0 / 0.0 |
| `cliff` | 43.1 | 3.5 | 8.6 | 976 / 1282 | 13.8 / 0.8 |
| `stale-cliff` | 72.4 | 19.0 | 8.6 | 628 / 1199 | 16.1 / 4.5 |
| `loss-burst` | 53.5 | 1.7 | 1.7 | 1242 / 1775 | 4.1 / 0.0 |
| `severe` | 69.0 | 37.9 | 13.8 | 715 / 945 | 23.7 / 1.6 |
| `3g-down-evdo-drive` | 90.0 | 6.7 | 23.3 | 88 / 242 | 2.9 / 6.1 |
| `4g-down-nyc-walk` | 96.5 | 53.5 | 55.2 | 424 / 980 | 0.0 / 0.0 |
| `lossy-starlink-down` | 100.0 | 76.2 | 81.0 | 17 / 266 | 29.4 / 38.2 |

The requirement was half of Chromium's figure and the aim a fifth. Both sets meet the aim. Single rows are noisy: four
runs of `cliff`, across versions, gave 3 to 9%. The steering was tuned on 14 of these 36 links. Chromium ran with its
defaults; an earlier study with other code and another scene found 41% on `cliff`, against 43% here.

What is not met:

- **The floor.** On `severe`, three of five runs broke it, each first with a gap of 1.2 to 1.5 s where 1 s is
  promised. The first gateway broke it in all 13 runs. We suspect the frames that the encoder still makes at the old rate
  after the cliff, which must all be repaired through 30% loss since each leans on the last. It was later [traced and mended](floor.md).
- **Bitrate on a good link** is under 98% of Chromium's on `steady` (83%), `sat-up-starlink-drive` (86%) and
  `wifi-dining-hall` (94%). The plan answers each large frame with a low order, and the encoder undershoots a moving target.
- **Audio loss** is over 2 points above Chromium's on `3g-down-evdo-drive` and `lossy-starlink-down`.
- `4g-down-nyc-walk` never freezes, but hovers just under the 1,000 kbit/s that counts as sharp.
- The score counts bits and not pixels, so halving the picture is free. Chromium's own scaling gets the same gift.

## Design

| Question | Options | Choice, and why |
|---|---|---|
| How does the rate reach the encoder? | REMB; or `setParameters` from the page. | The page. REMB only caps Chromium's own estimate, which climbs 8% a second. The answer pins that estimate high and leaves out transport-wide feedback. REMB remains for other clients, and was not measured. |
| A frame that the plan wants skipped | Drop it and pay a key frame; send it anyway; or never encode it. | The page keeps pictures from the encoder. Up to three that were already in it are sent anyway. |
| Whose token? | One given to the gateway at its start; or WHIP's bearer token. | The bearer token, so the gateway has no secret of its own and the coordinators are the only judge. |
| A viewer that starts late | Keep every frame since the last key frame; or ask the sender. | Ask. Key frames can be minutes apart. This added `Call.AskForKey` to the SDK. |

The sender's logic did not change.

## What was tried

Avoidable bad seconds in single runs on a shared machine. None of the losers was committed.

| Steering | `severe` | `4g-up-att-drive-2` | `4g-down-att-drive` |
|---|---|---|---|
| First: an average of the orders, quicker down than up | 31 | 22 | 14 |
| Rise more slowly, and sink during holds | 40 | 14 | 19 |
| Halve the picture under 500 kbit/s | 19 | 6 | 5 |
| Both | 17 | 6 | 4 |
| Both, falling gently, with a loop that corrects the encoder's error | 31 | 6 | 4 |
| Both, less flapping, and less rate after a hold (kept) | 33 | 14 | 7 |
| That, asking for 20% more | 41 | 28 | 9 |
| That, with an arithmetic average in place of a geometric one | 48 | 11 | 5 |
| That, with every rise limited and a floor of 200 kbit/s | 24 to 38 | 25 | |

- **Halving the picture** mattered most. Chromium did not scale down by itself under our changing target, and at full size its
  rate swung between 100 and 1,800 kbit/s on a link of 400.
- The rows above the kept one score better, but changed size up to three times a second. Returning to full size costs a key
  frame of 30 kB, the plan answers with holds, and the picture was halved again. Orders are now ignored for 12 ticks after it.
- **After a hold, frames were huge**: 57 kB on a link of 400 kbit/s. The encoder shares its rate among the frames
  that it saw in the last second, so the target is now scaled by their share. `stale-cliff` was frozen 13% of the time, and is now 5%.
- **Under 30% loss the forecast leaps** to three times the link whenever the link idles. The synthetic encoder is corrected a frame later,
  and a real one is not. Limiting every rise hurt the mobile links, so only a rise under severe loss is limited. With four seeds each,
  that took `severe` from 14, 17, 28 and 31% to 5, 9, 12 and 16%.
- One batch was thrown away: the lab reported that the machine had stalled, and even `clean` scored 33%.

## Later: for other people's tools

Browsers became [parties by themselves](browser.md), so the page went. Its half of the steering is now only the lab's encoder.

- **H.264.** A call does not name its codec, and a watcher's offer is answered before the sender's first frame. So the gateway accepts
  both codecs, tells them apart by a key frame's first bytes, and picks the payload type then. pion's tracks keep to one codec, so this took a track of our own.
  It puts the newest parameter sets in front of a key frame that lacks them, so that a late watcher can start.
- **GStreamer** failed on the default address, which had only a loopback candidate. Media now has a port on every address; requests stay on loopback.
- **Other origins** are all allowed. There are no cookies, so a page can do nothing without a token of its own.

## How a tool's frames are dated and counted, at `52c6befe`

**A tool's frames are dated by its RTCP sender reports,** which give a timestamp its date by this machine's clock. They are only the tool's word, so
receivers get `Frame.Assumed` as `Unbounded`, and ledgers count these frames in `played_assumed`. Until a report has come, or while by them a frame is over 400 ms old, nothing is sent, and `/status` and the log say why. A browser is asked for a report, and
sends it at once. FFmpeg and GStreamer send one within about a second. A GStreamer program must handle latency messages, as `gst-launch` and the script do, or its reports are wrong.

Many tools report a backlog as fresh while they send it. So a frame is also at least as old as it is behind the one that came soonest, by their timestamps.
A backlog that a tool begins with shows by coming faster than its timestamps run, so nothing is sent for the first 200 ms, nor until 200 ms after frames last did that.
If they gain less than a tenth, but over a fiftieth, that shows only after some seconds. Nothing is then sent until a second after they stop gaining.
Timestamps may step back, start again or jump: that neither makes a backlog nor clears one.
A tool whose timestamps fall 400 ms behind the clock for good, as when it stops them while muted, must be started again. A browser's may, since they count samples:
its reports are believed once its frames have been behind for a second.

**A frame counts as played if it was sent within 400 ms of capture** to a watcher that is connected, asked for its kind, offered its codec, and was sent all that it refers to.
Any other is lost, in both ends' ledgers: with no watcher, every frame is. That is all that the gateway can know. WebRTC does not say what a tool decodes or shows, or when,
and a tool that is killed looks connected for up to 5 s.

- A picture that is too late to show, but that later ones refer to, is sent as VP8 with `show_frame` cleared, so that no decoder puts it out. Chromium then asks for a key frame; Firefox and GStreamer need none.
  H.264 cannot say so: there it is not sent, and the picture stands until a key frame comes in time. So on a long or thin link use VP8, and keep key frames small.
- A tool that is behind by the same time from its first frame on, and reports otherwise, sends the same packets as one that is in time. So does one that catches up by under a fiftieth of the time.
- A browser's sender reports may lag by as long as its machine has slept. Its page must then be opened again.
- A tool whose own connection to the gateway has failed must make a new offer, since there is no ICE restart. Chromium's fails if the gateway is paused for about 17 s. With a new offer the picture was back in a second.
