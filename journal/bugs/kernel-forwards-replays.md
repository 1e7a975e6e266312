# The kernel's path forwarded replays (N9)

**How it showed.** Recorded packets, sent again from the sender's address with an empty IP option, were all forwarded a second time. That spends the receiver's downlink.

**Found by** the independent review of `a965b38`.

**Cause.** The kernel's program and the process each kept a replay window, and whoever sends a packet chooses which of the two sees it.

**Fix.** They share one record of what has been forwarded, in the lane's tally (`spend`, in `relay/tally.go` and `kernel/stamp.h`). Whichever is about to send copies sets the packet's bit first, by compare-and-swap.

**Test.** `TestARecordingIsNotForwardedAgainHoweverItIsWrapped`, which is the first case, and `TestARecentPacketOfAnyTypeIsForwardedOnceHoweverItIsWrapped`. With only the trial fix the second fails for all three types, in both orders.

**Cost.** One more compare-and-swap for each packet, and 192 bytes for each lane. A packet that waits for the process while the kernel forwards 256 later ones is dropped. `bench relay` shows [no difference](../results-to-833328a.md#what-the-bug-fixes-cost).

**What failed.** The trial fix refused only Media that was over 2,048 behind. It left the last several seconds open, and the other types.

**Review.** An independent review read both sides for a lane that moves, a new run and a place that is reused, and replayed a packet both ways into a seat that had been freed and taken again: `TestARecordingIsNotForwardedAgainAfterItsSeatWasFreed`. Nothing passed twice.
A further review compared the first test with what it was before its helper changed: it sends and checks the same.
