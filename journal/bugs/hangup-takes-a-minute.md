# One lost packet made `Hangup` take a minute (A3)

**How it showed.** When one party left and the other stayed, `Hangup` returned 58 s after the acknowledgement in 9 of 83 calls at 12% loss (play `leavers`).

**Found by** the independent review of `a965b38`.

**Cause.** The one who stayed said that it was content once, and never answered the leaver's repeats. The leaver waited out its minute.

**Fix.** A leaver's tally is always answered, and the leaver lingers for at most 2 s once its report is filed. The simulator's parties now part as the SDK does: that limit, and then the farewell to the coordinators.

**Test.** `TestAPartyThatLeavesALossyCallIsSoonDone`. Play `leavers` was run again, with seed 51177: none of 336 hang-ups took over 3.7 s, and all 672 accounts agreed.

**Cost.** A peer that has missed every copy of our last tally in those 2 s must get it from our note at the coordinators.

**Review.** An independent review cut off the one who stayed, at each 10 ms of a simulated hang-up, and ended the leaver 2 s after its report. After outages of 3 and 12 s, both ends had every ledger that the leaver had confirmed.
After one of 40 s, which is longer than anyone waits, 6 of 70 calls left the one who stayed unconfirmed. Its own count matched.
