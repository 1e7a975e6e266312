# A removed party hid its removal by forging Notices (D1)

**How it showed.** With the coordinators 300 ms away, a guest that forged Notices heard everything 15 s after its removal.

**Found by** the independent review of `a965b38`.

**Cause.** Each Notice is news, and news cuts short a waiting Hello, so no answer ever came.

**Fix.** After two Hellos with no answer the next does not wait, and so is not cut short: in the SDK, the browser and the simulator.

**Test.** `TestForgedNoticesCannotHideARemoval`, with real processes, and `clients/web/test/greet.test.mjs`. Each fails without the fix. The simulator has no removals, so its copy was only read.

**Cost.** Under such an attack a removal takes up to half a second and a round trip more.

**Review.** By reading: the count is for each coordinator and network, and only an answer resets it. A forged Notice that crowds out the real one draws a Hello itself. A forged word that the relay is cut off only makes Hellos wait. The browser's copy had never been run, and now has its test.
A second review ran it, and found that the Go test had come to forge Notices for seat 0, which are ignored, so that it passed without the fix. It now reads the seat from the guest's probes, and fails without the fix again.
Notices were then forged at six paces from 10 ms to 11 s, two of them with the word that the relay is cut off, and with coordinators 300 ms away. The guest heard its last frame 0.4 to 1.2 s after the 204.
