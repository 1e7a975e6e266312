# Start a picture within a window

**Problem.** [The pause](sound-first.md) saved the sound of a thin link only after 10 to 25 s. A picture starts on a guess of 800 kbit/s, and the news that would stop it waits behind the other party's picture.
In the lab, a call of 40 s lost 29% of its sound at 100 kbit/s, and about 60% at 64. The musts are 3% and 5%.

**Choice.** Each receiver's picture starts at the floor, within a window of 3,500 bytes: one key frame. No more video goes until there is news of that (`send/opening.go`, `egress/window.go`).
A deep queue at under 126 kbit/s pauses the picture at once. It needs no hint, so it serves pages and direct paths too, and it replaced the wary start. It is the feature `window`.

## Figures

Sound lost in the worse direction from the third second on, in calls of 40 s. The link is thin both ways, with 75 kB of queue and a round trip of 120 ms to the relay.

| In the lab, on a busy machine | Before | With the window | And with `calm` |
|---|---|---|---|
| 100 kbit/s, three runs | 29% | **0.4, 0, 0** | |
| 64 kbit/s, three runs | 57 to 63% | 5.2, 6.3, 6.0 | **4.2, 3.6, 3.4** |
| A fourth run of each, on cores that we had overloaded | | 2.6 at 100; 17 at 64 | 17 at 64 |
| 32 kbit/s, one run | | 47 | |
| Two pages at 100, one run of `fdc5a4fa` | | 0.8 | |
| Two pages at 64, likewise | 60 to 74% of 30 s | 22 | |

So the aim is met at 100. At 64 the must is met only together with `calm`, and not in pages.

Simulated, with 2 ms of jitter, and the mean of six seeds that were tuned on. "Bucket" lets 1,500 bytes pass at once, as the lab's shaper does.

| Link, kbit/s | 100 | 100, bucket | The same, direct | 100, 10 kB of bucket | 64 | 64, bucket | 64 up only; down only | 48 | 32 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Sound lost, % | 0.2 | 0.0 | 0.3 | 1.4 | 5.8 | 2.5 | 1.3; 2.2 | 11 | 38 |

With the feature, SP3 and SP6 no longer show, and in SP4's group at 100 kbit/s the loss falls from 38% to 10%.

## Each change by itself

Simulated with the bucket, four seeds. Each row adds to the one above.

| Change | At 100 | At 64 |
|---|--:|--:|
| A window of 6,000 bytes, and greetings every 80 to 160 ms | 1.5 | 19 |
| Overdue news never lifts the window at once, however clear the way back seems | 1.5 | 12 |
| 3,500 bytes, greetings every 150 to 250 ms (later 70 to 200, which did as well), and a burst before each trial | 0.6 | 9.1 |
| No probes at the start; no beats beside sound; the least sound until the window has drained; fewer reports and repeats | 0.0 | 3.9 |
| Sound's room follows the rate of short queues | 0.0 | 3.6 |
| Behind a queue, Presence every 400 ms and no second copy; only a deep queue pauses | 0.0 | 2.4 |

Two more showed only in the lab. Sound's room had crept past the link's rate, since a bucket hides that, and lost 5 points later in the call. And a second with no answer made the router dial TLS to two relays, through the same queue: 1 to 2 points at 64.

## What failed

- **"If the peer's media comes promptly, overdue news is only late feedback."** The peer may not have begun, and its first packets set the mark that lateness is judged by.
- **Pausing on the last rate, or at up to 158 kbit/s.** On 250 of the population's calls, six more were blank. Radios begin in fades, and the way back from a pause is slow.
- **A shortcut back for those:** straight to the picture after one burst, or to a second window (`e7fa29c5`). Buckets passed both, and lost 5 to 23% of the sound. The population gained nothing, once only what was clearly thin was paused.
- **Trusting the estimator's level, with any queue.** With 15 ms of jitter a link of 3 Mbit/s reads as 45 kbit/s. A window must make a queue of 0.2 s on a link that is really thin, so that is now required. Two such calls in 48 are still paused for a few seconds.
- **Taking the width from a burst's first sample.** That is half the bucket's, and read 107 for 64.

We had guessed that the picture was nearly all of the first queue. At 64 kbit/s it was under half. Greetings, probes, beats, Presence and false alarms were the rest, and they also took two thirds of the link while the queue should have drained.

## What it costs

A picture reaches its rate one round trip later, which is scored only in calls that take long to set up. Only the start differs, so it was measured on 900 of the population's calls cut to 12 s.

| | Bad seconds a call | Sound lost, % | kbit/s | Calls with a gap over 3 s |
|---|--:|--:|--:|--:|
| Without | 0.92 | 4.45 | 1,383 | 49 |
| With | 0.99 | 3.98 | 1,379 | 50 |

That is 0.07 ± 0.06 s, or **0.1 points** of a whole call, and 400 other calls gave the same. It is small but not nothing, **so the feature is off.** We would turn it on: sound comes first.
Quicker greetings did not win it back. It was not measured with `--plain-encoder`.
With it on for real parties, the long tests of the SDK, the phone, the recorder and the gateway passed, but for one of the fleet's page, which makes no call. The browsers' and the lab's were not run so.

## Still open

- **Pages at 64 kbit/s** lose their first 10 s. Setting up takes them 2.7 s and 20 kB each way, and leaves a queue before any media.
- **The watches at two more coordinators** take 5 kB in the first seconds. `calm` removes them, which is worth a point at 64.
- **At 32 kbit/s** a call works from about its 15th second. Until then requests and Presence take half of the link.
- **In a group at 64 kbit/s,** two others' full sound does not fit. It cannot be thinned for one receiver while there is one encoding. At 100 it all but fills the link, so each burst costs up to 3 s of sound. Bursts are 16 s apart there.
- **Between 160 and 250 kbit/s behind a bucket,** 2 to 15% of the sound is lost, with the window or without. One train that passes the bucket takes the level from 244 to 1,012 kbit/s. That is the estimator's to mend.
- A fall in mid-call, and a policer, are as they were.
- Once the feature is the default, delete `thinness.windowed` and the rules for paths without it.
