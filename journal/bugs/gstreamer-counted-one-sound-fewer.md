# GStreamer counted one frame of sound fewer than the ledger (GS1)

**Found by** CI, once, at `16d812c5`. In `TestEachLedgerHasWhatGStreamerReceived` the ledger had 95 frames played, and the tool had 94. `2af154d0` has the same code.

**Our guess** was that the first packet reaches the tool before it has its keys. **It was wrong,** as far as we could test:

| Trial | Result |
|---|---|
| A frame each 3 ms, so that one is sent just as the tool connects: 10 calls | All agreed. |
| The test as it is, with the tool noting each sequence number, at the lowest priority on a busy machine: 120 calls | The first packet always came. No call was seen to lack a sound, and three had one more than the ledger. |

One more is by design: a frame that is overdue once it has been written counts as lost. So the test fails when the gateway is starved, which 7 of those 60 runs did.

**Cause.** In 84 more calls at an ordinary priority it showed once, and one tool's numbers had begun 1, 5. A receiver that follows RFC 3550 keeps a new source on probation until it has had two numbers in a row, and drops a packet that follows a gap meanwhile.
The gateway leaves a gap for each frame that is lost, and the first frames often are. With a gap forced after the first packet, six calls of six had one fewer.

**Fix.** The first three sounds are numbered with no gap. Their timestamps still show the loss.

**Test.** `TestAWatchersFirstSoundsAreNumberedWithNoGap` fails without it. The test that found it is unchanged.
