# The picture stays on a relay that drops only large packets (U5)

**How it showed.** In the play `narrow`, a relay's network drops what it sends of over 400 bytes, for 10 s. All 30 streams on it had no picture for the whole 10 s, though three other relays had room.
[The browser's entry](browser.md) had foreseen it: "nothing detects it".

**Cause.** Not traced. Signs of life, probes and sound are small and still pass, so the path seems alive and merely lossy.

**Test.** `TestThePictureLeavesARelayThatDropsOnlyLargePackets`, marked as expected to fail. The same loss before the relay, on a call that also had direct paths, did not stop the picture.

**Still open.** No fix was tried.
