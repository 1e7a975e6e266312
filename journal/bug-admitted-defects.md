# Defects that only the journal admitted (U4)

**How it showed.** An independent review listed what this journal admits and the README left out. This one was shown again, and has no other entry.

| Id | What | Test, marked as expected to fail |
|---|---|---|
| U4 | With wrong clocks, a party on a declared satellite link of 290 ms and one 25 ms from its relay's core play nothing at all, though a frame takes about 335 ms. With 14 ms they play. | `TestASatelliteCallsSomebodyWhoIsInTheFieldToo` |

**Still open.** The cause was not traced, and no fix was tried.

Also looked at:

- Short of CPU, gaps had once been 25 times the stall. In the play `starved`, a party that is stopped for half of the time, up to 250 ms at once, had no gap over 1.5 s.
- Nothing limits the gateway's rate of requests. In the play `gateways`, 64 clients that offered forged tokens for 8 s harmed no call.
- Forged media made a relay refuse new calls in its first second. That is [mended](bug-forged-media-shuts-a-new-relay.md) (U7).
