# Why more calls were blank

**How it showed.** Blank calls [rose by 0.6 points](../after-the-roster.md), and nobody knew why.

We listed the 52 blank calls among 1,000 (seed 41001), and read about twenty beside the simulator's true rates and queues. Then we tagged each bad second of the worst calls with the belief that held in it.

| What was true | Example | Outcome |
|---|---|---|
| Somebody's TCP flow kept a queue of over 400 ms. About 20 of the 52. | `0172` of seed 550101, where we were sure of a bug: from 16 to 28 s the queue was 0.35 to 3 s, while we sent no picture | A limit. Whether such a call counts as blank is chance. |
| **The forecasts were not numbers.** | `0665`: no picture from 20 s to the end, and an uplink full of repair | Mended. It came in with [the rule for a longer route](../beliefs.md). |
| **No report spoke of the downlink in use.** | `0001`: 88% bad seconds on idle links, though not blank | Mended |
| A sender that heard nothing copied all its packets to two standbys. Each copy drew a notice, into the downlink that was already dead. | `0168`: 149 kbit/s of notices | Relays now ration notices by lane. |
| Those copies filled the sender's own uplink. | `0206`: 960 kbit/s into 800, for 10 s | Repair is no longer copied. Otherwise open. |
| What was sent during an outage took seconds to drain. | `0014`, `0994` | Open |
| The uplink passed nothing for the first 13 s, so the call could not be set up. | `0122` | A limit |

**Not a number.** A leg that yields to a queue takes it for distance if the shortest wait stands still for 2 s. A round with no timed packet has an infinite shortest wait, and the test for a change was false of two infinities.
One report after a long stall speaks of seconds of such packets. Such a round now shows nothing. `TestSecondsOfUntimedPacketsDoNotLengthenAYieldingLeg` fails without that.

**The fourth downlink.** A report holds three legs, and took the three that were opened last. Two networks, each reached directly and by a relay, are four. With no news the sender kept probing the relay, which kept all four alive.
A report now takes those that were used last: `TestTheDownlinkInUseIsReportedHoweverManyAreProbed`.

With these two and [the mend of late news](../dips-and-late-news.md), blank calls on 500 of seed 550101 went from 5.6 to 4.6%. That is five calls. Only one of the 52 was shown to have the first bug, so it need not be the whole rise.

**What failed.** Holding a deaf sender's picture nearer the floor, or skipping every fifth frame, traded freezes for mush and left as many blank seconds. Waiting 4 s again before trying TLS, which we suspected, was no better.
