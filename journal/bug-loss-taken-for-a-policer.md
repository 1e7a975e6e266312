# A spell of ruinous loss was taken for a policer (F2f)

**How it showed.** An independent review of [the mend for policers](bug-policer-with-late-feedback.md) gave a link of 6 Mbit/s 78% loss for 4 s. With late feedback 185 kbit/s played for the rest of the call, and with prompt feedback under 900 after 20 s. At `7347648` the picture came back whole. Spells of 1 s did it too, less often.

**Cause.** Loss of two in three was a policer without any fit. Each time that the sender slowed down, less passed, and that was taken for the policer's rate.

**Fix.** What passes must still be even, though by a looser bound than an ordinary fit's.

**Test.** `TestASpellOfRuinousLossIsNotTakenForAPolicer` fails without the fix. On other seeds, 23 of 24 calls with 6 s of 55 to 90% loss in bursts got their whole picture back, from 5. The policers' own tests pass as they were.

**Cost.** None showed behind policers of 220 and 400 kbit/s, in four calls of each kind.

**What failed.** To drop the guess when what passes changes with what is sent lost the real policers too. To wait 3 s before guessing cured only the shorter spells. A bound of 0.5, for 0.35, still took chance for a policer.

**Still open.** Chance can still fit: one of those 24 calls, with 90% loss, had 275 kbit/s 10 to 20 s later. That is above the floor.
