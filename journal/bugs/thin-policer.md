# Behind a policer of 400 kbit/s or less, the picture barely played (F3)

**How it showed.** At 350 kbit/s, with room for 260, about 10 kbit/s played for the whole call.

**Found by** the independent review of `a965b38`.

**Cause.** No policer was looked for under 400 kbit/s. Its drops passed for 40% random loss, and repair kept them there.

**Fix.** One is looked for down to 200 kbit/s. Under 400 that takes more holes, and a fit twice as close.

**Test.** `TestAThinPolicerLeavesTheFloorPlaying` fails without the fix. In the lab the first case went from 100% bad seconds and 5 to 11 kbit/s, to 2.6% and 210 to 222 kbit/s.

**Review.** An independent review tried 270 to 400 kbit/s with bursts of 4 to 60 kB, both ways at once, in the simulator. All twelve had under 10% bad seconds. Nine had had 100%.

**Cost.** None that the population shows (0.00 ±0.01 points).

**What failed.** Lowering the limit alone took severe loss for a policer, and broke the floor in 19 of 100 cliffs.
