# A browser as a full party

**Problem.** A browser could call only through a gateway on its own machine, so no clinic could open a link. We had thought that no
browser could run this controller. An outside study built it for WebAssembly and showed otherwise, which left the question of how its packets travel.

## The transport

A page has no UDP socket. These are the study's figures, from a throwaway spike with the endpoint of `008c406`: a call through 12 s each of a clean
3,000 kbit/s, 400 kbit/s, clean again, 5% loss and 12% loss. We built only RTP and the WebSocket, and did not repeat the others.

| Upward | Bad seconds of 58, three seeds | Video at 12% loss, kbit/s | Why |
|---|---|---|---|
| Plain UDP, the control | 1, 1, 1 | 2,210 | |
| **Inside RTP audio** | 1, 1, 1 | 2,170 | Audio is neither paced nor limited |
| WebTransport datagrams | 14, 19, 17 | 530 | QUIC takes random loss for congestion, and a page cannot stop it |
| WebSocket | 24, 24, 24 | 220 | So does TCP, and it holds up all that follows a loss |
| Data channel, unordered | 37, 36, 36 | 200 | So does SCTP |

**Choice:** RTP, and a WebSocket where that brings no answer. The endpoint already turned to TLS when UDP was silent, so the
fallback needed no new logic: the driver maps one to a peer connection and the other to a socket, and the relay treats a WebSocket as a TLS lane.

Three things differ from the spike:

- **No offer is sent.** The page makes up the relay's answer, as libp2p's WebRTC Direct does. That saves an HTTPS exchange with each relay, leaves no SDP
  to parse, and needs no public certificate for RTP. The relay starts DTLS, so a connection is up in two round trips. It uses pion's STUN, DTLS and SRTP without a peer connection.
- **Envelopes are stocked.** Encoding 600 frames a second for each of three relays would have been most of a core. Frames keep for as long as the Worker holds them,
  so the senders run only while the stock is under 400, and they encode G.711 in place of Opus. A standby sends a packet every two seconds, and so costs nearly nothing.
- **WASI in place of `syscall/js`.** The module has no goroutine or timer, and needs no script from the Go distribution. The coordinators are called with `fetch`.

### If a browser stops allowing the envelopes

Nothing promises that a transform may put 1,140 bytes in an audio frame, or hold frames for a minute.

| What it does | What happens |
|---|---|
| Removes transforms, or drops what we write | UDP seems blocked, and the call goes by WebSocket after 0.9 s. A test removes the API to show it. Calls go on, as well as before on clean links and much worse on lossy ones, as in the table. |
| Paces audio, or limits its rate | The endpoint sees a narrow link and sends less. It would **not** turn to the WebSocket, which might then be better. |
| Drops only large frames, or old ones | Small packets pass, so the path seems alive and lossy. This is the worst case. If it drops the largest, [the call turns to the WebSocket](bugs/large-envelopes-dropped.md). |

CI calls between the current Chromium and Firefox, and fails unless the pictures came by RTP, so we would learn of any of these from Debian's next version. The
next best is then WebTransport with the server's congestion control taken out, which the study found as good as UDP downward but not upward, or `RtcTransport` if that ships.

## The encoder

The sender orders each frame by what the path could take that instant, and its simulated encoder obeys. Real ones do not.

**Chromium's H.264 seemed to follow a rise only over 10 to 20 frames.** After a key frame it made a quarter of what was ordered, the queue emptied, the
orders climbed, and it caught up just in time to overflow the link. Our first remedy was to ask for at most 1.2 times the recent bitrate, which on one steady
link took bad seconds from 47% to none. On the population it was most of what browsers lost to native parties: 6.8 seconds of mush a call against 1.2.

**The cause is a debt.** The encoder is OpenH264, whose rate control carries what a key frame overspent into the next frames, and counts it in frames. The sender orders
a key frame at a sixth of the rate, the smallest that it can make is still eight frames' worth, and the debt grows with the bitrate that follows. So the key frame is paid for twice.

Calls in browsers were too slow to tune on, so we put the same library, with Chromium's settings and the lab's film, into a throwaway build of the simulator. On the call that we
checked it had 30% bad seconds where browsers had 28%. These are 40 two-party calls of seed 11, where differences under a point are chance:

| What the encoder is asked for | Bad seconds, lag learned | Lag fixed at none |
|---|---|---|
| At most 1.2 times the recent bitrate, as it was (`79c94dc`) | 16.6% | |
| The order | | 11.7% |
| The order, and at least 400 kbit/s for a key frame, to limit the debt | 12.1% | 11.7% |
| The same, and never changing size but at a key frame | | 11.5% |
| The order over the root of its yield (bytes made over bytes asked for, lately) | 11.2% | 9.9%, with that least rate |
| **The order over its yield** | 9.5% | **8.7%** |
| The same, over the yield to the power 1.3 | | 9.3% |
| The same, if scene changes made no key frames, which a page cannot arrange | | 8.1% |
| For comparison: the simulator's plain encoder | 9.5% | |

