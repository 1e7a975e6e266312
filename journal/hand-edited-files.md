# Files that people edit

## The problem

An independent review saved the trust files as people do, under a live call. `harborline status` exited 0 after each of these.

| Edit | What happened |
|---|---|
| A key added to `backends.pem`, saved with a byte-order mark, or with line 1 indented | The first key was dropped, and its call was ended. |
| The last key commented out, or deleted with a note | The reload failed, so the stolen key stayed trusted. |
| `revoked.txt` with a mark, in UTF-16, or as `r0 # stolen` | The relay stayed listed. |

In settings, everything after a second `---` was ignored, `0250` was 168, and anchors were refused. The same octal was in scenarios and in the table of distances.

There were two causes. `pem.Decode` skips whatever it cannot read, which is right for a bundle of certificates and wrong for a list of whom to trust.
And a failed reload went only to the log, once.

## Options

| Option | Verdict |
|---|---|
| Strip the mark and `#` lines, and keep `pem.Decode` | Mends the rows above. A key under `//`, or with a damaged line, is still skipped or kept with no word. |
| Refuse every line that is not a key or a comment | Safe, but a file with a bare note above a key has always worked, and would now stop a coordinator at its upgrade. A stolen key that was deleted with a bare note would stay trusted until the note was mended. |
| **Three outcomes: understood, a slip, or an error** | Chosen. |

A *slip* is text outside any key, or an id with spaces or punctuation. The file counts as read, and the status fails and names the line. So a key wrapped in
`/*` and `*/` is still trusted, but nobody can think otherwise. An error, such as a key with no END, keeps the last good trust and fails the status.

The status also compares a digest of what each coordinator trusts, since the commonest slip is to copy a file to two of three.

Bytes become text by one call of `x/text`. YAML goes through one loader, which resolves aliases and merges, and refuses a second document. That replaced the scenario's own
merging, which was deep for nested mappings where YAML's is shallow.

## Traces

A header now decides the separator and the order of the columns. Of 45 generated variants of one trace, 27 give the same records byte for byte, 18 are refused with the line and the cell, and none is misread.
Those refused have missing or non-numeric cells, other names or units in the header, or separators of thousands. `3.000` between semicolons is refused on purpose: it is 3 or 3,000.

## Tokens

`nbf` has the five minutes of leeway that `iat` had. A token whose `aud` lacks `harborline` is refused, as RFC 7519 asks, except for filing its own report:
the first draft refused that too, which would have stranded reports that wait in older outboxes.

## What cannot be known

A misspelt id in `revoked.txt` looked like that of a relay that is gone, and `status` passed. So each coordinator now keeps the ids of the relays that it has known, and `status` fails for any other
until it is mended, or confirmed with `--forget`. Looking only for ids that are like a live relay's would need no memory, but misses `r7` for `r1`, and fails for ever if `r0` replaces `R0`.

A new disk cannot know the relays that were revoked before it. It takes those ids on trust, unless one differs from a listed relay's only by case or a folder.

## A second review

An independent review ran the first one's scripts again at `b29ccb3a`, unchanged and once each, with real processes and MinIO. The machine was busy, so times were not judged.

| Script | Outcome |
|---|---|
| Trust files | All 12 edits worked as meant, and no call ended. |
| Settings, changed one coordinator at a time | All 15 steps held. Each of 150 reports was listed by every coordinator, and had its webhook. |
| An operator's slips | Copied, swapped and replaced disks lost nothing. With another folder in one `--bucket`, `status` now fails. One coordinator's listing still gets 503, and the other two are whole. |

It then tried variants of its own: encodings, line ends, comments, tabs, semicolons and trailing spaces. Scenarios and traces were compared by their records, and settings by a running relay's capacity.

| File | Worked as meant | Refused, or `status` failed | Misread in silence |
|---|---|---|---|
| `backends.pem` | 10 | 10 | 0 |
| `revoked.txt` | 6 | 10 | 0 |
| Settings | 17 | 7 | 0 |
| Scenarios | 15 | 8 | 0 |
| Traces | 21 | 6 | 3 |

It found two bugs.

- **Traces can be misread after all.** `3,000` between semicolons and `3.000` between tabs give the records of 3 kbit/s. The first does so even with `1.5` in the same row. `traceReader.number` doubts only a dot between semicolons.
- **A slip can still end a good key's calls.** With the first dash of its `BEGIN` line lost, a key counts as text outside any key. That is a slip and not an error, so the file takes effect without it: the call ended in 2 runs of 2. So does UTF-16 with no mark, after the 10 s that a file with no key is given. `status` fails, but the calls do not come back. An `END` with no `BEGIN`, or a zero byte, could be an error instead.

Both are mended, each with a test that fails without that. Nobody independent has tried the mends.
Between semicolons or tabs, a number that could be either is refused, unless it is a loss, which has no thousands. So a delay with exactly three decimals is refused there too.
A mangled `BEGIN` or a zero byte makes the file an error. An `END` with no `BEGIN` does not: someone who comments out only the first line of a stolen key means to take it out.

YAML with a Latin-1 letter in a comment is refused, with "invalid trailing UTF-8 octet". For settings, that names no line.

Not tried: `retired.pem`, `operators.pem`, the table of distances, fleet scenarios, the two small faults of restores, and files saved by a real editor or spreadsheet. All variants were generated.
