# Cells

**Today's cluster runs many times, and a call's name says which is its own.** No data moves, and neither Raft group changed. It is from `6df490a6`, and [the manual](../docs/cells.md) has the use.

## The problem

Five coordinators of 8 cores served a quarter of the target, and each held everything. Only about a third of a call's CPU divided among them. The rest was Raft, notes and applying, which every member does.

| Option | Verdict |
|---|---|
| Front ends with no vote | They take the handshakes off the members, but the log still has one limit. |
| A hash ring, or a directory of calls | To hand over a live name with its removals is a third consensus. |
| The cell as a token's claim | A read or a `DELETE` has only the name, and two tokens could split a call. |
| **A fixed list of cells for each label, and a hash of the name** | Chosen. A stale map costs time, and never gives a second home. To grow, a backend must use a new label. |

Only the last was built. A trial of it had shown two traps: a removal was missed, and a forwarded request had no limits.

## Removals through the wrong cell

A party may have been given another cell's addresses, and a relay may hear that cell and not the call's. The trial's parties talked on for the 20 s that were watched.

| Way to a party | What it needed |
|---|---|
| A watch by HTTPS | It is forwarded, and held at both. The offer is the lesser of their rooms. A page's `Connection: close` is carried back as a header, or it would close the forwarder's own connection. |
| A watch by UDP | Each coordinator streams its removals to every coordinator of the other cells, four times a second. So the watch works wherever it is, and no party changed. |
| A relay's Notice, proof and digest | Relays report to every cell, which they learn from their bulletins. |
| A relay's word that it is cut off | A ticket's alias ends in its cell's name, and the relay tells only the seats of a cell that is silent. |

The plan was to have every forwarded party watch by HTTPS, as a page does. That fails twice. A full listener offers no watch, and 700,000 parties fill twelve. And a party whose list has members of two cells gets its key for UDP from one, and may then watch only the other.

The stream also tells which members are alive and ready. So a request is never sent to one that is down, one that hangs is left after 2 s, and a cell that is away gets 503 at once.

**A party with no seat is not told that its relay is cut off from one cell,** since a probe names no cell. To tell all probers would have one lost cell stir every direct call of the others. Such a party has its watch or its digests for a removal, but may miss a roll.

## A forwarded request is its client's

It has its turn and is charged to its token at both cells. At its home it gets a connection record of its own with the client's address, and loses the forwarder's certificate, so nothing that is for coordinators serves it. It is never forwarded twice.

Member *i* prefers member *i* of the other cell. A party that asks all of one cell then reaches all of the other, and its hedges and waits mean what they did.

## No second home

- A data folder records its cell, its last map, and the cells of every label that it has ever known. A file that is lost or wrong changes nothing.
- A named cell does not start with no map. Cell 0 must, so the plain names are its alone if it exists. A mapless member is then wrong only about labels, and it refuses those once another cell follows it.
- A backup carries that record.

## What else had assumed one cell

Each was found by reading, and has a test.

- A relay's expired identity is renewed if the coordinators were down. One cell that had been down would have renewed a stolen one. Now every cell must excuse it.
- The alerts took the best of all coordinators, so a whole cell could be down with no page.
- A new cell doubted every id in `revoked.txt`.
- Two cells that lost the same seconds gave `events.lost` the same id, and a receiver would have dropped one.

## A region's own cell

`region` in the map makes other coordinators redirect the reads of its reports. A report's `PUT` is still forwarded: a released party follows no redirect, and would keep it for ever.

For `relay_regions`, a short list is not enough, since a party also learns of relays from their news and from its peers. A peer's view has no region, and a relay could lie about one. So a Welcome names the ids of all that are allowed.
The party enforces it, and one that does not offer to is refused. Relays do not check, since the party's packets would have reached them by then.

## The drill

`scripts/drill cells` upgrades three coordinators of `2af154d0` under calls, adds two cells, kills or pauses six members in turn, and wipes and restores a cell. One relay stays old. These are from one run on four cores, and two earlier ones agreed but for the second row.

