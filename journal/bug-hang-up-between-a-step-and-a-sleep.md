# A hang-up between a step in the date and a sleep is placed too late (W2d)

**How it showed.** An independent review of [W2c's mend](bug-browser-date-step.md) ran 240 simulated calls with up to 25 steps or sleeps after a hang-up, and two before. Every account agreed.
But in 2, over 100 frames of sound from after the browser had left were confirmed as lost to it.

**Cause.** The peer heard nothing between the two leaps of the page's clock, so it has no bound for the time of the hang-up. It knows by how much the two together moved that clock, and not which of them was the sleep.

**Test.** `TestAHangUpBetweenAStepInTheDateAndASleepIsOwedNothingLater` is marked.

**What failed.** Placing a time no later than any later leap mended a hang-up between two steps, but neither of these two calls: what is captured during the sleep is still counted.

**Still open.** The two parties alone cannot do better. Had the page slept first and its date stepped afterwards, both clocks would have shown the same, and the hang-up would be later by the whole sleep.
A relay that the page heard between the two leaps could tell them apart, if a tally carried that relay's time. That was not tried.
