# A capped call stayed on a metered network

NE6, found by an independent test of a party's networks.

**Causes.** A metered network was priced by the byte, so under 500 kbit/s a move never gained its margin. With that mended, the new test showed that the other direction still stayed: a picture at the floor keeps a cap just too spent for a probe, so the free network was never seen to be back.

**Fix.** A metered path has a toll for each frame, and a call on one may probe a free one at some cost to its picture. Allowing those probes on any second network took a capped picture from 172 to 148 kbit/s, so it is not done.

**Test.** `TestACappedCallLeavesAMeteredNetworkThatNoLongerHelps`.

## Sound alone, under jitter

The same test left a lead: short of CPU, a call with no picture put 45% of its bytes on the metered network. Two milliseconds of simulated jitter do it too.

**Cause.** Paths are chosen for the picture that might start. Sound's small packets make a jittery path read slow, so that picture looked better on the metered one, and the sound went with it.

**Fix.** While a receiver gets only sound, and a free path is open with room for it, little loss and no queue, no metered one is its first.

| Jitter | Metered kB sent in 30 s, of about 290, before | After |
|---|---|---|
| None | 26, 26, 27 | 26, 26, 27 |
| 2 ms | 67, 103, 118 | 26, 26, 26 |
| 8 ms | 186, 168, 137 | 26, 30, 37 |
| 15 ms | 119, 78, 169 | 30, 94, 35 |
| 30 ms | 61, 37, 36 | 43, 43, 56 |

**Test.** `TestSoundAloneKeepsOffAMeteredNetworkThoughTheFreeOneJitters` fails without it.
