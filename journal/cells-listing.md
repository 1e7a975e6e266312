# One listing of several cells

**Take the oldest of the cells' first lines, for as long as every cell's first is known. The cursor has each cell's own.** It is `coordinator/merge`.

## The problem

A listing has each report once, ends with all that was acknowledged before it began, and can be continued later. With one store its order is also the same for everyone. With cells there is no common log, a report is dated before it is committed, and a clock may be wrong.

The plan was a watermark: end each page at the earliest cell's clock less a second, and have the last page wait that out. We modelled it first (`f7425d6b`, dropped in `1a399c70`).

## The model

Four cells store at uneven rates, and a report is dated up to 300 ms before it is committed. A reader asks for what is new after each second, and a page takes 50 ms. Each row has 40 seeds and up to 400 such polls.

| Clocks are wrong by up to | Design | A poll takes | Polls with no end in 50 s | Lines in another place than a later listing has them | Lines read from cells, for each listed |
|---|---|---|---|---|---|
| 0 | First lines | 58 ms | 0 | 7% | 1.4 |
| | Watermark | 1.05 s | 0 | 0 | 1.4 |
| 0.4 s | First lines | 58 ms | 0 | 32% | 1.4 |
| | Watermark | 1.5 s | 0 | 0 | 1.5 |
| 5 s | First lines | 58 ms | 0 | 93% | 1.5 |
| | Watermark | 6.7 s | 0 | 0 | 1.6 |
| 1 hour | First lines | 58 ms | 0 | 95% | 1.9 |
| | Watermark | Never ends | All 40 | 0 | 2.3 |

The last column is for a later listing of everything, by first lines in both cases. It differs only since the watermark's worlds had run for longer.

**The watermark buys one order, and pays with a listing that one wrong clock stops.** No reader that we know of needs two cells' reports in one order, and every one needs an end. So the promise of one order is now for each cell.

By first lines, the order is that of the latest date so far in each cell. So two listings still agree on all that was stored before they began. The tests keep that, and that a follower gets each report once while cells are added and clocks jump by a year.

Listing one cell after another would be simpler still, but an export would not be oldest first. `reports export` does that only when a region's reports may not be merged.

## What else it needed

- **A cursor for each line.** A cell's page may be used only in part, and a cursor holds a checksum of its report, to notice a restore. So a listing of one cell gives each line its `next`.
- **A stale map must not list.** It would leave out a cell and look whole. A coordinator knows that its map is stale when a cell that it lacks follows its feed. A cursor keeps the cells that its coordinator does not know.
- **Slots of their own.** If a merge held a listing's slot, two coordinators could each hold all theirs and wait for the other's.

## Still to do

A cell whose reports are all later than the others' has its first page read again for every page of theirs, as just after a cell is added. With sealed files that is a read of the bucket each time.
The cursor could keep each cell's next date, and spare those. Until then `?cell=` is the quick way to export. It was not measured.
