# What a party says to a relay

**Problem.** Failover must need no coordinator and as few round trips as can be, a standby must hold no state, and a relay must check
millions of packets a second without reading them. [docs/protocol.md](../docs/protocol.md) has the result. These choices
were made by counting bytes and round trips, not by experiment.

| Question | Options | Choice |
|---|---|---|
| Who names the seat? | The relay, in its Admit: a dense index and no collisions, but a round trip before any media. The coordinator, by hashing the call: media can follow the Join. | The coordinator. Two of a full relay's 5,000 calls share a 32-bit number about 0.3% of the time, and the second is refused and goes elsewhere. |
| What does the MAC cover? | The whole packet, or only its ends. | The header, the length and the last 8 bytes, which are part of the GCM tag: 22 bytes whatever the size, short enough to unroll in eBPF. Someone on the path can spoil a body, but could as well drop it. |
| How is a probe authenticated with no seat? | The ticket in each: 18 bytes and the call's name more. State at the standby: 300,000 calls' worth. A key derived from five bytes and the header. | The derived key. A Ping is 29 bytes and a Probe 34. |
| Where does a cookie come from? | Its own handshake, or every reply. | Every reply, so a party that has pinged a standby is one Join from a seat. It is keyed by the fleet key, and so survives a restart. |
| A packet from a new address, with a good MAC? | Follow it, as WireGuard does, or drop it and say so. | Drop it and send a Notice with a cookie. It costs a round trip, but a copied packet that wins a race cannot redirect a call. |
| When is a silent party gone? | One timeout, or two. | 4 s for a whole seat, so that failover finds the seats that were left behind. 15 s for one lane of a live call, so that a party whose uplink is out still receives. |
| What does the rate limit cover? | The seat, or each party. | Each party, which bounds the seat too, and keeps one party from spending the others' share. |

## What the tests found

A relay that wakes from SIGSTOP must not replay what queued meanwhile. For UDP the kernel stamps each packet. For TLS we first
dropped whatever was read within 50 ms of waking, and the test failed on every path: the stop had come before the clock's
first pulse, and on a busy machine a reader can be later than 50 ms anyway. Now a connection drops what it reads after a
stop until its socket has once been emptied, which depends on no timing.

An independent review found that a replayed Join took a seat once more than twice the capacity had come and gone, as the
memory of freed seats is bounded. Forgetting one early now makes every older cookie stale, which costs an honest party a
round trip. Each seat is remembered once, so a single call cannot bring that about.

## Seats in full, at `52c6befe`

A seat is one call. Its first Join takes it, and the call's other lanes are then always admitted. Priority 2, failover, may
take any free seat, even while the relay drains. Priority 1, an optional move, must leave the reserve (a twentieth of the
seats by default, and one at least of five). Priority 0, a new call, must leave a fifth more. Only failover is admitted while health is under 25%.
Anyone can claim a failover, so one address (with IPv6, one /48) may open only a quarter of the seats, and a quarter of the reserve.
Of two tickets for a slot, the higher version wins. The lower is refused as `slot taken`, unless the other has been silent there for 4 s.
A seated party shows a renewed ticket in a Join that listens, every 7 s, and keeps the key that it joined with. A device that joins in another slot gives up its last.
A party that was removed is unseated, and its tickets are refused as `expired`. They name it by a keyed hash, and say when its token was issued.

A seat is freed when its last lane leaves, or when all its lanes have been silent for 4 s. One silent lane of a call that
goes on is kept for 15 s. Each lane that is dropped gets a Notice, and can come back with one Join.

Replays change nothing. A lane's Joins and Leaves must have rising counters, and so must the Pings that keep it. A run is one device's, whoever else names it. A new run
replaces an old one only with a newer cookie. A Join that only leaves an address needs a cookie of at most 15 s. Freed seats are remembered for as long as their cookies last, up to twice the
capacity. Past that the oldest is forgotten, and any cookie from before its release counts as stale.
