# A relay that dropped two thirds of its media reported full health (R6)

**How it showed.** A queue on a relay's interface dropped 67% of a call. The relay counted nothing, and went on admitting.

**Found by** the independent review of `a965b38`.

**Cause.** Neither UDP nor `bpf_redirect` tells a sender that a queue dropped its packet.

**Fix.** The relay reads the root queues' counters, and takes as its own the same part of their drops as it had of their packets.

**Test.** `TestARelayWhoseUplinkDropsItsCallsMediaSaysSoAndTakesNoMore`, which is the first case, and `TestWhatAnotherProgramLosesDoesNotShutAnIdleRelay`.

The first slept 2 ms after each packet, so on a busy machine it sent too few to fill the queue, and said so. It now keeps to one packet in 2 ms by the clock, with the same limits.

**Cost.** One netlink request with each report of load. `unsent` is now partly an estimate.

**Review.** The trial fix counted every program's drops, so a transfer on the same machine shut an idle relay: health 0.03 in the second test.
A second review, by reading, found the estimate safe when counters wrap or are reset. It pools all of the machine's interfaces, so it suits a machine that a busy relay has to itself.
A further review compared the tests with what they were before their helpers were shared: the packets, the queue and the limits are the same, and the pace is the one that was meant.
A later, independent review worked the carry-over below with a queue that also has 1% of other traffic. That adds up in it, to at most one report's packets, so the first report of losses after a long calm counts none. The next ones count all.
That is now mended: the relay reads its own count before and after the queues, and carries over no more than it sent between. `TestOtherTrafficInALongCalmDoesNotHideTheFirstLosses` fails without that. It costs two more readings of the kernel's counters with each report.

What a firewall or the network drops has [its own fix](relay-blind-to-its-firewall.md).

**Another interface.** The pooled estimate shut a busy relay for what a transfer lost on an interface that the relay did not use: `TestWhatATransferLosesOnAnotherInterfaceDoesNotCountAgainstABusyRelay` fails with it.
Each queue now counts apart, and the relay's packets are taken to have gone by those that lost least. So it misses its own losses while another program sends as many packets through a queue that drops none.
An independent review read this, and found no way for another's drops to count beyond the relay's own packets. The same blindness follows where its packets pass two queues, as with a tunnel, and only the second drops.
On a busy machine the first form failed that test once: the queues are read a moment after the relay's own count, and the difference was put down to the lossy one. It is now carried over, as `TestPacketsThatAQueueCountedEarlyAreNotTakenToBeLost` shows.
