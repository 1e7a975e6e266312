# After a slow dial the gateway's answer was dead, and its party never left (N8)

**How it showed.** After a dial of 17 s the tool got 201 and could not connect. The party kept its place, and filed no report.

**Found by** the independent review of `a965b38`.

**Cause.** ICE began before the dial and gave up after 15 s, before anyone was listening for that.

**Fix.** The offer is checked with a session that is closed at once. The real one is made after the dial.

**Test.** `TestASlowDialStillConnectsAndItsPartyHangsUpOnceTheToolHasGone` is the first case. It failed before, and passes.

**Cost.** Each offer is answered twice. That was not measured.

**Review.** An independent review read the ways out between the dial and the session (a client that goes, a second answer that fails, a tool that never connects). In each the party's timer or ICE's ends it. Chromium and GStreamer connect as before.
A later one ran them: a client that goes during the dial or as it ends, a dial of over 20 s, and a tool that never connects. Each party left within a minute. But one that [was let in after its client had gone](gateway-party-without-a-client.md) filed no report.
