# Fewer packets for a call

**Problem.** A relay's cost is nearly all by the packet, and a real call made it send 1,040 a second. The must was 900, and the aim 730, with no more bad seconds.

**Choice.** Neither way is on, so **the must is missed.** It is met only with `wire.MayWiden`. Larger packets make a falling link worse, and that matters more. They also spare only native calls, which are the cheap ones.

These were counted at the simulator's relays from 10 s on, in the 176 relayed calls of `population --calls 200 --seed 1000 --plain-encoder`. Each row adds to the one above.

| Packets out a second | Media of 900 bytes or more | Other Media | Feedback | The rest | All | Avoidable bad % | Blank % |
|---|---|---|---|---|---|---|---|
| Before | 705 | 151 | 151 | 24 | 1,032 | 13.3 | 4.0 |
| Packets of up to 1,392 bytes (off) | 602 | 123 | 150 | 24 | **900** | 13.2 | 5.5 |
| Reports every 50 ms on a calm relayed path (not kept) | 606 | 119 | 93 | 24 | 843 | 12.9 | 5.5 |

On 500 other calls (seed 550101), both together and with other work since `ac4ebfca`, bad seconds moved by −0.02 ± 0.17 points, and the worst 5% from 55.0 to 52.5.
**Blank calls rose there too, from 4.2 to 5.4%.** That is nine calls in 700, at the edge of chance. Two of the three new ones in the first draw had late feedback.
On ten more seeds each, those two were blank 5 times without larger packets, and 3 times with them.

## Larger packets

Once a picture has 700 kbit/s, the sender pads one packet to 1,392 bytes. If the receiver acknowledges it, frames are cut to that size on that path. If not, it tries again after 0.5 s, and then twice as long each time.
Each path proves itself, so a failover or a change of family starts at 1,140. A path that narrows later is found as [any narrow one](../internal/endpoint/flight/narrow.go) is, at the cost of a freeze of under 1.5 s.

1,392 and IPv4's headers are WireGuard's 1,420. Both the party and the relay forbid fragments, or the trial would pass as two packets.

**They cost a little as a link falls.** In 2,400 streams that fell from 3,000 kbit/s to 400 with 12% loss, 86.6% of the next 5 s of sound played, against 87.2: a frame and a half less.
The picture stopped for over a second in 114, against 90. By the floor's own rule, 34 such calls of 100 broke it, against 26. We guess that news of the fall comes later, as each packet then takes 28 ms and not 23.
Going back to small packets under 700 kbit/s hardly helped (86.8%, and 106), and nor did allowing for larger ones among the lost (86.6%, and 114).

Pages receive such packets, but do not send them: they cannot forbid fragments, and no browser promises to send so large a frame of sound. Nor do TLS lanes. So a call of browsers gains nothing from this.

## Not kept: fewer reports

They cost the population nothing. But in that fall, with one other change, 16 streams of 200 stopped against 12, and reports every 40 ms cost hard calls 0.25 ± 0.14 points.
Neither is beyond chance, but both point the wrong way. They are in `4d2cd176`.

## Not built: feedback that rides in media

A runner must hold feedback back where a scenario says so, and cannot open packets. A rider would need its own seal, and a place that three runners can cut it from. Where a party may be on TLS, the lab holds feedback
before the relay, so the relay's MAC would have to survive the cut, in Go and in eBPF. And in a group a report goes to all, while a layer goes to some.

We guess that riding would save 100 of the 150, which is still short of 730. Signs of life already ride: any Media is one, and Presence only fills silences.
