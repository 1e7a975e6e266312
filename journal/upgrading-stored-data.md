# What a release stored opens in every later one

**The problem.** An independent review upgraded from a965b38. Each disk was called corrupt, and the manual said to empty a corrupt disk. Backups were "cut short or damaged",
and sealed files were out of reach, since only disks and backups have their manifests. Only the log's entries and the pages had a number, and a mismatch was `ErrCorrupt`.

Reading the three releases side by side showed more than the review had:

| | 008c406 (format 1) | a965b38 (format 3) |
|---|---|---|
| Positions | The log's index and a place in the entry | 1, 2, 3 |
| Removals | None | A file on each node, acknowledged once any majority had it |
| Webhooks | None | Plain JSON, and a cursor on each node |
| A second stay | Refused | `tech.2`, with `"stay":2`. Today that is a string, in JSON and in Parquet, so its call could not be read at all |
| A file's index | None | Calls only, in 7 bytes a line |
| Tokens in outboxes | HS256, under keys that today's cannot load | As today's |
| A browser's outbox | None | localStorage, where nothing looked any more |

## Options for the disks

| Option | Why not, or what it costs |
|---|---|
| Change each disk in place | Format 1 cannot be: three disks have expired different amounts, so each would number its reports differently, and nothing records how many ever came. |
| Run the old state machine until a committed entry says "convert" | It keeps two machines for ever. With one disk empty and one far behind, the refill needs a converted leader, and the leader needs their votes. |
| Restore from a backup only | It loses what was acknowledged after the backup, and a965b38's backups have no removals or webhooks. |
| An operator picks the best disk | They cannot see which has the longest log. |
| **Wait until all run the new release; the longest log founds a new store; the rest refill** | Chosen. It needs room for a second copy, and no call is set up meanwhile. Neither release's parties can talk to today's anyway. |

Only the last was built: the others fail on paper. It is a restore whose backup is a disk, so it reuses that path, and the gate and the log did not change for it.
It runs before the store opens, behind a small server that only says why. Nothing is written until every node has answered, so until then the old release can be put back.
The new files are made in a folder whose name says how far they have got, and the old ones are moved aside and never deleted.

Each upgraded node records the old log's end. A disk that comes back later gives way only if its log ends no later. Otherwise somebody has gone on with the old release, and it refuses.

**One number for the folder,** and not one for each file: a later release's `FORMAT` stops the process before any of the small files is misread and rewritten.
Entries and pages stay at 6, so 833328a still rolls one node at a time. An unlabelled folder is told by how many numbers its state has (5, 12 or 20).

**The old index** is used as it is, with two zero bytes for "any report of this call". Making it again would download every file before the store was ready, and one lost file would keep it shut.
A new call is still one seek.

**`"stay":2`** is rewritten as it is read. Leaving it would break every typed reader of the listing. The id stays `tech.2`, since webhooks have told it.

## Evidence

`scripts/keep-release` runs a release and kills it. In each result one disk is behind, and the last reports are only in the others' logs, which a test checks. The three take 230 kB.
The tests compare every report's id, date, order and bytes, and each call's accounts, with what that release itself answered. One stops the upgrade at each of its renames.

On real processes, with six writers, one node upgraded at a time, and a `kill -9` whenever a folder showed a new step:

| From | Acknowledged before, and in all | Kills | Lost, doubled, altered or out of order | Webhooks not told |
|---|---|---|---|---|
| a965b38, sealing on SeaweedFS | 9,170; 12,363 | 21 | 0 | 0 |
| a965b38, the same | 4,018; 7,179 | 17 | 0 | 0 |
| 008c406 | 3,891; 6,822 | 17 | 0 | |
| 833328a, which rolls and needs no copy | 5,191; 8,304 | 3 | 0 | 0 |

The kills met every step. In the second run a party that was removed while one node was already upgraded was refused by all three afterwards.
The review's `upgrade.py` now lists 100 of 100 at each step that a supported order reaches, and its restore says 100 and not 0.

## Wrong guesses

- That an empty node would wait with the rest. `upgrade.py` showed it passing the gate beside a965b38's nodes, whose answers parse, and taking their cluster's id. It then could join neither. It now refuses their answers.
- That a waiting report needs only its old id. A party's second stay got 409 and was set aside. It now takes an id of its own. That in turn would have stored twice a report that was already there as `tech.2`, so the store looks for that first.
- That a backup with its last byte cut off must be refused. Its last page may be empty, and the archive is whole without it.

## Not done

- An SDK of a965b38 that meets today's coordinators is refused for `tech.2`, and sets that report aside without its token. Only a new SDK files it.
- The old releases still call a new folder corrupt. They cannot be changed.
- If a file of a965b38's and its index are both lost, the upgraded store is not ready until that file expires. The old disk's index is not copied.
- No upgrade of more than 10,000 reports was tried, nor a power cut, nor five nodes.
