# The size of the tree

**Problem.** An independent review found `833328a` large and dense. The aim was to delete 6,000 of its 85,130 lines while new features added some 12,000,
to split `Endpoint`, and to halve the endpoint's long conditions. These counts are of Go without tests, at `b17eb5d1`:

    git diff --numstat -M 833328a b17eb5d1 -- '*.go' ':!*_test.go'

| | Deleted | Added | The largest that went |
|---|---|---|---|
| `internal/coordinator` | 5,955 | 12,473 | The queue of stays, the desk's slots and roll, followed removals, and the webhooks' handover and spool |
| `audit` | 4,419 | 2,707 | [The second rig and checker](one-audit.md) |
| `internal/endpoint` | 3,222 | 9,733 | Settling, postscripts and rejoining |
| `internal/relay` | 1,350 | 2,524 | Annexes |
| `internal/proving` | 861 | 7,758 | |
| The rest | 1,310 | 8,817 | |
| All | 17,117 | 44,012 | |

Git counts a line that was changed, or moved to another file, as deleted. Sixty files with 9,551 lines are gone whole, and of those about 1,300 lines of the audit only moved.

**Missed.** The tree grew by 26,895 lines, to 112,025, where about 6,000 were planned. `Endpoint` has 165 methods, and had 162, though messages, ledgers and signalling have packages of their own.

**Long conditions.** As `internal/conditions_test.go` counts them, the endpoint had 226 and has 111. The last 51 went by giving their parts names, which is easier to read and no simpler.
`Timer.Reached` asks for a wake-up, so no term that calls it may be hoisted out of its condition. Twenty-one scenarios gave the same records, byte for byte. `route` has the most that are left, 36.

**Duplicates.** A search for six like lines found 287 new pairs. Most of the first 200 are lists of imports or constants, or a test's opening lines.
One was product logic, a read from Pebble, and is now `sys/kv`. Two rigs share `proving/nodetest`, and four helpers replace copies in tests.
A call and its stored form in `roster` stay apart, since one is a format on disk.

**Dead code.** `deadcode -test` found only examples, and what the phones' facade exports to C and Kotlin.

**Plain tests.** Fifty-four that took over 2 s each, or 248 of 468 s in all with parallel ones summed, are left to CI and `HARBORLINE_LONG=1`. CI runs them as before.
Before that, `go test ./...` took 274 s on two shared cores with a mostly warm cache. It has not been timed since, so the aim of 4 minutes from an empty cache is not shown.
