# A browser took 3.5 s to resume when its only relay restarted (W6)

**How it showed.** 3,541 ms by the project's checker, against 359 for native parties.

**Found by** the independent review of `a965b38`.

**Cause.** A restart loses the DTLS session, and the browser waited 3 s before it dialled again.

**Fix.** It first dials again after 400 ms without an answer. The old link is kept until the new one is up.

**Test.** `TestBrowsersResumeWhenTheirOnlyRelayRestarts` runs the first case in Chromium and Firefox, with the browsers' other lab tests. It resumed in 1,016 to 1,032 ms in three runs. It was not run again without the fix.

**Cost.** Any outage of over 400 ms now starts a handshake, at about 20 kbit/s.

**Review.** An independent review read the case of a satellite, whose round trip is over 400 ms. A link that carries media is never that long unanswered; one that is only probed may start a handshake, which ends when the answer comes. A second ran the test twice on a very busy machine: 1,006 and 1,049 ms.
