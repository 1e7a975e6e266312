# A spell of ruinous loss was taken for a policer (F2f, F2g)

**How it showed.** An independent review of [the mend for policers](policer-with-late-feedback.md) gave a link of 6 Mbit/s 78% loss for 4 s. With late feedback 185 kbit/s played for the rest of the call, and with prompt feedback under 900 after 20 s. At `7347648` the picture came back whole. Spells of 1 s did it too, less often.

**Found by** an independent review.

**Cause.** Loss of two in three was a policer without any fit. Each time that the sender slowed down, less passed, and that was taken for the policer's rate.

**Fix.** What passes must still be even, though by a looser bound than an ordinary fit's.

**Test.** `TestASpellOfRuinousLossIsNotTakenForAPolicer` fails without the fix. On other seeds, 23 of 24 calls with 6 s of 55 to 90% loss in bursts got their whole picture back, from 5. The policers' own tests pass as they were.

**Cost.** None showed behind policers of 220 and 400 kbit/s, in four calls of each kind.

**What failed.** To drop the guess when what passes changes with what is sent lost the real policers too. To wait 3 s before guessing cured only the shorter spells. A bound of 0.5, for 0.35, still took chance for a policer.

**Review.** An independent review found that this fix had made a new bug. Behind a policer with 12% loss, with late feedback, the losses may never be even: 9 of 120 calls had a gap of over 3 s, for 2 before, and three had no picture from 10 s to their end.
So a leg that has been swamped for 5 s is again taken to be policed, with no fit. Every such call now gets its picture back: `TestAPolicerThatFitsNoBucketIsFoundInTheEnd` fails without that.
The price was that a spell of ruinous loss of over 5 s again held a picture near the floor (F2f). And 8 of those 120 calls still had a gap of 3 to 5.8 s (F2g).

**Tested.** An independent review read both mends, and ran two real calls with late feedback through 3 s and 8 s of 80% loss. Each had its frame rate back within about 8 s, and no promise was broken. Sharpness was not judged, and no policer was run.

## A guess that lapses, and a policer that is shared

**Cause.** Nothing ended the guess. And most of those gaps came after the policer had been found: the media then took another path across the same link, whose own losses never fitted.

**Fix.** Only loss by chance as well keeps a policer from fitting, so a guess with no fit lapses once 100 packets in a row have passed, and the reports say so. With late news, a leg that loses over a third takes the ration of any other that crosses the same link.

**Test.** `TestALongSpellOfRuinousLossIsNotTakenForAPolicer` and seed 4 of `TestAPolicerWithLossAndLateFeedbackBlanksNoPicture` have lost their marks. `TestAPolicerThatOnePathHasFoundHoldsForTheOther` fails without the fix. On seeds from 63001, in the simulator:

| Streams | Before | After |
|---|---|---|
| Under 800 kbit/s, 10 s after a spell of 10 s | 56 of 80, most near the floor | 1, with 576 |
| A gap of over 3 s behind a policer with 12% loss | 6 of 240, up to 8.7 s | 1, of 4.0 s |

**Cost.** None showed behind policers with no loss, or with 2%.

**What failed.** To let a loose fit lapse too stalled 69 of 120 streams behind a policer with no other loss. To guess after 1 s in place of 5 mended nothing, and stalled 4 of those 120.
Nor did guessing after 1 s in which four packets are lost for each that passes, tried before guesses could lapse: 4 s of 90% loss then always left a thin picture.

**Still open (F2g).** A policer that no path has found yet, or that was doubted just before feedback turned late, takes 5 s of such loss to guess. `TestAPolicerThatFitsNoBucketIsFoundSoon` is marked.

Chance can still fit: one of the first 24 calls, with 90% loss, had 275 kbit/s 10 to 20 s later. That is above the floor.

**Tested again.** An independent review read the mends for F2f and F2g, and ran six real calls through 10 s of 80% loss, four of them with late feedback. Every stream had two thirds of its bitrate or more from 4 s after the loss, and all of it from 8 s. No policer was tried.

## A policer holds no queue

When a ration was set, the seconds of sharp picture in flight were replayed as a queue, and the picture waited 1.5 s for packets that the policer had dropped. A rationed leg's wait is now at most 0.3 s.
On the seeds that were tuned on, 4 of 140 streams then stopped for over 1 s, from 10. **On fresh seeds that did not hold:** 13 of 200 did, from 6, though the worst was 3.2 s, from 5.1. So F2g stays open, since the 5 s that it takes to guess a policer are as they were.

Chance still fits a policer after 4 s of ruinous loss, in 7 of 168 streams, as at `833328a`. `TestASpellOfRuinousLossIsNotTakenForAPolicer` had passed by luck, and is marked F2f. Another test holds the share.
