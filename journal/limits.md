# A cap on data is a bucket that every packet spends

**Problem.** An independent review saw a call take 2.6 GB an hour of a phone's plan, with no way to cap it or to count it.

| For a cap of 500 kbit/s on the population | Sent | |
|---|---|---|
| Cap the picture's worth, by `Enough` (the review's trial) | mean 651, 95th percentile 879 | Headers, sound, repair, probes and feedback come on top |
| A policer that the forecast knows of (the review's trial) | mean 498, most 693 | It is only a price, and the floor does not pay it |
| **A bucket in `egress`, which the plan follows** | busiest 10 s: median 1.006 of the cap, most 1.026 | |

Every datagram spends the bucket. Video waits while it is 0.22 s ahead, and sound at 0.33 s, which bounds any 10 s whatever the planner believes. Control never waits.
The planner's `Enough` falls as the bucket is spent, so the picture settles at what all else leaves, with no model of that. Under the floor it skips frames.

A receiver's limit is the same bucket at each sender, who is told its equal part with the wants. The design had lowered the rates in feedback, which again is only a price.

    HARBORLINE_LONG=1 go test ./internal/proving/promises -v -run ALimitIsKept -track-calls 80 -track-seed 20001

With 500 kbit/s for each other party, the busiest 10 s received were a median 0.990 of the limit, and at most 1.016. Calls without UDP are left out of these figures.
On a clean link with a failover, the picture had 840 kbit/s of 1,000, 178 of 300, and nothing of 100, where 0.5% of the sound was lost. In Chromium a limit of 200 received 189, in one run.

**What failed.** Receivers were first read from each packet's header, but on a direct path the stamp has overwritten those by then, and a limit was passed by half.
Over TLS it was passed by up to 24%, until [TCP's part was counted](bugs/limit-over-tcp.md).
