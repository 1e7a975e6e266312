# A report takes an outage for a camera that was off

The audit's `files` play, on starved cores, had a report with 58 s of `camera_off_seconds` for a camera that had stopped for 6 s in all. Those seconds were missing from `frozen_seconds`.

**Cause.** A camera that gives nothing for a second has paused. If it returns while the network has no room, it is ordered no picture, so its request for orders ends the pause.
But that did not count as a sign of life. The driver polls between `Orders` and `WriteVideo`, and that poll paused it again, until the network let a picture through.

**Fix.** The request counts. `TestACameraThatReturnsInAnOutageIsNotOffUntilThatEnds` fails without it.
The first fix counted only the request that ended a pause, and was not enough: `relays` then had 47 s off for a camera that had never stopped for a second.
A pause could still begin between a request and its tick, if the ticks were over a second apart and the requests were not. `TestAStarvedCameraIsNotOffForTheRestOfAnOutage` tries every such pair of waits.

The simulator never polls between the two, so it could not show this, and its records of the 14 calls in `scenarios/calls` are the same byte for byte.
