# Over TCP with late feedback, a sender sent no picture for seconds into an idle link (A4)

**How it showed.** At 400 kbit/s with 5% loss and late feedback, nearly every stream of a party that has only TCP stopped for seconds, again and again. The link was half empty.

**Found by** the independent review of `a965b38`.

**Cause.** There were two.

- TCP's resends made the leg seem to waver, so its low future was 60 kbit/s. Sound alone takes more, and so seemed to have built a queue of 1 to 2 s there since the last news. Against that no frame was worth its price, for up to 9 s.
- Whenever the way back seemed to fall, the sender assumed 30% loss, cut frames small and sent repair. Over TCP that only adds to what must be resent.

**Fix.** With late news, a leg over TCP has a spread of at most 0.2. An unseen fall still lowers its rate, but adds no loss if it is a leg over TCP that fell (`leg/queue.go`). The relay's clock, on the peer's packets, shows which leg that was (`Log.Locate`).

**Test.** `TestAPartyThatHasOnlyTCPMostlyKeepsAMovingPictureWithLossAndLateFeedback` fails without either part. Simulated streams with a gap of over 1 s, of 80 on seeds that nothing was tuned on, with the worst gap:

| Loss | At the fall, before | After | When steady, before | After | kbit/s |
|---|---|---|---|---|---|
| None | 37 (2.2 s) | 14 (2.3 s) | 0 | 0 | 240, as before |
| 5% | 79 (10 s) | 48 (5.5 s) | 74 (14 s) | 18 (3.6 s) | 105, from 60 |
| 12% | 80 (12 s) | 79 (8.5 s) | 79 (17 s) | 78 (9.3 s) | 35, from 18 |

**Cost.** None that was measured. With prompt feedback the figures are the same to the digit. It was not run in the lab.

**What failed.**

| Tried | |
|---|---|
| The bound on the spread with prompt feedback too | At 5% loss, 23 streams of 80 stopped, for 14. |
| Closing a connection that has timed out, and opening another | No gain at 5 or 12%. It holds a packet or two, and a handshake is 1.7 kB. |
| Not taking holes in media over TLS for a spoiled relay | At 12%, 13 streams of 32 stopped, for 32. But no call then left a relay that really lost 20%, and gaps there were 1.5 s, for 0.3. |
| Waiting 0.3 s for such a hole to fill | The calls fled all the same, and no longer left that spoiled relay. |

**Review.** An independent review let the other end's link fall, and found a new bug. The first form added no loss on any path with TCP, so at 30% loss on the UDP party's link repair began late, even if its peer only had a spare network that blocks UDP.
Assuming loss again wherever the receiver has UDP removed it for the sender that has only TCP, but the median gap from a TCP party whose own link falls went from 1.5 s to 2.5, and the test above failed.
Telling which leg fell mends it: 9 streams of 80 stop, as at first, for 44. See `TestAFallWithLateFeedbackGetsRepairThoughThePeerHasOnlyTCP`, which fails without that. The row for 5% then has 56 and 21 for 48 and 18.

**Still open (A4).** At 12% the call takes its own link's loss for its relay's, and flees to another region for 20 s. With 100 ms more, TCP resends nothing in time. With no such relay, 8 streams of 32 stop, for 1.5 s at most.
The two faults look alike until feedback comes. We kept the failover, which is promised. The case stays marked in `TestASteadyThinLinkStaysUnfrozenWithLateFeedback`.

**Tested.** An independent review read the change that tells which leg has fallen, and ran one real call, with prompt feedback, in which a party with UDP fell to 400 kbit/s with 12% loss opposite one with TCP. The longest gap was 0.4 s, and the worst 5 s had 106 kbit/s. Late feedback was not run with it.
