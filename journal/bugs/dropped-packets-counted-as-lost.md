# Packets that did not open were counted as lost

CA2, found by an independent test of the SDK and relays. When two parties came back after losing their places, the picture between the two who had stayed fell to 5 to 10 frames a second, on links with no loss.

**Cause.** A relay numbers all the Media that it sends to a lane. A packet that the endpoint dropped left a gap in those numbers, and three readers each took it for loss: the downlink's estimate, the causes in a report, and what a party tells its relay of its own loss.

**Fix.** `receive.Numbering` leaves dropped packets out of the numbers before any reader sees them, whatever the reason for the drop. Measuring such a packet, as was first suggested, would let an unopened stamp set the estimator's clock. Here it can only fill a gap that a good packet has shown.

**Cost.** Nothing measurable: +0.02 ± 0.04 points of bad seconds on 200 calls over recorded links.

**Test.** `TestPacketsThatDoNotOpenAreNotTakenForLoss`. Without the fix the picture falls from 2,500 to 1,627 kbit/s.
