# A sender moved onto its busier network, to shorten a queue that was a receiver's (T3f)

**How it showed.** After an unrelated change drew its calls anew, `TestASenderKeepsItsNetworkWhenTheQueueIsAReceivers` counted four moves, for its limit of three. The bug was older: 30 seeds had 10 moves before that change, and 7 after.

**Found** in development, in a run of the tests.

**Cause.** Time that a frame spends in its uplink is not charged again to the downlink. So an uplink with a queue made a receiver's thin downlink look emptier, and so cheaper, than the idle uplink in use did. The picture moved there, and came back 0.3 s later.

**Fix.** No path is excused more of a downlink's wait than the uplink in use would be (`Path.Detained`).

**Test.** That test, unchanged, fails without the fix. The 30 seeds now have no move.

**Cost.** Only senders with two networks choose differently. The population is within its stored figures.

**Review.** An independent review let the network in use fall to 120 kbit/s, or be policed to 150, beside a wide one, with prompt and with late feedback. All 16 calls ended at full rate.

## What is left

In 30 later calls, 9 had 45 moves. Six were traced, and the receiver's queue was not the cause. In four, the second network carried only the thinnest layer, whose small trains read 4,500 to 5,400 kbit/s for 2,700. The sharp picture moved there, measured it, and came back in 0.2 to 0.4 s.

| Attempt | Moves in those 30 calls | On 120 calls with two networks over recorded links |
|---|--:|---|
| A move between a party's networks costs twice as much | 9 | +1.42 ± 0.48 points of bad seconds |
| An uplink is expected to carry at most 1.1 times its usual rate | 12 | +0.44 ± 0.32 points, and 26 kbit/s less |

Neither was kept. A needless move costs those calls about 0.5 points, and on real radios a quick one is worth more.
