# After going back, d32179ec cannot list past a gap (DR1, open)

**Found by** [drawn sequences of the operator's procedures](../drills.md), with real processes.

**How it shows.** A sealed file is away during a restore, and is put back. All is well until the cluster goes back to `d32179ec`, whose listing then gets 503 at that file's old place, with "reading vacant".

**Cause.** A restore now goes on past a lost file, and leaves a line for its positions that names no object (`archive.Vacant`). The old release reads an object for every line.

**Why it is open.** An empty file in that place would, by its code, make the old release end the listing there in silence, which is worse than 503. Rows to fill it would be listed as reports. Nothing is lost.

**What was tried.** A restore can leave no gap, by adopting no file after a missing one, so that the running store takes in all of their reports again. With that the script passes.
But with the first file away and 100,000 reports after it, the last could be read after 26 s and not 7 s, in one run each on busy cores. All were then sealed a second time, so a query of the files would count each twice.
That would fall on every such restore, and this bug only on those that then go back, so we kept the gap.

**Test.** `audit/bugs/procedures/DR1-old-release-cannot-list-past-a-gap.py`. It passes with `--control`, which loses no file.
CI has no binary of that release, so it runs `TestEveryManifestNamesAFileOnceALostOneIsPutBack`, which shows the cause and is expected to fail.
