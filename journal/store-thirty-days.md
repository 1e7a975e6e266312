# Thirty days in Parquet

**Problem.** Thirty days at 2,500 a second are 6.5 billion reports: up to 4.5 TB on each node, and weeks to refill one.
So Raft keeps a day, and the rest goes into [files in object storage](../docs/sealed-reports.md). The hard part is "stored once": each new report must be known
not to be in any file, and must not wait for a storage that may be down.

## Finding a report among 25,000 files

| Option | |
|---|---|
| The call's hour in its id (the study's way) | Rejected. A call's tokens are made apart and share no hour, and an operator knows a call by its name. |
| Bloom filters in the files, and trust a token's date to say that a report is new | Rejected on paper. A name used again with a new token would be stored twice, and a miss costs 25,000 requests. |
| **An index on each node, from 6 bytes of a call's hash to a group of 2,048 rows** | 15 bytes of disk for each call. A new call needs no storage, but for one in 100,000. |

The index is written when the records are deleted. A wiped node never had those, so each file has its part of the index beside it.
Applying the log cannot look in a file, so the coordinator that takes a report looks first, and says how far it looked. If more has been sealed since, the report is sent again.

## The files

Columns come from the report's own struct, and the exact bytes must come back, since a repeat is compared with them. A report that the columns would change is kept as JSON too.
Reading every report back before the commit paid for itself at once: our first schema silently wrote empty rows.

Parquet's checksums leave out its footer and page headers, where damage could read as "no such row". So the manifest has a checksum for every 512 kB.
A file's name has its digest, so that a deposed leader cannot write over a committed file.

| | JSON | Parquet and index |
|---|---|---|
| Short names | 1,046 | 125 |
| Every name a UUID, default zstd | 1,590 | about 320 |
| **The same, one level up**, which also packs text that has no repeats | 1,590 | 278 |

The aim of 120 is missed. A name is stored again in each column that has it; numbering the parties would save half of the larger figure, and make every query harder.

One report among 100 million, through the API, from Ceph's gateway on the same busy machine, 1,000 reads:

| | median | p99 |
|---|---|---|
| Decode the whole group (other work shared its cores) | 104 ms | 440 ms |
| **Read the calls, and then only the rows that match** | 87 ms | 152 ms |
| The same among one million | 41 ms | 107 ms |

All 382 manifests and 100 million index entries were real, but only the two files that were read had rows. Nothing of a file is cached between reads.

Later we filled every file, which took 13 minutes on 8 cores, and read at random from gofakes3 on another idle machine: a median of 36 ms, and a p99 of 97.
That coordinator grew to 11.8 GB. It had inherited the bench's `GOGC=400`, which turns off [our own pace](report-speed.md). Among one million, 600 reads took it
to 3.5 GB with that setting and 347 MB without, and among 50 million 2,000 reads took it to 297 MB without. So it is the setting, and not the size. Our guess, not checked,
is that a read's pooled buffers count as live for one more collection, so that each collection raises the next one's goal.

## Thirty days, on paper

| | From | Needs |
|---|---|---|
| A day in Raft | 216 million at 490 to 690 bytes | 106 to 149 GB on each node |
| The index | 2.5 billion calls, of 2.5 reports each, at 15 bytes | 38 GB on each node |
| Object storage | 6.3 billion at 125 to 278 bytes | 0.8 to 1.7 TB, in 24,000 files |
| Sealing | 9,000 to 17,000 a second on one core | a quarter of the leader's time on one core |
| A wiped node, until it votes | 216 million at 72,000 a second, less the 2,500 that keep coming | 52 minutes |
| Until it is ready | 2.5 billion calls at 350,000 to 690,000 a second, beside the refill | 1 to 2 hours |

Both rates were measured on far less, 1.8 million reports and 100 million calls, and will fall as Pebble's tree deepens: expect twice those times.
While it is not ready, the other two take the reports. Nothing has been run at the full size, and neither has the lookup of each new call in an index that does not fit in memory.
