# A call in a page that is interrupted, on devices that fail

**Problem.** Independent reviews used the page as a phone would, and built products on the API. A suspended `AudioContext` ended sound for good,
and then video. Half of the sound was lost with a large buffer. Echo was -1 dB with one canceller. The package failed under Vite and esbuild.
Nearly all had one cause: the page believed that whatever it had set up went on working. Now `Call` looks at its card and its tracks ten times
a second, and a watchdog at each codec.

No phone was used. Each fault was brought about by script, in Chromium 156 on four cores of a busy machine, and each figure is one run unless it says otherwise.

## Envelopes, when the sound card stops

RTP's envelopes are frames of silence from the `AudioContext`, so they stop with it. Each link has a stock of a few seconds.

| | The picture's longest freeze |
|---|---|
| Before: a link with no stock is still heard, so the endpoint stays on it | 19 s, by the review |
| A link with no stock is not heard | Over 3 s, after failing over through each relay's stock |
| **When one runs out with the card stopped, all RTP is dead, and the search for a path starts afresh** | 0.2 to 0.5 s in three runs |

Once the card may run again, sound was back both ways in 0.42 s after a stop of 3 s, and 0.20 s after one of 12. After the whole tab was stopped for 5 s, or 25, everything was back in 0.26 s.

The second was our first guess. But the endpoint waits 4 s before it tries TLS on a network that has worked, and 0.4 s on a new one.
Not tried: silence from a `MediaStreamTrackGenerator`, which needs no card. It would keep RTP through an interruption, but only in Chromium, so the rule above would stay.

## Large sound buffers

A card asks for a whole buffer at once, and the worklet dated each quantum by `Date.now()`. So a burst of 186 ms had one time. The microphone's blocks were all due
together, and the loudspeaker's were over 80 ms late by the next burst: that was the half lost each way, which the review had not traced.

The review proposed adding the burst to the cushion. That mends the clicks, but not the microphone's dates, and the Worker has to be told the burst.
We gave the worklet a clock: samples played, plus the least that the date has lately been ahead of those. Both directions go by it, and deadlines still go by the date.

| Samples in a burst | 1,024 | 2,048 | 3,072 | 3,840 | 4,096 |
|---|---|---|---|---|---|
| Clicks a second before, in the review's virtual card | 0 | 1.6 | 3.1 | 12.5 | 2.3 |
| After | 0 | 0 | 0 | 0 | 0 |

In Chromium on PulseAudio, over 10 s, the sound played each way went from 51% to 100% with a buffer of 186 ms, and from 97% and 99.6% to 100% with 93 ms. Our first test of this passed
on the old code too: Chromium's fake card ignores the buffer's size. A burst at each end comes out of the 400 ms, so two cards of 186 ms leave no time for a network.

## Echo

The standard promises only that WebRTC tracks are cancelled. We play through two peer connections in the page when the microphone's canceller is `remote-only`,
or is `true` in Chrome on Android with no `all` on offer. The second rule is from our recollection of Chromium's source, and has never run on a phone.

In a PulseAudio room whose microphone hears its loudspeaker at full strength, over successive 2 s:

| | Echo against the voice, dB |
|---|---|
| No canceller | -0.7 |
| `remote-only`, played directly | -0.1 to -1.5, for a minute |
| **`remote-only`, through the loopback** | -12, -34, -52, -60, -62, -62 |

Its jitter buffer held 60 ms, so it is not used where the canceller hears everything. The first version never played: it was fed only once it had been heard, and a
destination with no input makes no packets. It fell back to the card without a word, as it is meant to, and only the room showed that.

## Codecs

A codec is given up when it errs twice in 5 s, or has given nothing back within 200 ms for 2 s. Under a shortage of CPU every codec is slow, and changing would only cost key frames,
so a late frame is forgiven if the codec's queue shows that it was busy. One that is given up goes to the back of the list, since what ailed it may pass.

The receiver adds `bitstream_restriction` to an SPS that lacks it. Doing so there, and not at the sender, covers native parties and the gateway too.
No hardware decoder was at hand: the test shows that the field is written, and that Chromium decodes the result. FFmpeg read four of x264's sets the same after it, and decoded the same pictures.

## Blaming the processor

A starved Worker delays packets and their answers, which the sender takes for a slow link. We measure how late the Worker's timers are.

| Parties, on four cores | 2 | 3 | 4 |
|---|---|---|---|
| Mean lateness, ms | 3.1 to 3.2 | 3.5 to 5.5 | 17 to 20 |

We had guessed 5 ms for the threshold, which would have blamed a healthy call. It is 10.

## WebKitGTK

The review sent 0 of 452 pictures from it. With the changes above it sent 30 a second and all of its sound, until it was sent a picture. Drawing then took most of the Worker.
Where a draw usually takes over 12 ms, drawing now gets a quarter of the time. Two runs of each, the last 6 s:

| | Its sound heard | Sound that it played | Its pictures seen, a second | Pictures that it drew, a second |
|---|---|---|---|---|
| Before | 75%, 78% | 61%, 61% | 12, 9 | 27, 26 |
| **After** | 100%, 100% | 96%, 100% | 24, 26 | 17, 25 |

On the call page itself, which also composites a preview with no GPU, a third to a half of the sound got through on those cores. The page then says that the device is too busy.

## The package

Vite and webpack find a Worker only where `new Worker(new URL(...))` is spelt out, and esbuild not at all. To work under esbuild with nothing copied, the module would have to be inlined,
as 9 MB of base64 or a second build. We chose an option, `files`, and an error that names it. The second Worker, a metronome, moved into the first, so that there is one to find.

A wrong address that does not answer cannot be told from being offline, and `join` promises to keep trying. So that is a trouble, and only an address that is malformed or has another server is an error.
Whether a link has expired is asked of the coordinators, since a phone's date may be wrong.

## A starved page at full rate

The test of a device that is short of CPU passed on four cores, and failed on 32 idle ones. There a Worker that is blocked for 120 ms of every 150 still sends 2,500 kbit/s, and `quality` said "full rate" of a picture that jerked.
The processor was blamed only when the rate had fallen. It is now also blamed when the Worker's timers are late by more than a frame on average. The test is unchanged.
