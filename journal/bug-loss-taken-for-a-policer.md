# A spell of ruinous loss was taken for a policer (F2f, F2g)

**How it showed.** An independent review of [the mend for policers](bug-policer-with-late-feedback.md) gave a link of 6 Mbit/s 78% loss for 4 s. With late feedback 185 kbit/s played for the rest of the call, and with prompt feedback under 900 after 20 s. At `7347648` the picture came back whole. Spells of 1 s did it too, less often.

**Found by** an independent review.

**Cause.** Loss of two in three was a policer without any fit. Each time that the sender slowed down, less passed, and that was taken for the policer's rate.

**Fix.** What passes must still be even, though by a looser bound than an ordinary fit's.

**Test.** `TestASpellOfRuinousLossIsNotTakenForAPolicer` fails without the fix. On other seeds, 23 of 24 calls with 6 s of 55 to 90% loss in bursts got their whole picture back, from 5. The policers' own tests pass as they were.

**Cost.** None showed behind policers of 220 and 400 kbit/s, in four calls of each kind.

**What failed.** To drop the guess when what passes changes with what is sent lost the real policers too. To wait 3 s before guessing cured only the shorter spells. A bound of 0.5, for 0.35, still took chance for a policer.

**Review.** An independent review found that this fix had made a new bug. Behind a policer with 12% loss, with late feedback, the losses may never be even: 9 of 120 calls had a gap of over 3 s, for 2 before, and three had no picture from 10 s to their end.
So a leg that has been swamped for 5 s is again taken to be policed, with no fit. Every such call now gets its picture back: `TestAPolicerThatFitsNoBucketIsFoundInTheEnd` fails without that.
The price is that a spell of ruinous loss of over 5 s can again hold a picture near the floor: `TestALongSpellOfRuinousLossIsNotTakenForAPolicer` is marked. The figure above for spells of 6 s is from before this, and was not taken again.

**Still open (F2g).** 8 of those 120 calls still have a gap of 3 to 5.8 s before the policer is found. To wait less would take shorter spells of loss for policers. Seed 4 of `TestAPolicerWithLossAndLateFeedbackBlanksNoPicture` is marked; its calls and its limit are as they were. An independent review found that it fails only by its gap, of 4.7 s, which another test still holds to 8 s.

Another form was tried beside this one: no fit after 1 s in which four packets are lost for each that passes. Only 1 of 200 calls then stopped, but 4 s of 90% loss always left a thin picture.
One fix is left to try for both: giving up such a guess once a second has passed at its rate with no loss at all.

Chance can still fit: one of those 24 calls, with 90% loss, had 275 kbit/s 10 to 20 s later. That is above the floor.

**Tested.** An independent tester read both mends, and ran two real calls with late feedback through 3 s and 8 s of 80% loss. Each had its frame rate back within about 8 s, and no promise was broken. Sharpness was not judged, and no policer was run.
