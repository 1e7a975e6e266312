# The floor's figures, and what still breaks it

The floor is not always kept. These are on seeds that nothing was tuned on. They were taken just before the last changes to failover were merged.

| Calls that break the floor | At `a965b38` | Now | The aim |
|---|---|---|---|
| `severe-both-ways-relayed.yaml --seeds 400 --seed 9100001` | 13, on other seeds | 5 | None |
| `--cliffs 1000 --seed 9200001` | 8, on other seeds | 1 | None |
| The brief's fall with late feedback, in 20 calls | 20 | 20, by one thin spell. None stops for 1 s. | None |

In the next table each row is 20 simulated calls, and each cell counts their streams. A stream breaks the floor by a stop of over 1 s, by 5 s under 135 kbit/s, or by under 95% of its sound. "Before" is `7347648`.

| Case | Stops before (the worst) | Now | Floor broken before | Now |
|---|---|---|---|---|
| [Policed](bugs/policer-with-late-feedback.md) to 400 kbit/s, late feedback, relayed | 39 of 40 (23 s) | 0 | 40 | 1 |
| The same, direct | 39 (23 s) | 0 | 40 | 0 |
| The same, relayed, with 12% loss | 37 (23 s) | 2 (1.3 s) | 40 | 34 |
| Policed, with prompt feedback | 0 | 1 (1.05 s) | 0 | 1 |
| Only [the way back](bugs/news-older-than-the-relays-clock.md) falls, to 100 kbit/s, late feedback | 20 of 20 (7 s) | 0 | 20 | 10 |
| To 60 kbit/s, prompt feedback | 20 of 20 (11 s) | 0 | 20 | 15 |
| Steady behind [a bucket](bugs/freezes-behind-a-shaper.md) of 32 kB, late feedback | 21 of 40 (5.7 s) | 0 | 33 | 28 |
| The same behind 8 kB | 22 (5.0 s) | 0 | 31 | 20 |
| Behind 32 kB, prompt feedback, from 4 s after the fall | 26 (2.9 s) | 2 (1.1 s) | 26 | 2 |
| [The brief's fall](bugs/floor-under-loss-both-ways.md), for 15 s | 2 (1.1 s) | 2 (1.1 s) | 12 | 12 |
| Its second time in a call | 11 (1.3 s) | 7 (1.4 s) | 24 | 18 |
| With late feedback | 1 (1.9 s) | 0 | 40 | 40 |
| With feedback that turns late as it falls | 39 (7.3 s) | 9 (3.2 s) | 40 | 40 |

With real processes only the last row was run again, by the audit's play `late`, on a very busy machine: 10 of 24 streams stopped, for up to 3.9 s, from 23 and 6.6 s. All 24 still missed the floor.
At `5e34a02`, with seed 230870 and no stall of the machine, 11 of 24 stopped, one for 6.7 s. In the play `severe`, with prompt feedback, 5 of 48 streams over UDP stopped, two of them on a direct path for 2.1 and 2.4 s, where the worst at `7347648` was 1.4 s.
In the one that was traced, the sender went to a relay and back, and then spent at most 4% on repair for 2 s. The simulator shows no change there: 500 such calls were frozen 7.6% of the time, and 7.7% at `7347648`.

**That hop** shows in the simulator too, given a bucket like the kernel's. The relay was 20 ms nearer, and behind the fall's queue that seemed to decide whether a frame would play. So while a direct path has collapsed, a relay between the same networks now counts as no nearer, until it has shown itself to be quite different.
`TestAFallOnADirectPathDrawsNoHopToARelay` fails without that. Of 400 streams at the brief's fall on a direct path, on seeds from 52001, these stop for over 1 s:

| Bucket | Before (the worst) | After |
|---|---|---|
| None | 14 (2.8 s) | 7 (2.8 s) |
| 3 kB | 10 (2.2 s) | 4 (1.4 s) |
| 16 kB | 65 (2.8 s) | 66 (2.6 s) |

Behind 3 kB, on the 240 streams that were tuned on, 11 stopped. Carrying the loss over a move left 11, giving the relay's legs the direct path's proof 11, or its rate as a proof 8, and sharing its legs whatever the probes said 8.

An independent review read that mend, and ran six real direct calls through the brief's fall. All stayed direct, and the longest gap was 1.0 s. Where only the direct way fell, to 100 to 250 kbit/s, 11 of 48 streams stopped for 1 to 3.6 s though a relay had room, and 3 of 16 without this mend.

**Causes.** At a fall, the sharp frames that left before its first sign fill the thin link for about a second. With late feedback all repair must go ahead, which leaves the brief's link barely room for the floor, so any pause makes a thin spell.
A bucket hides a link's limit until a queue has built. The attempts are in the entries that the table links to. The one that works at a fall is a smaller best picture, which every good call would pay for.

**Cost.** With these mends and all others since it was last stored, the gate has 9.13% bad seconds and 1,211 kbit/s, from 9.11% and 1,207. Two of its calls break the floor, at under 20% loss.

After the mends of T3h, R15c, R15d, F2f, F2g, J4 and that hop, it has 9.17% and 1,211. On 600 calls from seed 61800001, which nothing was tuned on, they changed the bad seconds by 0.00 ± 0.20 points and the bitrate by nothing.

**The checker** judges from 10% loss, with no excuse for late feedback, a plain encoder or TCP. The gate counts the calls that break the floor at under 20% apart, and allows two more than are stored. It allows none from 20%, as before.
An independent review read that change: every call that was judged before still is, by the same bounds.
