# With late feedback, a call stayed on a direct path that had no room for a picture (F2e)

**How it showed.** An independent review of the mends for [policers](policer-with-late-feedback.md) and [buckets](freezes-behind-a-shaper.md) let a direct path fall to 400 kbit/s and then to 120, beside a wide relay. Under 45 kbit/s played to the end of the call. At `7347648` the call moved.

**Found by** an independent review.

**Cause.** While news is late, a leg that is known to be thin bars all probing and scouting, lest that cost the picture. It did so too when there was no picture left.
And a scout lasts 1.5 s, which is over before late news of it comes.

**Fix.** A leg that delivers under 220 kbit/s bars nothing (`Queue.Starved`), and with late news its scout lasts 6 s.

**Test.** `TestACallWithLateFeedbackLeavesAThinPathThatFallsUnderTheFloor` fails without the fix, and in 4 of its 8 calls without the longer scout.

**Cost.** If it is the party's own link that has fallen, the probes are in vain. With 19 s at 130 kbit/s in a call of 50 s, four calls lost 37% of their sound, from 25. It was 30 at `7347648`.

**Tested.** An independent review read the mend for late feedback, and found nothing. No starved direct path was run.
