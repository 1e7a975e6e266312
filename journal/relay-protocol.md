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
