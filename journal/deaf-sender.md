# What to send when the news has stopped

**The problem.** A call is blank if a stream plays no video for three seconds that are not dark. [We had as many](after-files.md) as `833328a`, where 1.1 points fewer are wanted.
[An earlier study](stale-beliefs.md#later-why-calls-go-blank) found that the avoidable ones were short of news.

All is simulated, on the outside population, and scored by our own checker: 1,000 calls of seed 550101, and 2,000 of 550102. **We tuned on both.**
The base is `b7f69e33`, which puts that study's price of a copy in force. It has 130 blank calls, or 4.3%.

## The causes

These are the 42 of seed 550101, one stream each.

| Cause | Calls | Examples | Could a sender avoid it? |
|---|--:|---|---|
| Somebody's TCP shares the link, and keeps a queue near the deadline or past it | 14 | `0394`, `0862` | Seldom |
| Short of news, the sender sent too much: into an outage, or on a rate that was 2 to 14 s old | 9 | `0160`, `0219`, `0511` | Some |
| Short of news, it sent **no picture,** though the link had room and sound played | 5 | `0566`, `0877` | Yes |
| Early in the call, frames were decoded but not played. In four, the bound on their age reached 360 ms or more. | 5 | `0298`, `0518` | Not by its rate |
| A queue of seconds was draining from a link that had nearly stopped | 4 | `0489`, `0895` | Seldom |
| The way back was dark, so the call could not be set up, or TCP had no acknowledgements | 5 | `0460`, `0309` | No |

`833328a` has 47 there. Five are blank only in the base: three behind TCP, and two whose deaf sender's copies filled its uplink.

## Each option

Each ran on the 130 blank calls. **Any change at all clears some,** and blanks others that this table cannot see. So read each row against the first.

| Option | Still blank | Bad seconds, points, ± 0.4 |
|---|--:|--:|
| Control: a frame's worth is reckoned 0.3% higher | 117 | −0.4 |
| G: with overdue news, a stopped picture gets a small frame three times a second | 114 | −0.5 |
| T: the same, whatever the news | 115 | +0.4 |
| A gap's cost goes on growing for 20 frames, for 5; only with overdue news | 112; 112 | +0.2; +0.3 |
| An old low rate returns to the usual one | 121 | −0.1 |
| The brake for a deaf sender's detours holds for every deaf sender, and both legs | 122 | +0.5 |
| S: that, with a share that falls with the news's age | 118 | +0.3 |
| That brake, with one second in three at the floor, to drain | 120 | +0.6 |
| E: the low future sinks with age, on legs with room beyond the floor | 118 | 0.0 |
| G, and V: the floor whenever copies leave no room for a sharp picture | 112 | −0.2 |
| G, and O: only one standby under 4 Mbit/s | 114 | −0.4 |
| G, V, O, and R: no old reference after 1.5 s of doubt | 111 | −0.3 |
| G, V, O, R, S, E | 98 | +0.5 |
| T, S, E | 104 | +0.2 |
| G, S, E and the mend of T4b below, as in `461782dc` | 104 | −0.1 |
| **G after 1 s, and S,** as in `4bd6283f` | **109** | +0.1 |

We expected G alone to clear one in eight. No single option is beyond chance: a call that is mended in one place is often blank in another.

`461782dc` failed three long tests. One was for T4b's mend. In another, one call of 200 under severe loss had a gap of 1.004 s. E and the early G act at every fall, where our own queue holds up the news.
In the third, seed 11 of `TestReportsScoreThePopulationAsTheRecordsDo`, a report had 17 frozen seconds for the records' 19. **That is not traced,** and no change of rates should cause it. The gate likewise finds broken audio misreported in 1 or 2 calls of 1,000.

## The choice

G and S, which act only once news is 1 s overdue, or 2.4 s old. V, O and R would be three more rules, and thin the copies that failover rests on.

| | Blank calls | Bad seconds, % | Worst 5% | kbit/s |
|---|--:|--:|--:|--:|
| Seed 550101: `833328a` | 47 | 15.19 | 68.7 | 1,102 |
| The base | 42 | 11.29 | 54.7 | 1,105 |
| `4bd6283f` | 35 | 11.30 | 53.9 | 1,105 |
| Seed 550102: the base | 88 | 11.03 | 52.8 | 1,111 |
| `4bd6283f` | 79 | 11.11 | 53.5 | 1,112 |
| The gate's 1,000, not tuned on: the base | 33 | 8.09 | 50.9 | 1,192 |
| `4bd6283f` | 31 | 8.14 | 50.9 | 1,192 |

On the two seeds it clears 21 calls and blanks 5, for 0.05 points of bad seconds. Expect less on fresh calls.

## What bounds the rest

Senders that nobody would want show what no choice of rate can do. They ran on the same 130.

| Sender | Still blank | Bad seconds, points |
|---|--:|--:|
| T, with no copies to standbys, so that it could not fail over while deaf | 103 | −0.6 |
| T, at the floor whenever news is 0.5 s overdue | 97 | +2.0 |
| Both | 89 | +1.6 |
| Always at the floor, with no such copies | 72 | +60 |
| Always three small frames a second, with no such copies | 68 | +62 |

**Sixty-five calls, or 2.2 points of the 3.8 that are left, are blank under both of the last two.** The most cautious deaf sender gains 0.7 points more than ours, at most, and gives up a promise for it.
The remainder needs a poor picture before there is any sign of trouble.

**The worst 5%** did not move beyond chance. [Its causes](stale-beliefs.md#what-is-still-open-and-what-bounds-it) are as they were.

## T4b: the one line does not do

A lossy leg over TCP that was once thin is held to 1.05 times what it carries. `461782dc` lets that lapse with the thinness, and T4b's test then passes on all its 24 seeds.
But a leg that keeps to the bound has no queue, so it stops looking thin after 3 s, and is overfilled again. On a link that really is thin, with 12% loss, the picture then stopped for 1.0 to 1.55 s three times in eight calls, and a stream played 83% of its sound, where 95 are promised.
We put that down to this line by reasoning: the test was not run with it alone. The floor is a promise and a sharp picture is not, so T4b stays. A mend must try the leg with a burst that is too short to stall it.

## The sender's other targets

One run each, with this change in force.

| | Now | Target | What bounds it |
|---|---|---|---|
| `longer-route-three`, `throttled-direct`, `swelling-core`, `drop-late-news` | 0, 0, 1.7, 8.3% | 3, 4, 2, 12 | Met |
| Broken in `sweep --chaos 1000 --seed 71000001` | **60** | 55 | No sender could pass 3, and 29 stall with no fault too. [Much was tried](bugs/late-failovers.md), but 55 is not shown to be out of reach. |
| Late in `sweep --faults`, from seed 71100001 | 0 in 2,418, where we stopped it | 0 in 10,000 | That is too few to tell from the earlier 3 in 10,000. |
| F5; fewer constants than `833328a` | Not worked on | | [Nothing does](stale-beliefs.md). This change adds one constant. |

With `--plain-encoder`, 250 calls of seed 550101 gain 3.8 ± 0.5 points on `833328a`, where the default gains 3.9. The lab and a party's CPU were not measured again.
