# Our own packets kept full the queue that held the count (E8)

**How it showed.** On links of 20 or 40 kbit/s with a deep buffer, 12 of 16 calls ended unconfirmed, though both ends lived.

**Found by** the independent review of `a965b38`.

**Cause.** Nothing slowed reports, beats and pings behind a queue of seconds. Detours went to a relay with no seat, which answered each packet into the jammed link.

**Fix.** Behind a queue of 3 s, a party sends two packets of each type a second, and no detours.

**Test.** `TestLedgersSettleOnALinkThatIsTooThinForOurOwnSignsOfLife` is the first case, and all 16 settle.

**Cost.** Measured together with the fixes for [large frames](large-frame-freezes.md) and [key frames](key-request-swallowed.md), by turning all three off. Of 200 calls of the population (seed 52001),
8.16% of seconds are avoidably bad with them and 8.03% without: +0.13 ± 0.19. Over satellites there is no difference in ten seeds: 3.80% on `calls/satellite`, and 6.05% on `calls/geostationary`.

**Review.** 144 calls whose link falls to 5, 10, 16 or 30 kbit/s, one way or both, with buffers of 3 to 500 kB, with and without loss. In 57 a ledger was unconfirmed when the run's 27 s for settling were over.
With a buffer of 3 kB that happened only at 5 kbit/s both ways. At 30 kbit/s it happened only with 500 kB both ways, where the video that left before anything was known took longer to drain than the call lasted.
A second review gave the same calls the whole minute that `Hangup` allows, and 42 were unconfirmed. In all but one of those the buffer held 24 s or more.

**What failed.** A trickle that slows with the depth of the queue, to one packet in 2 s: 58 of the same 144. A queue's depth is known only once a packet has been through it, and by then it is full.
Waiting ten minutes, and five for each answer, still left 9. It was not kept: a hang-up would wait five minutes for a party that had crashed, with its report not yet in the outbox.

What was left (E8b) has [its own entry](hang-up-gives-up-on-a-live-peer.md).
