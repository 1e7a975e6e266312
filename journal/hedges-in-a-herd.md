# Hedges in a herd

**A busy coordinator turns a newcomer's hedges away, with a hint.** The first design, which put them off instead, is in `2eee0bab`.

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

## The first design

1. **A door that was full in the last 5 s says that it is busy,** and a busy coordinator offers no watches at all five. Before, only a queue for the CPU counted, so slow clients were never told.
2. **Once a majority has been asked, the gaps double,** up to 3 s, if a coordinator has said that it is busy, or if four raced connections opened with no SYN lost. The first three are asked as soon as before, and one of them is of any majority.
3. **A newcomer marks its hedges in the TLS handshake,** and a busy coordinator leaves those for 3 s. By then many have gone, and no key was made for them. A calm one answers at once. Nothing is marked after the first Welcome.

A raced connection also makes its HTTP client only if it is used. That was not measured by itself.

## Its figures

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

## The waste needs slow clients

We had taken it for the coordinators' overload. But with no change at all, a join cost under two handshakes when the load had three cores and the coordinators two, and eight when it was the other way about.
A party that is slow to finish its handshake, or to read its answer, hedges and is pushed out of a full door. Each new connection then slows the load further.
Real devices each have a CPU, so they would not slow each other, though a bad link makes one slow too. The herd of 30,000 had 2,500 parties for each of the load's cores, as the slow runs below do. **So its 42 s is probably in part the load's.** That is an inference.

## The second design

A hedge that is put off keeps its place in a door, so all five still filled with the same parties, and reports waited behind them in the kernel's queue.

4. **A busy coordinator refuses a marked hedge at once,** in place of 3. That frees the place, and the TLS alert is a hint.
5. **The party sends that coordinator no more hedges.** It asks there again, unmarked and on a new connection, once its first ask has failed or is 3 s old.
6. **A party that waits for a peer at a busy coordinator does so at all five after 10 s, not 2.** The peer is most likely in the queue.

The command is the same, and every run is listed. Other work had the machine's other cores, and at times took some of these.

| Slow clients: 5,000 at 0.08, three cores and two for the load | All are in, s | Handshakes, thousands | Failed connections | Slowest report, s |
|---|---|---|---|---|
| No change | 24.8, 28.4, 26.7 | 38, 42, 41 | 3,249; 5,606; 6,704 | 8.7, 18.9, 6.1 |
| The first design | 10.5, 10.8, 13.2 | 11, 12, 16 | 225; 737; 429 | 3.5, 5.1, 7.1 |
| 4 and 5, but on the same connection | 13.5, 13.6 | 11, 11 | 177; 58 | 4.4, 1.8 |
| That, with patience that grows from 3 s (`bebe366a`) | 15.1, 14.1 | 12, 12 | 52; 87 | 3.5, 7.6 |
| 4 and 5 on the same connection, and never widening when busy | 10.8, 12.5 | 8, 10 | 0; 0 | 5.7, 3.1 |
| **The second design** | 14.3, **24.1,** 8.7, 11.5 | 12, 24, 11, 11 | 110; 470; 0; 3 | 7.1, 8.8, 0.8, 2.6 |

| All are in, s | No change | First | Second |
|---|---|---|---|
| Quick clients: 4,000 at 0.06, two cores and three for the load | 13.7, 11.5, 8.7 | 12.6, 10.7 | 11.3, 8.4, 11.9 |
| Very slow ones: 8,000 at 0.125, three and two | not in 48 | not in 48, twice | 38, of the 7,614 that dialled. Two variants: 44 and 36 |
| 9,000 of those, in calls that soon end | | 5,761 in 54 | 7,290 in 57 |

**The two designs cannot be told apart at 5,000, and neither gains time with quick clients.** We chose the second because it gets through a herd that the first does not, and tells a party why it waits.

## What it costs

- If the nearest coordinator is paused while the others are busy, a newcomer waits 3 s.
- If three of five accept connections and say nothing, the fourth is asked after 1.6 s and the fifth after 3.2, where it was 1.2 and 1.6.
- Two parties whose coordinators are busy, and cannot hear each other, may meet 8 s later.
- The simulator shows none of this. Its coordinators are never busy, its calls have three, and its fleets race no connections. Two calls and a small `surge` gave the same bytes before and after.

## False webhooks that were the load's

One overloaded run counted 5 false leaves and 11 doubled reports. `scripts/throng 0.125 --calls 100 --rate 1 --herd 9000 --herd-at 1s --duration 4s --length 10s` made that 48 and 78, with 42 parties missing from the listing.
**All 126 events were dated after their process had handed in its outcomes.** It does that when time runs out, and its unfinished calls then went on to get in, hang up and file. A report that the outcomes lack counts as doubled.

Now no party begins to leave or to file once the outcomes are taken (`throng/outcome_test.go`). The judge is unchanged. The same run then had no false, doubled or missing answer, with 2,164 things unfinished.
The first run's 79 unacknowledged reports had all been filed in the last 10 s, so they were still on their way. We take the single ones of the earlier runs for the same, but cannot show it.

The load had three more faults:

- When it was behind it skipped the dials that were overdue, which made a herd smaller, and left a call waiting 45 s for a party that never came. Only the second design's last two runs at 5,000 and at 4,000, and its 9,000, are without this.
- It timed its own lateness only until the play's end, and not while the herd drained.
- Up to 2,900 parties that had their Welcome were not yet counted as in, which we put down to one lock. Without that lock it was 300, but the herd was no quicker. We had guessed that it would be.

## What failed, and what is left

- Doubling from the first hedge would put off the third coordinator, which a join needs when two are paused.
- Five early runs were void, since other work had the load's cores.
- Gaps that double without bound while a coordinator is busy were tried only together with 6. The fifth would be asked after 24 s, so they were not kept.
- Without the rule of four prompt connections, a slow herd of 4,500 took 15.8 s against 9.9, in one run each.
- **A door that is full still gives no hint** to those in the kernel's queue. Each party's raced connections take a place in all five until it hedges or is answered, so enough slow clients still fill them.
- The herd of 30,000 was not run again.
- Nothing here makes a calm coordinator cheaper. Resumption was not built: in TLS 1.3 as Go has it, it saves the signature but not the key exchange, and adds a ticket to each handshake.
