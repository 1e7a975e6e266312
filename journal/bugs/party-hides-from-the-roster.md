# A party left the roster and went on listening (CB4)

**Found by** an independent test of the core.

**How it showed.** A party blocked the coordinators, dialled again as the same device, and hung that up. The backend was told that both stays had left, and the first still heard the call.

**Cause.** Nothing held the peers that a party talks to against the roster. They were told only of the last holder of each slot.

**First fix.** Peers are also told of each of the call's last eight stays that is over for good. `TestPeersAreToldThatAStayIsOverThoughItsSuccessorCameAndWent` shows it.
A party could still hide by redialling more often than that. Or it could fall silent, let *another* device take its name and leave, and then talk on, as an honest sleeper does that reaches no coordinator.

**Fix.** Each Hello already said whom its party hears. The desk now compares that with the roster (`desk/hidden.go`).

| The peer's device has no place, and | Then | Test |
|---|---|---|
| It may come back, and was heard in the last 4 s, and 2 s before that | The desk proposes the Join that it would have asked for. The backend gets `party.joined` with one more `returns`, and the talk goes on. | `TestAPartyThatLostItsNameAndKeepsFromTheDesksIsListedOnceItIsHeard` |
| It is silent | It is sent no media until it is heard. Its peer then says Hello within 3 s. | The same |
| The roster cannot bring it back | Its peer puts it out, if that is still so 10 s after it was heard. | `TestAPartyThatRedialsOftenAndKeepsFromTheDesksHearsNoMore` |

Both fail without the fix. The Join is one that `d32179ec` applies alike. All three rows need the new SDK at the peer.

**What failed (RX1).** At first one such word was enough. An independent test then suspended a party, which woke and read a dead peer's waiting packets as new, so the backend got a false join.
The desk now summons the call, and wants a second word of a later packet. `TestPacketsThatWaitedForASleeperBringBackNoPartyThatHasCrashed` fails without it.
The same test then had TCP bring the second Hello 2 s late, which passed for a later packet (RX3). Only the party knows that it has just woken, so its Hello now says whether a packet was `live`, and no other counts (`TestLateHellosOfAPartyThatHasJustWokenBringNobodyBack`).

**What we chose against.** To put out every peer that has no place is simpler, but would end the call of an honest sleeper that reaches no coordinator.
The 10 s are for a sleeper that the roster has forgotten, as after a day: its peer's Hello may come before its own.

**Cost.** A party that lies can have a crashed peer listed again, where before it could only keep one listed. The roster keeps about 100 bytes more of each stay that may come back.

**What is left** (`TestAPeerIsToldThatAStayFromBeforeARestartHasNoPlace`, marked). The last row holds only for places that were granted since the roster was last founded, as it is when all coordinators restart.
An earlier one that the roster lacks may be an honest party's, lost with the disks. So a party that was in its call through such a restart, and then redials over eight times before its peers ask, can still hide. A `DELETE` by name stops it.

**Tried and undone** (`b720e1a2`). Going by `CompleteSince`, so that a founding that has lost nothing does not count, passed that test once its founding was settled.
An independent test of that change then had an honest party put out (UF1), in 4 of 4 calls against 0 of 2 before. One coordinator was down as the call began, all crashed, another lost its disk, and the party reached none of them.
The founding lacked its join, though the gap closed. Ending an honest call is worse than what the change cured.
