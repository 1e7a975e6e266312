# A relay that is stopped with packets in hand sends them as it wakes (R16)

**How it showed.** In one run of `audit seats`, on a busy machine, a relay that forwards in the process was stopped for 500 ms, and then delivered two packets that were over 320 ms old. C19 says that it replays nothing.

**Found by** the outside check, with real processes.

**Cause.** By reading: a batch is judged by its age, and then sent. A stop can fall between the two. The run kept no trace that could confirm this.

**Fix.** None is possible in the process. However late the age is read, a stop can come between that and the call that sends. At most one batch of each worker is affected, and receivers drop what is late or doubled.
A kernel can drop a packet whose time has passed (`SO_TXTIME`), but only behind a queueing discipline that the operator sets up. That was not tried.

**Test.** `TestARelayThatIsStoppedWithAPacketInHandDoesNotSendItAsItWakes`, which is marked. A sleep at that point stands for the stop.

**Cost.** None.

**Still open.** All of it.
