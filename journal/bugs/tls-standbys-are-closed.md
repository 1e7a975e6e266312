# A relay kept only 1,024 TLS standbys (R8)

**How it showed.** An empty relay closed 176 of 1,200 honest connections.

**Found by** the independent review of `a965b38`.

**Cause.** A connection counted as a stranger's until it sent media, which a standby never does.

**Fix.** Connections that have shown a ticket have a room of their own, sized by the relay's capacity.

**Test.** `TestARelayKeepsTheConnectionsOfThoseWhoseStandbyItIs`, which is the first case.

**Cost.** A relay may hold 1,024 more connections, and eight more for each seat.

**Review.** By reading only. A recorded Ping gets a connection into that room, but the room turns out the source that holds most, and the tests of floods still pass.
A later, independent review had one ticket open 4,200 connections from four addresses, more than the room holds, each with a good Ping. None of 200 honest standbys was closed.
