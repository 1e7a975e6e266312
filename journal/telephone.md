# A patient on the telephone

**Problem.** About one video visit in ten falls back to a telephone, which could not join. The targets were under 60 ms added, and 100 calls on a core.

## Decision

`harborline sip` is one more program on the SDK. Each telephone is a party of its own, in an [extra place](protocol-features.md), and the gateway mixes the others for it.

- **The backend signs each telephone's token,** and the gateway holds no key. A stolen gateway hears the calls that it was given, and can join no other. Its own API needs a key of its own, since a patient's join token must not be enough to dial.
- **The token must say `telephone`,** so the coordinators vouch for it, and no gateway can leave it out.
- **It joins before it dials,** so that a forged token or a full call rings nobody. The telephone hears nothing until it answers, and frames until then count as lost.
- **A request is a PUT with the backend's own id,** so a retry never dials twice.
- **A PIN has ten digits.** With 1,000 valid and a guess each 3 s, one is guessed about once a year. With six digits that would be once an hour. While guesses have run out, right PINs are refused too, or the limit would stop nothing.
- **All is mixed at the line's own rate,** 8 or 16 kHz. The Opus decoder gives either and its SILK encoder takes either, so there is no resampler.
- **One jitter buffer serves both directions.** It starts empty, grows by as much as a packet is late, and gives up half of what it had to spare each 2 s.

| Option | Verdict |
|---|---|
| `diago`, which has media too | It brings a fork of DTLS and, for Opus, cgo. We have pion's RTP, SRTP and SDP already, so only `sipgo` is new. |
| libopus by cgo or WebAssembly | Our builds have no cgo, and the codec is not where the time goes. |
| `pion/opus`: CELT at 48 kHz | 190 to 210 µs for a frame on a busy core, and G.711 would need a resampler. |
| **`pion/opus`: SILK at the line's rate** | 160 µs, and 33 to decode. It allocates 30 kB a frame, and has no loop for its rate: the bitrate only sets its quantizer. |
| Passing Opus through, unmixed | It serves only a call of two, and only a trunk that has Opus. |
| PINs in the coordinators | Any gateway could then take any caller, but the roster would hold tokens. Not built. |

## Figures

[The results](../docs/results.md#telephones) have the method. The gateway adds nothing that shows on the way to the call, and about 33 ms on the way to the telephone, with the test telephone's own buffer. At p99 that is 50 to 80 ms.

**A core carries 21 to 23 calls, and not 100.** We had expected the codec to be the limit. In a profile of 20 calls on a busy machine, before the party's system calls were made cheaper:

| Of the gateway's CPU | Share |
|---|--:|
| The party: its polls, packets and system calls | 37% |
| Go's scheduler, waking threads for each packet and timer | 26% |
| The garbage collector | 8% |
| Encoding Opus | 5% |
| Each party listing the machine's networks for itself | 5% |

So a free codec would give 23 to 25. A hundred needs many parties on one goroutine and one beat, with batched sockets, as the load's generators have. Running on fewer threads was not tried.

## What the library did not do

`sipgo` repeats a 200 only for a dialog's first INVITE, and its 32 s limit on that starts again at each repeat. We repeat it ourselves. A 200 that crosses our CANCEL is left to the caller, so we confirm it and hang up.

## Wrong guesses

A line was first held until its party's report was filed, so four quick failures in a row used up four lines.

After a hold, baresip's echo was silent, and we suspected our own new offer. Its packets had stopped: its loopback device does not start again.

## Not built

RTCP, keys as tones in the sound, spoken prompts, transfers, and PINs that outlast a restart. No carrier has been tried.
