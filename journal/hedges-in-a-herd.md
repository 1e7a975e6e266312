# Hedges in a herd

**This is kept in `2eee0bab`, and is not in force.** It changes how every party joins, and came too late for the last audit and for a run on an idle machine.

## The problem

[A herd of 30,000](300000-calls.md) took over 40 s, with every door full. Coordinators now count the handshakes that they take on, and `harborline load coordinators` prints the sum.
A join should cost one. In a herd it cost 4 to 10, and the more the longer the herd lasted.

We counted each party's connections by their first request, in a herd of 4,500 that already had the first two changes below:

| | For each party |
|---|---|
| Before it has a place: the first, and its hedges | 5.3 |
| Afterwards: hedges, and connections that had been closed | 1.4 |
| Watches | 0.1 |

So most are made **before any answer,** when a party cannot have heard that the coordinators are busy. It asked one more every 0.4 s, and then opened fresh connections.

## What was built

1. **A door that was full in the last 5 s says that it is busy,** and a busy coordinator offers no watches at all five. Before, only a queue for the CPU counted, so slow clients were never told.
2. **Once a majority has been asked, the gaps double,** up to 3 s, if a coordinator has said that it is busy, or if four raced connections opened with no SYN lost. The first three are asked as soon as before, and one of them is of any majority.
3. **A newcomer marks its hedges in the TLS handshake,** and a busy coordinator leaves those for 3 s. By then many have gone, and no key was made for them. A calm one answers at once. Nothing is marked after the first Welcome.

A raced connection also makes its HTTP client only if it is used. That was not measured by itself.

## Figures

`scripts/throng SHARE --calls 100 --rate 1 --herd N --herd-at 1s --duration 4s` (3 s for the herds of 4,000), with disks in memory. The five coordinators shared three cores, and the load had two. Each is one run.

| Share, herd | Changes | All are in, s | Handshakes | Coordinators' CPU, s | Failed tries |
|---|---|---|---|---|---|
| 0.07, 4,000 | None | 12.1 | 15,900 | 38 | 1,964 |
| | 1 and 2 | 12.6 | 19,500 | 38 | 195 |
| | 1, and doubling from the first hedge (not kept) | 11.5 | 16,200 | 36 | 266 |
| 0.09, 6,000 | None; only 5,422 had dialled in time | 19.1 | 35,300 | 84, with 30 s of idling | 3,473 |
| | All three | 14.2 | 19,400 | 44 | 900 |
| 0.125, 8,000, on four cores and three | None; other work took some of the load's CPU | 47.5 | 79,900 | 167 | 6,365 |
| | All three | 15.2 | 27,900 | 65 | 487 |

**The first two alone gained no time** in a herd that small, and only cut its failed tries. We have no sound run of the first or the third alone. A join still costs over three handshakes.

## What it costs

- If the nearest coordinator is paused while the others are busy, a newcomer waits 3 s longer.
- If three of five accept connections and say nothing, the fourth is asked after 1.6 s and the fifth after 3.2, where it was 1.2 and 1.6.
- A jammed link that happens to open four connections promptly gets fewer fresh ones. The simulated calls have three coordinators, so they are unchanged, and do not show this.

## What failed, and what is left

- Doubling from the first hedge would put off the third coordinator, which a join needs when two are paused.
- **Five runs were void,** since other work had the load's cores. No version let those herds in within 50 s, and with 1 and 2 fewer got in than without in one pair. The third change was not tried so.
- In both larger runs without the changes, one report was still unacknowledged at the end. It was not traced.
- A hedge still costs its party a key, and a place in a door. All five doors therefore fill with the same parties.
- Nothing here makes a calm coordinator cheaper. Resumption was not built: in TLS 1.3 as Go has it, it saves the signature but not the key exchange, and adds a ticket to each handshake.
