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
