# Behind a policer, late feedback blanked the picture (F2c)

**How it showed.** On a steady link that is policed to 400 kbit/s with a small burst, and with feedback 1 to 2 s late, nearly every stream stalled, and some had no picture for over 20 s.

**Found** during the fixes or their review.

**Cause.** There were four.

- A frame left as one burst, larger than the bucket, so it lost a packet even under the policer's rate. That was put down to the policer, and so not repaired.
- The limit crept up, to see whether the policer had gone. Beyond it every frame loses a packet, for the seconds that the news takes.
- Random loss under a steady sender fits a bucket too. Each such fit lowered the limit, and wiped out what was known of the loss.
- The long blanks: with two packets in three lost, no bucket could be fitted. The loss was taken for chance, and repair kept the sender at three to ten times the policer's rate for good.

**Fix.** A policed leg is given as a thin one, and its packets are spaced out (`leg/ration.go`). While news is late that rate never rises, and no other path is probed. Losses are the policer's only if more than its rate was sent. Loss of two in three on a wide leg is a policer by a looser fit.

**Test.** `TestAPolicerWithLateFeedbackStallsNoPicture`, the first case, has lost its mark, with the same calls and limit. `TestAPolicerWithLossAndLateFeedbackBlanksNoPicture` is for the blanks, and fails without the fix. The figures are [with the floor's](../floor-figures.md), and all simulated.

**Cost.** A policer that is lifted is not found out while feedback stays late, and nor is a wider relay. With prompt feedback the picture is larger than it was.

**What failed.** Spacing the packets without telling the planner built a queue in the sender, and with 12% loss every stream still stalled. Dropping the ration when the estimator doubts the policer stalled 20 of 24 such streams.
Assuming a policer from 60% loss found false ones on a link with 40%.

**Review.** An independent review found two new bugs in this, both mended: [a call that stayed on a starved path](call-stays-on-a-starved-path.md), and [loss that was taken for a policer](loss-taken-for-a-policer.md). A group with one policed downlink fared as at `7347648`.

**Still open.** With 12% random loss as well, the rate that is seen is what survives, and the picture has about 120 kbit/s. When the path fails too, it may stall for 2 s. Both are listed with F2b.

**Tested.** An independent review read the smaller steps, and ran seven real calls on a steady 400 kbit/s with a plain queue and late feedback. Each lost its picture for 1.7 to 2.6 s as it began, as did 6 of 6 before the change, and none later. No bucket or policer was run.
