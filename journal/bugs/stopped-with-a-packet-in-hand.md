# A relay that is stopped with packets in hand sends them as it wakes (R16)

**How it showed.** In one run of `audit seats`, on a busy machine, a relay that forwards in the process was stopped for 500 ms, and then delivered two packets that were over 320 ms old. C19 says that it replays nothing.

**Found by** the outside check, with real processes.

**Cause.** A batch is judged by its age, and then handled and sent. A stop can fall between the two. Of 300 real stops of a relay with 40 calls, half on each path in the process, 2 ended with old packets: 13 and 1.

**Fix, in part.** The time since the read is judged again just before each send, and before a packet joins a TLS lane's queue. What is left open is a few instructions, where it was the handling of up to 128 packets.
None of 300 such stops then ended with an old packet, which is too few to prove much.

**Test.** `TestARelayThatIsStoppedAsItHandlesAPacketSendsNothingForIt` fails without that, by UDP, by TLS and from a browser, on every path. A sleep stands for the stop.

**Cost.** A reading of the clock for each batch, and for each packet on the other paths. It was not measured.

**A limit.** A stop between that check and the call that sends lets out one batch for each worker. `TestARelayThatIsStoppedAsItSendsSendsOnlyWhatItHadInHand` holds it to that, in place of a marked test that asked for none. Receivers drop what is late or doubled.
No check in the process can close that, since the stop can always follow it. A kernel can drop a packet whose time has passed (`SO_TXTIME`), but only for UDP, and behind the `etf` queueing discipline, which takes privilege,
and drops every packet that has no such time. The kernel that we test on lacks it, so that was not run. And a whole machine that is paused can hold a packet after any check, its kernel's too.

**Review.** An independent review read the fix, and stopped real relays 54 times, for 60 to 1,100 ms, under a call of pages and a native party, one page without WebRTC. All messages came in order, the ledgers agreed, and no less sound played than before the fix. That looked for harm, and not for old packets on the wire.
