# After going back, d32179ec cannot list past a gap (DR1, open)

**Found by** [drawn sequences of the operator's procedures](../drills.md), with real processes.

**How it shows.** A sealed file is away during a restore, and is put back. All is well until the cluster goes back to `d32179ec`, whose listing then gets 503 at that file's old place, with "reading vacant".

**Cause.** A restore now goes on past a lost file, and leaves a line for its positions that names no object (`archive.Vacant`). The old release reads an object for every line.

**Why it is open.** An empty file in that place would, by its code, make the old release end the listing there in silence, which is worse than 503. Nothing is lost.

**Test.** `audit/bugs/procedures/DR1-old-release-cannot-list-past-a-gap.py`. It passes with `--control`, which loses no file.
