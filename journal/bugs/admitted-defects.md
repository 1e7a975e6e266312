# Defects that only the journal admitted

**How it showed.** An independent review listed what this journal admits and the README left out. One was shown again, and is [mended](margin-blanks-a-satellite-call.md) (U4).

**Found by** the independent review of `a965b38`.

Also looked at:

- Short of CPU, gaps had once been 25 times the stall. In the play `starved`, a party that is stopped for half of the time, up to 250 ms at once, had no gap over 1.5 s.
- Nothing limits the gateway's rate of requests. In the play `gateways`, 64 clients that offered forged tokens for 8 s harmed no call.
- Forged media made a relay refuse new calls in its first second. That is [mended](forged-media-shuts-a-new-relay.md) (U7).
- Sealed packets [have no version of their own](../operations.md#mixed-versions). That breaks no promise: none is made between versions of the SDK, and an upgrade under calls changes only relays and coordinators, which cannot read them.
  Every packet's first byte has the protocol's version, and a party drops any other. It must be raised once a release is in use and a layout changes.
- The call page keeps its token in the tab's session storage. That breaks no promise either: only that tab and that origin can read it, the origin is given the token in any case, and a reload must be able to join again.
