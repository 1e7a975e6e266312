# A party that had slept for 30 s thinned the others' pictures (R9e)

**How it showed.** In the play `rolling`, seed 127049, at 7347648. In a call of four, one slept for minutes. The others' targets had fallen from about 2,000 kbit/s to 400, and 2 s after a drain their pictures froze for 228 to 273 ms, which breaks C18.

**Found by** the outside check, with real processes.

**Cause.** After 30 s of silence nothing more is sent to a party. Its link then looked idle, so the plan counted on it, and sized the frames of its layer as if they had to bring it back.
That the freeze has this cause is inferred: the target rose at the move, and fell to nothing 2 s later. The simulator shows the thinning, but has not shown the freeze.

**Fix.** Such a party rests in the plan too (`send/brake.go`).

**Test.** `TestALongSleeperTakesNothingFromTheOthersPictures`. Without the fix about 1,480 kbit/s play in that call, and with it 2,500. The play has yet to be rerun.

**Cost.** None was seen.
