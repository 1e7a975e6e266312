# A cap on data counts what TCP adds

**Problem (A4c).** Where UDP was blocked, a cap was passed by 11% sent and 19 to 24% received, and `Stats` were as far short.
The guess was acknowledgements and resends. That was half of it: a sender on UDP also charged a receiver's cap 48 bytes too few for each packet, not knowing that the last leg was TLS.

**Now.** The driver reads `TCP_INFO` ten times a second, and the difference from the datagrams spends the sender's bucket. Senders charge a receiver's cap a packet's size over plain IPv4.
The receiver measures all else that it gets (headers, acknowledgements, relays' answers), and takes that off what it tells them.

The busiest 10 s as a share of the cap, the worst of 16 population calls without UDP:

| Each step added to the last | 100 up | 100 down | 200 up | 200 down | 500 up | 500 down |
|---|---|---|---|---|---|---|
| Acknowledgements and resends (seeds from 20001) | 1.15 | 1.35 | 1.03 | 1.16 | 1.02 | 1.07 |
| The receiver measures the rest and repays a burst; reports slow down under a spent cap | 1.10 | 1.03 | 1.03 | 1.01 | 1.02 | 1.00 |
| Beats and reports are dropped under a spent cap (fresh seeds, from 40001) | 1.08 | 1.16 | | | 1.02 | 1.00 |
| 12 kbit/s kept for handshakes; the same dropping for a receiver's cap | 1.05 | 1.28 | | | | |
| One connection under 200; the other direction held lower; a debt of up to 5 s (40 calls from 40001) | 1.03 | 0.98 | | | | |
| The same on 20 fresh calls, from 60001 | 1.03 | 0.99 | 1.02 | 1.01 | | |

I first took the excess at 100 for handshakes that nothing could avoid, and wrote "allow 200" in the manual. A trace showed otherwise. Acknowledgements of the party's own upload took half of its cap,
since it was allowed 300 in small packets, spread over eight connections that each acknowledged alone. In the other call an outage's queue emptied, and the receiver forgave all but a second of that.
With those mended, the sound that is lost at 100 fell from 60-77% to 0-3% in the plain hotel calls. The three changes were not measured apart.

Only Linux gives the counts. Elsewhere `Stats` say `Estimated`: each packet is taken to be acknowledged once, which counts up to 6% too much on a clean link; a cap of 500 was then kept in all 16 fresh calls (at most 1.02), and caps of 100 and 200 in all 20 (1.03), though 100 then loses up to half of the sound.
A cap of 1,500 on sending is still passed that way in 2 calls of 30 (from 20001), by 10% and 16%. A page cannot see a WebSocket's resends.

## Apple and Windows

They now give their resends, by `TCP_CONNECTION_INFO` and `SIO_TCP_INFO`. I expected whole counts, as on Linux. But Windows counts no segments, and in what I read of Apple's kernel a segment is counted as sent where it has data.
To take either for the whole would have dropped the acknowledgements. So the resends are added to the estimate, and `Stats` still say `Estimated`. On Windows their headers are counted as if each segment was full, which is a little short.
Both were only cross-compiled. The simulator's `CountOnlyResends` plays their part.

The busiest 10 s as a share of a cap of 1,500 on sending, in the worst of 30 calls without UDP:

| Seeds from | Resends unseen, as in a page | Resends counted |
|---|---|---|
| 20001 | 1.16 | 1.01 |
| 80001 (fresh) | 1.01 | 1.01 |

This time one call passed the cap, not two. With resends counted, that call uses 0.85. The 8% that is kept in hand could go on these systems, once the counts have been seen on a real one.

    HARBORLINE_LONG=1 go test ./internal/proving/promises -run OnlyResends -v -resends.calls 30 -resends.seed 20001

## Pages

A page still saw no resends, and kept only 8% in hand. A sender that has never been told of a resend now keeps 22%. The worst of 40 calls from seed 20001 fell from 1.14 to 1.01, and a real page with 12% loss used 0.83 of its cap.
That costs a capped page without UDP a seventh of its rate.

We then reasoned that resends of over a quarter would still pass the cap. Measured, the excess has a peak, since with more loss TCP carries less. The busiest 10 s as a share of the cap, at worst over seven caps from 130 to 600 and eight seeds:

| Kept in hand | 30% loss | 35% | 40% | 45% | 50% | 55% |
|---|---|---|---|---|---|---|
| 22% | 0.92 | 0.97 | 1.06 | 1.01 | 1.00 | 1.02 |
| **28%** | 0.82 | 0.87 | 0.92 | 0.92 | 0.94 | 0.92 |
| 33% | 0.78 | 0.80 | 0.89 | 0.87 | 0.85 | 0.85 |

It now keeps 28%, which costs such a page a further 8% of its rate. That is by the simulator's TCP. `TestALimitIsKeptThroughSevereLossThatAPageCannotSee` fails with 22%.

    HARBORLINE_LONG=1 go test ./internal/proving/promises -run AsInAPage -v -resends.calls 40
