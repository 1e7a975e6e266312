# The shards, the pumps and ceilings, checked from outside

Somebody who wrote none of them read the code behind the manual, and then tried it on loopback and in namespaces, on four cores.

## Mended

**Connections with no ticket could silence a relay's calls on TCP, and make it unhealthy.** A pump bounds a turn by its reads, but eight reads can hold tens of thousands of empty packets.
With many such connections the pump is behind, so it sheds its lanes' sound, and the junk's wait counts against health. A connection is now ended once it has sent 1,024 packets and none was kept.

One call on TLS sent 150 packets of sound, beside 120 connections of empty packets. The relay had its own process and the portable path, and shared the cores with the load. Each row is one run.

| | Junk offered, Mbit/s | Sound that came | p99, ms | Health |
|---|--:|--:|--:|--:|
| Before the pumps (`b7c45c64`) | 200; 2,000 | 150; 119 | 1,339; 1,048 | 1; 1 |
| Pumps | 200; 2,000 | 148; **1** | 209; - | 0.93; **0.04** |
| Now | 200; 2,000 | 150; 150 | 1.3; 2.2 | 1; 1 |

The junk did not dial again. An address may do that 200 times a second. Junk of 1,000 bytes a packet did no harm at 2,000 Mbit/s, before or after the pumps.

## Open

- **PU1.** A stamp clears the mark of sound, so a pump that is behind judges what waits in its lanes by size alone. Marked music of over 400 bytes goes with the pictures.
- **PU2.** One good Ping exempts a connection from the mend. A turn should be bounded in packets, which needs a list of the connections that have more in TLS's buffers. This was found by reading.
- **XP1.** Four parties joined together. Three lost 1 frame of sound each way, and the one in an extra place 21 to 24. That was the same in calls of 5 and 16 s, squeezed or not, and was 1 with a main place. So it happens once, probably as it joins. It was not traced.
- **SQ3.** The advice for a full relay names `--capacity-pps`, though that limit came from `--capacity`.

These were only read, and should cost little:

- The kernel passes a packet with a bit of the extra places to the process before any MAC or ration, as it does requests. Such packets go by sockets, but are booked at the price of the rings.
- A request for a digest shares a socket with Media, where other requests have their own.
- What the kernel drops under a ceiling counts as lost on the way in. What the process drops does not.

## What held

- Eight parties reached each other byte for byte by UDP, envelopes, TLS and WebSockets, on every path and both families. One party's four ways shared one ceiling. The kernel's path had TLS in place of WebSockets. Both are tests now.
- TLS records that came in crumbs, and readers that stalled, spoiled none of the 1,289 packets that arrived. 200 connections that ended abruptly left no descriptor.
- A real relay with `--capacity 2 --squeezed 3` held a call of four and one with a party of `2af154d0`, under a ceiling of 1,700, and their ledgers agreed. In another run the call of four went on after the relay was stopped for a second.
- A coordinator of `2af154d0` listed that relay at its first capacity. Five bad values of `--squeezed` were each refused with the reason.
- Reading found no fault in the shards' buffers, the links' keys and nonces, the cipher's edges or the WebSocket's framing.

## The tests that were changed

- `TestOneTicketKeepsOneConnectionForEachLane` had come to look at a count, and not at the table of lanes. It now does both.
- `TestARelayGivesWayBeforeItRefusesAndKeepsAReserveForFailovers` now checks the ceiling by the relay's own curve, and waits 20 s for it to lift, where it waited 15. That is weaker alone, but the new test of wide links checks the ceiling independently. The 49 calls that became 56 follow the overdraft.
- The others are as strict as before.

## Not tried

Real browsers, WebSockets under TLS, a relay under full load, workers at home, digests with real parties, new fuzzing, and any physical card.
