# A test of the page muted before any sound had played (H12)

**How it showed.** On two busy cores, "the two links that up prints make a call…" failed in about half of its runs, at `4196dc93` too. One party's ledger had no sound played.

**Found by** running the browser's tests after other fixes.

**Cause.** The test mutes that party for good as soon as pictures are seen, and later wants some of its sound to have played. A page that is short of CPU as it starts may have played none by then.

**Fix.** The test first waits until both have played some. All its checks are as they were.

**Cost.** None.
