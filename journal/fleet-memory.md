# A simulated fleet's memory: smaller calls, and fewer holes between them

`region-loss` at full scale took 33 to 39 GB, and must fit in 16. Every change here had to leave the records byte for byte the same.
**We now reckon on 16.6 GB and 12 minutes. That is an extrapolation from 0.06 of the fleet, and still just a miss.** The full scale was not run again.

## Smaller calls

From heap profiles at `--scale 0.03 --whole 6`. The live heap's peak fell from 448 to 360 MiB. The cuts were made together, so each figure is that line's in the profiles.

| Cut | MiB before | after |
|---|---|---|
| Small packets have their own pool. In a shared one, every buffer had grown to hold video. | 30 | under 5 |
| A process keeps one copy of a relay's name, region and address, and a party's flags for it are packed. | 80 | 48 |
| A party's ticket is kept once, and its keys for a relay go with the link. | 43 | 26 |
| A relay makes a party's lanes when they are used. | 17 | 6 |
| A light party has routes only for its call's slots. | 10 | 8 |
| A held Hello's timer is stopped once it is answered. We expected 18 of this, but most of it stayed. | 12 | 9 |

Ranking and short lists made 2.1 GB of the first 6.7 GB that was allocated. They now work in place, on the stack or in a pool.
We left the records alone: the relays' logs are about 1% of the heap.

## The holes

Our wrong guess, twice, was that the live heap and a limit were all that mattered. With the cuts above and its share of 14 GiB, a run at 0.06 had 630 MiB live
under a limit of 860. Yet the collector ran without rest, and we stopped it. The remainder was free slots in spans that were in use: while calls dial, their state is laid down among garbage.

| At 0.02, once the calls have dialled | live, MiB | spans in use |
|---|---|---|
| `GOGC=100` | 217 | 316, and rising |
| `GOGC=15` | 213 | 249 |

So a fleet of over about 160,000 calls now runs at `GOGC=15` from its start, under a limit of 14.5 GiB.

## What it comes to

    GOGC=15 GOMEMLIMIT=891MiB harborline sim fleet/region-loss.yaml --scale 0.06 --whole 12 --out out/fleet

| With `GOGC=15` | peak live heap | peak resident | core-seconds |
|---|---|---|---|
| 0.03 | 357 MiB | 0.94 GB, which is the size of the block that `UseHugePages` advises, and says nothing of the run | 398 |
| 0.06 | 728 MiB | 1.10 GB | 849 |
| 0.06, under its share of the limit | 728 MiB | 1.05 GB | 1,279 |
| Full, under the limit: **extrapolated** | 12.9 GB | 16.6 GB | 1.5 times as many: 12 minutes on 32 cores |

Only the program's own 49 MB was taken off before multiplying. Towards the end the limit was too tight, and the run went over it.
Next would be the four lanes' addresses in each `where`, at 320 bytes for each party and each peer.

The records' hashes were the same before and after for `region-loss` at 0.003 and 0.03, `herd` at 0.003, and `calls/relay-faults.yaml`.

## A late call that was not

The run at 0.03 has one late failover, of 2,029 ms, with or without these changes. `--follow c8161` shows every stream back within 0.43 s.
Then two parties' staged stalls overlap. A beat that is still on its way plays when the first ends, while the stream is still dark, and the whole stall is counted.
That looks like a fault of the scoring, and some of the eight late calls at full scale may be the same. We did not change it, and they still count.
