# A check before a call

**Problem.** On an idle link of 100 kbit/s and under 1 ms, `doctor` reported round trips of 223 and 325 ms, and suggested declaring a satellite. At 64 kbit/s it said only that calls could be made.
It knocked on six ways at once, 150 packets a second, while three TLS handshakes were still on the link. It measured no bandwidth.

**The choice.** `endpoint/precall` is a state machine with no socket, so that a page's module can run it too. It does one thing at a time.

1. It opens every way, and waits for all of them.
2. It times them at one shared pace of 40 packets a second, in which TLS has few turns. Each of three relays gets about 40 packets, where it had 100, so loss is read to 2.5% and is mentioned from 4%.
3. It sends the best way bursts of 2, 4, 8 and 16 [Gauges](best-path.md), until the second half of one takes 150 ms. The first half empties a shaper's bucket.

| The kernel's `tbf`, with a bucket of 3,000 bytes | Round trip | Rate, in kbit/s | Verdict |
|---|---|---|---|
| 64 kbit/s | Under 1 ms | 62 | No picture, and thin sound |
| 100 kbit/s | Under 1 ms | 94 | Sound, but no picture |
| 1,500 kbit/s, four runs on busy cores | About 1 ms | 1,047, 1,253, 1,655 and 1,460 | A coarse picture once, and otherwise a sharp one |

**Not chosen.** The survey's single pairs pass in any bucket. Small packets in place of Gauges would work with older relays, but it takes 40 to empty even this bucket. So with a relay of `2af154d0` nothing is said of bandwidth.

**Still to build.** The page's module has no export for it, and the page no `check()`. It needs the trial Welcome's relays as targets, as in `doctor.targetsOf`.
A relay echoes no more than it is sent, so a downlink is only shown to be as wide as the uplink.
