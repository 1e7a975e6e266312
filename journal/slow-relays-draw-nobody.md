# A slow relay draws nobody

**Problem.** In the simulated fleet `no-slack`, six relays answer 500 ms late and then a region dies. The only free seats are the slow relays'. One call in a hundred that was hit moved over 300 times, and one 33,010 times.

**How it came about.** A relay counted as alive however late it answered, since the time allowed for an answer follows its own least round trip. So the search took a seat there, lost the peer again, and took one at the next.
With two such paths open, the sender left whichever had last been late. And a call that held such a seat asked for the next only as a move, which may not use a reserve.

**The choice,** under the feature `legs`, which is off. It is part of [the search by price](best-path.md).

- **A relay that answers a whole deadline later than another does is dead** (`seat/slow.go`): at once if it was never quick, and otherwise after 700 ms of that. The party bars it in its views, so all avoid it.
  One answer in time clears it, and it is not barred while it is the only relay alive.
- **In a search that is over 3 s old, full and dead relays take turns,** one round in four. One that a refusal says has room is asked in the next.
  That is only where the media is thin or is being lost. A whole call beats 25 times a second, so its search sends less without turns, and finds a seat that comes free within 1.5 s.
- **A last packet from a relay that has died no longer shows that our own link works.** It could keep a party asking only its three dead relays, for 24 s in one call of `two-regions`. That call was not run again.

| `no-slack`, `--scale 0.02 --whole 0`, with no squeezing; one run each | Moves at p99 | Bad seconds of those hit | Failover at p99 | Late | Never seated |
|---|---|---|---|---|---|
| `2af154d0`'s search and table | 322 | 9.0% | 35 s | 213 | 292 |
| `eaccb3e0`, where coordinators time the relays | 200 | 6.7% | 35 s | 211 | 322 |
| The same with `--features legs` | **2** | 4.3% | 20 s | 211 | 340 |

Late calls stay, as there are no seats for them: that takes squeezing. A call that used to sit uselessly at a slow relay now has no seat.

Each change by itself, at `--scale 0.005`: the search by price without the first rule made it worse, 953 moves for 306, with four times the probes. We had expected its toll on going back to be enough, but the
moves were the search's and the sender's, and the order had no part in them. With the first rule it was 3. Taking turns brings a stranded party among twelve relays from 16 requests a second to under 10.

| At `263d8454`, `--scale 0.01 --whole 0`; one run each | Seats for each call: calm; at the peak | Moves at p99 | Bad seconds of those hit | Late | Packets besides beats in the third second |
|---|---|---|---|---|---|
| `herd`, off | 1.000; 1.124 | 4 | 4.6% | 0 | 39 |
| On | 1.000; 1.124 | 3 | 4.6% | 0 | 47 |
| `no-slack` with `squeezed: 7500`, off | 1.002; 1.080 | 2 | 2.7% | 2, the worst 7.8 s | 15 |
| On | 1.003; 1.076 | 2 | 2.5% | 1, of 2.3 s, not traced | 20 |
| At `2400d077` and `--scale 0.005`: `two-regions`, squeezed, off | 1.001; 1.018 | 3 | 3.8% | 0 | 19 |
| On, where 10% of those hit were refused once or more, for 6% | 1.003; 1.023 | 3 | 3.7% | 0 | 26 |
| `region-loss`, off | 1.001; 1.058 | 3 | 2.6% | 0 | 15 |
| On | 1.000; 1.060 | 3 | 2.5% | 0 | 20 |
| `surge`, off and on alike | 1.001; 1.222 | | | | |

So exploring adds no seats. It adds up to five probes a second to a call that was hit, with a Presence for each finding that changes.

## Still open

- A call that takes turns finds a seat that comes free in up to 4 s, when no refusal names it.
- Calls that were hit still send about 23 packets a second besides their beats, 8 s later, for 27 before. A third of that is Presence.
- Seats taken in a calm minute were not measured. On bad links a call takes about five, with or without the feature, and we think that those are the hunches at false alarms.
- The full scale was not run with the feature.
