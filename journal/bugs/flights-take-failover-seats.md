# Calls that fled a lossy relay took the last seats from real failovers (R11)

**How it showed.** In drawn fleet 780125, calls whose relay had died took 1.8 s, since calls that were leaving a slow region had filled the nearest relays.

**Found by** the independent review of `a965b38`.

**Cause.** Every flight, and every silence of 70 ms, claimed the priority of a failover, and so the relays' reserve.

**Fix.** A Join claims a failover only once the call has no seat that stands. Until then it is a move. A call that is about to flee puts relays with room for a move first.

**Test.** `TestCallsThatFleeALossyRelayLeaveTheReserveForFailovers`: the sound relay is 95% full, where it was 100%. Of 200 fresh fleets, one fewer had a late failover.

**Cost.** Where only reserves are left, a call stays on a lossy or slow relay, and a failover waits for the proof that its relay is down.

**What failed.** Changing the priority of flights alone left the reserve full, as a relay that turns slow also causes a short silence.
The first form also kept calls on a spoiled relay for 2 s while each new standby proved itself, which `TestASpoiledRelaysDelayIsNotTakenForAQueueOnTheWayToTheNext` caught. And it retried a move's Join slowly though the picture was waiting, which made random calls late.

**Review.** An independent review ran 1,440 calls whose relay died, fell mute or lost one party while the others took only failovers, with and without 12% loss. All resumed within 1.3 s.
It found [one new bug](refused-move-holds-up-a-failover.md). Of 200 fresh fleets, one with free seats had two late calls, as it has at `a965b38`: most of its relays have no reserve.

**Small relays.** A twentieth of under twenty seats was no reserve, so the first case still took 1.75 s: the calls that fled held two seats each, and the fleet was full for 0.8 s.
A relay of five seats or more now keeps one at least, which costs new calls that seat. `TestCallsThatFleeTakeNoSeatFromAFailoverAtSmallRelays` is the first case, and has lost its mark. A smaller relay has a reserve only with `--reserve`.
An independent review read this. Such a reserve is one seat, so one address's share of it is the whole: a member that claims a failover can hold it. A relay cannot check the claim, and any smaller share is none, so that is [left to a member](../../docs/security.md#what-is-left-to-a-party).
