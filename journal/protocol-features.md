# Growing the protocol under calls

**Problem.** Squeezed relays, sound that a relay can spare, legs to other relays, eight places, cells and direct pages all change what nodes say to each other.
A cluster must still upgrade from `2af154d0` one node at a time, and its parties must go on calling. [Its protocol check](protocol-version.md) accepts only an equal number.
Each added byte also redraws simulated calls: one more field in a Hello once failed [two tests](replaced-tests.md), and moves the gate and 30 pins.

## Options

| Option | Verdict |
|---|---|
| Protocol 3, and nodes that speak both | Every node of `2af154d0` refuses a 3, so each exchange needs a second try, and one number cannot land five changes at different times. |
| Guess from what a node has sent | A relay cannot tell a party that ignores a ceiling from one that has not heard it. |
| **The number stays 2, and each node offers a set of features** | Chosen. With the empty set no byte differs, so the set is also the switch, and the way to play an old node in a test. 351 simulated records were the same after it landed. |

## What a node of 2af154d0 tolerates

| It gets | It |
|---|---|
| More bytes after a control packet's fields, or an unknown field in a Hello, a Welcome or a bulletin | ignores them |
| An unknown kind of record in a pair's channel | ignores it |
| An unknown packet type or `Reason`, or a lane over 15 | drops the packet as malformed |
| An unknown field in a report | refuses it, and the party keeps it. So coordinators are upgraded first. |
| An unknown field in a roster's entry or snapshot | **applies the entry without it,** and so differs from the other members. Write none until all members offer the feature. |
| A renamed field in a roster's snapshot | **loses it,** since gob goes by names. Renaming `Badge` did that, and only the test of stored data showed it. |

## What is agreed

A party offers its set after its Join, and the relay's Admit has those that both offer. A relay's entry in the table has its set too, as a hint: it is lost by way of an older coordinator.

| Change | On the wire | Beside an older node |
|---|---|---|
| **Ceilings** | kbit/s for all that one party sends a relay, after an Admit, a Pong and a ProbeReply. A load gains `squeezed`, the most calls. `capacity` stays those at full rate. | A party that does not offer it is charged in full, and never squeezed. |
| **The mark of sound** | Bit `0x40` of `from`, set after sealing and under the relay's MAC. The stamp clears it. | Only the sender and its relay need know of it. |
| **Legs** | Types `0x9c` and `0x9d`: a request that needs a pass and no seat, and its reply. | An older relay drops them, and is measured by Probes alone. |
| **Eight places** | A fifth bit of lane in `from`. Bit `0x20` says that two more bytes of `to` end the packet, and the relay takes them off. Places 4 to 7 send no picture, and the token names their kind. A Hello offers the feature, and its arrays stay at four until a call uses more. | Calls of four or fewer never use it. The registrar gives no place over 3 while a party without the feature is in the call, nor any place to such a party while one over 3 is held, and says why. A relay without it is left off such a call's list. |
| **Removals without a handshake** | A proof follows a Notice. | The party says Hello, as before. |
| **Calm calls** | Types `0x9e` and `0x9f`: a request for a slice of a signed digest, and its reply. A Hello offers `calm`, and its Welcome has the terms. A bulletin brings the digest, and a relay's report the signs of life. | With no terms, or no relay that offers it, the party watches and checks in as before. An older leader calls the roll every ten minutes, and the party answers. |
| **Cells** | None for parties and relays: any coordinator answers for any call. A Welcome may name the cell's members, and a Notice that a relay is cut off speaks of the call's own cell. | All coordinators are upgraded before a map is added. |
| **Direct paths** | The token's `direct`, which each party obeys for itself, so no certificate needs it. A Hello offers `relayed-only` while its party does. Pages trade invitations as record 12 of their channel, and a relay answers plain STUN. | An older page ignores the invitation. A party that cannot obey a ban is refused, though not by an older coordinator. An older relay tells no address, so only pages on one network meet. |

Ceilings and the mark are in the codecs. [Eight places](extra-places.md) are built. So are [cells](cells.md), with the bit `regions` for a token's `relay_regions`. No Welcome names a cell's members.

## Why the mark is a bit, and not a type

A type has its own counters, replay windows and nonces, and a relay counts only Media in its stamps. A new one would have split each leg's measurement in two, and an older
receiver would have dropped it, so that one old party in a call would have cost all the others their sound. Size alone cannot tell either: a thin picture's packets are as small.

## Wrong guess

The ceiling was first put only in Admit and Pong. A calm party sends neither Join nor Ping, since its media keeps its seat, so those who were already seated would never have heard it. It Probes every 2 s.

## Still to do

