# A page waited to redial, passed its cap, and stalled

NE3, BR16, ME5 and K47, found by independent tests of networks, the browser client and media, and by a trial of the manual.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| NE3 | A call resumed 8 to 12 s after it could have. | The pause between dials doubled to 16 s, whatever the need. | It is 1 s while no link works, and starts afresh when a peer is lost. |
| BR16 | A dead relay took a page 11 to 33% over its cap. | Nothing charged the browser's ICE checks. | Those of a link in trouble are read from `getStats`, and charged. That left 4 to 7%, so each connection pays 2.5 kbit/s for its upkeep too. |
| ME5 | Unmuting stopped the others' Workers for seconds. | Each skipped frame was an event in JSON. | A run of them is one. |
| K47 | A page that was short of CPU played no sound for 20 s. | 150 frames could wait in the decoder. | It gets no more while its queue is 200 ms old. |

Under a cap of 100 with two dead relays, the kernel still counted 1.26 of it. Allowing only one redial at a time gave 1.13, and was dropped once the cause was found: a receiver's statistics leave out
the checks of a connection that was never up. They are now read from the whole connection, and handshakes and echoes are charged too, which gives 0.93.

That test then failed once in CI, at 1.06, and 4 of 16 runs on a busy machine reached 1.04. For three seconds after the relays stopped, the kernel counted a third more than the page: checks were read only from a connection that we took to be in trouble,
and at most 20 at a time. Every connection's are now read, twice a second, and all are charged. Then 16 runs of 16 gave at most 0.96. The CPU that those readings take was not measured.

Closing the decoder, for K47, was not chosen: a slow machine might never finish opening one.

**Cost.** A page that is cut off dials each relay a second after each failure. A browser whose statistics lack `requestsSent` still charges nothing.

**Tests.** `worker.test.mjs`, `features.test.mjs` and `limits.test.mjs`, in `clients/web/test`.
