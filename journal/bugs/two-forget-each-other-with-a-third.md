# Two parties of a group never met, though each heard the rest (Z20)

**How it showed.** In a group of four, a and b each heard the other two, but not each other, and were not told. Neither sent the other a packet.

**Found** in development, in a run of the tests: seed 34 of `TestAtRandomNobodyWhoTalksGivesWayAndNobodyIsApartUntold`, until other changes drew its calls anew.

**Cause.** The coordinators had given slots out twice, so a had a third party, e, in b's slot, and b had e in a's. They had just read each other's notes when e turned up in another slot.
Each emptied e's old slot, and with it forgot where the other listened. A note is read only once. A party already asked afresh about such a slot, but only if the same device had moved and was still in the call.
Here e had hung up. A new device of its name does the same.

**Fix.** Whenever a name leaves a slot for another, and the old slot's note is another party's, that note is read again.

**Test.** `TestTwoMeetThoughEachHadAThirdInTheOthersSlot` builds the case, and fails on all its ten seeds without the fix. Seed 34 passes with the fix, on the commit where it failed.

**Cost.** One more Hello in that case. No packet changes.

**How often.** Without the fix, none of 1,400 fresh seeds of the random test (1000 to 2399) failed.

**Review.** An independent review only read the fix, and found nothing.