**Choice:** divide by the yield, and tell the endpoint that the encoder is `Prompt`, since it took the small frames after a key frame for lag. The correction is held to a factor of two (9.0%),
because a still scene looks like a poor yield and the first movement then overshoots. What is left is mostly time: a picture takes 14 ms from the page to the endpoint, and 12 ms cost 1.4 points in the simulator.

**Firefox's VP8 makes a key frame at each new bitrate,** of 16 to 33 kB whatever is ordered. Changing the bitrate seldom still cost 17 key frames in 8 s. It
is now left at 1,000 kbit/s and told that its frames last longer or shorter, which gave 430 kbit/s for 400 and 170 for 150, with no key frame. It follows slowly. In CI's call through a
cliff it had about 30% bad seconds under the cap, and 18% in one run without. **Its H.264** says that it is supported and then holds 58 frames back, so each encoder is tried before it is trusted.

## What is still missed

Browsers were to have a quarter of plain Chromium's bad seconds, and have 0.31: 17.5% against 56.7%. **The simulator promised more than browsers gave.** Mush did go, from 6.8 seconds a call to 1.8, where
native parties have 1.5. But broken sound rose from 2.6 to 4.2 and freezes from 2.5 to 3.1, though those are 16 calls and then 30. The cap had kept the sender well under the link, which hid its dips.

- Native parties with a plain encoder have 13.9% on the same calls, which is just a quarter. So a browser could afford no cost of its own, and the rest must come from the sender.
- Its own cost is mostly on links with little time to spare. Encoding takes 14 ms that the plan does not know of, and OpenH264 makes a key frame of four frames' size that nobody ordered whenever the camera swings.
- It needs a quiet processor. The same six calls had 14.3% on a crowded machine and 9.3% later.

Tried, and kept: the yield, no learned lag, a quicker start, and no wait for sound after a freeze. Tried with no gain: a least rate for key frames, fewer changes of size, and a stronger correction.
Not tried: counting the encoder's time in the plan, and a looser cap along with the yield.

## Firefox hangs

Firefox 153's tab deadlocked about a second into one call in ten, and one in three on a loaded machine. **The page had asked for `AudioContext.outputLatency`,** from a timer of one second.

We first blamed the decoder and the peer connections, because the hang came with the first pictures. Drawing in the page (7 of 18 hung) and starting each decoder early (11 of 30) did not help.
The answer was in stacks that we already had. Even with no symbols, four hung tabs had the same addresses: the audio graph and a media thread waited for one mutex, and the page's own thread,
called from JavaScript, waited for a reply in the graph's code. The only thing that our page asked of the graph a second in was the latency. Our reading is that Firefox holds the graph's lock while it asks the sound server, which is waiting for the graph.

A page with only a busy worklet hung the first time that it asked. Without asking it made 44 contexts and never hung, though its tab then closed, for a reason that we did not find.
Firefox is now never asked, and 40 ms is assumed, so lips may be out with a slow headset. **Since then 68 of 68 starts were clean,** two calls at once on six cores. We have not reported it to Mozilla.

## The start

Of 1.2 s to a first picture on a clean link, 280 ms went to greeting a coordinator and 200 to making peer connections. Now the page opens its way to the coordinators
while the person looks at the preview, and makes three connections while it greets them. That left 0.85 s on that link, and took a satellite call from 5.0 s to 3.8.

## What went wrong

- Every relay's DTLS certificate had serial number 1. Firefox refuses a second with the same issuer and number, so it reached only its first relay, and failed over in 4.4 s, by WebSocket. The CI call found it.
- At 320 by 180, Chromium made a key frame at each change of bitrate. We blamed H.264's levels, and moved to 424 by 240, which hid it. It happens whenever a picture is scaled down to exactly
  its own shape, so a usual 720p camera had it at 360 lines, and a shared 1080p screen always. The lab's camera has 360 lines, and never showed it: trying the README's call did. Two pixels are now trimmed.
- A picture that ended a freeze waited up to 170 ms more for its sound. And a still picture, which fills no link, was told that its connection was slow.
- The draft that outlives a closed tab first had ledgers. Being up to 2 s old, they would have made honest accounts `disputed`.
- Most calls began on a WebSocket, since the endpoint gives UDP one round trip's time and RTP needs three.
- Plain Chromium first got a fixed `jitterBufferTarget`. It adds that to a delay of its own, so the target is now steered. Holding frames as long as we do still makes it miss the deadline often, so we also score it with no buffer at all.
- Two browsers and their lab need 3.3 cores. With fewer, pictures are dropped, the encoder takes the jumps for new scenes, and bad seconds rise by half or more, which spoiled three rounds of tuning. A slow phone will meet the same: the only remedy so far is to give up 720p.

The figures are in [results.md](results-to-833328a.md#browsers).