| | |
|---|---|
| Reports acknowledged through coordinators at random, up to the backup; lost; listed twice to a follower | 1,195; 0; 0 |
| From a 204 at a third cell until a party that knew only cell 0 had hung up: old SDK; new | 0.19 s; 0.01 s |
| The same with every relay paused | 0.02 s; 0.01 s |
| Removals; forgotten after the restore | 334; 0 |
| Reports that the other cells stored while one was gone | 439 |

The earlier runs waited for a sentence that the old SDK's command does not print, though its log showed that it had hung up. Those parties watched by HTTPS, as a quiet cluster offers. A watch by UDP at the wrong cell has only a test of its own.

## Growth

Each cell's three members shared one core of a quiet machine, with disks in memory, and the load had 24 others. Calls lasted 5 s, and nine parties in ten were pages. There were two relays for each cell. With `N` cells and `R` calls a second in all:

    CELLS=N COORDINATORS=3 CORES="0 1 ..." LOAD_CORES=8-31 scripts/throng 0.12×N --duration 16s --length 5s --wait 1s --preview 1s --calls 5×R --rate R --relays 2×N --processes 2×N

| Calls a second, for each cell | One cell: set-up at p99 in three runs, s | CPU for each call, ms | Eight cells: p99, s | CPU, ms |
|---|---|---|---|---|
| 20 | 0.09, 0.16, 0.46 | 44 to 51 | 0.62, 0.87, 3.3 | 57 to 58 |
| 28 | 0.27, 0.45, 0.82 | 39 to 45 | 5.8, 8.2, 9.4 | 48 to 52 |
| 36 | 1.0, 1.1, 1.3 | 33 to 34 | 17, 19, 20 | 53 to 54 |

**Within 1 s at p99, eight cells carried about 160 calls a second, and one about 30: five times or a little more, where seven were wanted.** No answer was wrong or missing in any run, and every party knew of its removal within 0.6 s, even in overload.

To see what the other seven cost it, one cell took all of 12 calls a second, on a core of a busier machine. These are its three members' cores together, in three runs in turn:

| | Cores |
|---|---|
| Alone, with 2 relays | 0.66 to 0.76 |
| Alone, with 16 relays | 0.73 to 0.79 |
| Beside seven idle cells, with 16 relays | 0.83 to 0.87 |

So the streams cost a coordinator about 0.03 of a core, and the larger fleet 0.01, whatever its own load. An idle cell already uses 0.25, which leaves a one-core cell 0.75 for calls. They take a sixth of that, which would make eight cells 6.6 times one.
**The rest of the loss is not explained.** We suspect the machine, where 14 cores were busy in place of 2. The control is eight separate clusters side by side, and it was not run. Run it first.
On coordinators of 8 cores the same 0.04 is half a percent, but that is a sum and not a run. So the streams were not made cheaper.

### What forwarding costs

Two such cells had `--any-cell 1`, which forwards half of all parties and `DELETE`s, or `0`. Each has two runs, in turn.

| | Each to its own cell | Half forwarded |
|---|---|---|
| At 24 calls a second: CPU for each call, ms | 67, 72 | 71, 78 |
| Set-up: median; p99, ms | 9, 10; 86, 114 | 13, 18; 198, 260 |
| At 120, which is over twice what they carry: from asking for a `DELETE` until its party knew, at most, s | 0.57, 1.1 | 0.59, 0.60 |

A forwarded call thus costs about 10 ms more, since its handshakes are made only once. A fifth overloaded run, with half forwarded, had 12 s there. Its load shared its cores with a compiler and ran up to 1.4 s late, and the pairs above were run to check it.

## Still to do

- **No client is told its own cell.** A Welcome could name its members, but the greeter has a fixed list, and a page has paid for its handshakes by then. The backend's two lines do better.
- `scripts/audit` has no play with cells, and no real browser has been run through the wrong one. No cell has been run across real distances, or cut off by a partition.
- A relay keeps the newest million void tokens, which is one cell's. Past that a removed party may hold a seat, though it can read nothing.
- Each coordinator still knocks at every relay, and hears from each twice a second. Only the table, which was most of that cost, now comes from one cell.
- There are as many streams as pairs of coordinators. At some tens of cells, follow only a majority of each.
