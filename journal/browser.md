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

## How it works, at `52c6befe`

```
page:    camera, microphone, loudspeaker; the peer connections; the outbox
Worker:  WebCodecs <-> endpoint.wasm <-> RTP or WebSocket ==== relay
```

A browser sends the same packets to a relay's web port. Over UDP each is the payload of an SRTP packet (AES-GCM, payload type 0; the relay's
SSRC is 1). A session begins with an ICE check whose username and password are one random name, and the relay is then DTLS's client. Over TCP each is a
WebSocket message, behind its length. Neither says who the browser is: its tickets do. So a browser at a new address must Join again, as any party must.
An SRTP payload that begins with a zero is sent back, up to ten times a second, once its session has shown a ticket.

**Packets ride inside RTP.** A page has no UDP socket, and each transport that it does have brings a congestion control that fights
ours, except WebRTC's audio. So the page connects to each relay with eight senders of silence. A standard encoded transform holds their
frames as empty envelopes, and the Worker sends a packet by putting it in one. No offer is sent: the page makes up the relay's answer from
its address and fingerprint. Where that brings no reply within 0.9 s the endpoint also tries a WebSocket, as a native party tries TLS, and it goes back to
RTP when that works. It does the same if 12 times in a row the smallest envelope brings an echo and the largest none, which is tried every 20 s.
A link that has not answered for 400 ms is dialled again. The journal compares the transports, and says what happens if a browser stops allowing this.

**Video** has 240, 360 or 720 lines, and an encoder for each layer. Each party says which codecs it decodes, and sends the first of these that all the others do.
It changes at once, with a key frame, when someone joins or leaves.

| Codec | Is used | Its size follows |
|---|---|---|
| AV1 | Among browsers that are not short of CPU. Each frame is given its own quantizer, which keeps 720 lines down to about 250 kbit/s. | The quantizer |
| H.264, in Annex B | With a slow device, a native party or the gateway. A decoder is told that no picture is reordered, unless the stream says otherwise. | The bitrate |
| VP8 | By Firefox, and where H.264 fails. | The bitrate |

**Sound** is Opus, in 20 ms frames at 32 kbit/s. A native party sees and hears
a browser if it has H.264, VP8 and Opus. Sound's delay keeps still, at what the last 10 s needed, and changes by whole periods of the voice, in a pause if it can.
A gap is concealed for 60 ms, and still counts as lost. Music has 64 kbit/s, and is neither spliced nor concealed; a native sender gets that with Opus's CELT mode at 48 kbit/s or more.
Sound waits for a picture that runs more than 45 ms behind, and the picture for sound that runs more than 60 behind.

**Played** means drawn on the party's canvas, or begun on the sound card, within 400 ms of capture. The endpoint hands a frame over at least 35 ms early, and waits to be told.
What the decoder, the canvas or the worklet drops is lost, in both ends' ledgers. A page cannot know whether the canvas is in view, or the loudspeaker turned up.

**A sleep, or a step forward in the date,** look the same to a page. After either, both ends forget what they knew of its clock, and its picture starts again with a key frame.

**The report** is saved in IndexedDB, with strict durability, every two seconds, and stays there until it is acknowledged. One that is refused is offered again by each new page.
The event `saved` says that the final report is on disk: ask the person to keep the page open until that comes, or `hangup()` resolves. If the tab is closed in a call, the page offers the last draft
as it goes, and again the next time that it is opened. A draft has no ledger for a party that was still there, so it is `unfinished`, and those accounts stay `waiting`.

### Limits

- There is no direct path, and one network: the browser chooses between Wi-Fi and 4G. After a change, the call is silent for 400 ms and a handshake.
- A browser reaches only the relays that a coordinator has named to it, and not those that it hears of from other relays.
- The deadline runs from when the page gets a picture to when the other draws it. The camera, the screen and the sound card's own latency are not in it: sound is given to the card in time, and a wireless headset or the way round an echo adds its delay after that.
- A step forward in the date is kept out of the report by the clock of a relay, a peer or a coordinator. If none is heard both before and after it, it counts as a sleep would, and the report has it in `unsure_seconds`.
- A picture of more than 8,704 macroblocks, which hold 1920 by 1080, is lost without being decoded. So is H.264 other than Baseline, Main or High in 8 bits, and AV1 other than 8-bit Main whose sizes fit in 11 and 10 bits.
- A message has at most 4,096 bytes, and a longer one is refused. The page shows the newest 1,000. One that is frozen holds their senders back, and the events `missed` and `undelivered` say what did not get through.
- WebCodecs cannot be told which reference to use, so a loss that repair does not cover costs a key frame.
- Firefox cannot safely be asked how long its loudspeaker takes, so lip sync there assumes 40 ms.
- A screen goes at 720 lines, or at 360 for a minute if for 2 s its encoder is too slow for it to be seen at all.
- A screen or second camera is not lined up with the voice, as the camera is.
