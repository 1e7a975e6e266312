# With `--token-life`, a party back from a long outage talked unlisted, or waited untold (CR12)

**Found by** an independent test of the core.

**Cause.** Its removal might have been dropped meanwhile, so it was given no place. But it was not refused either, since parties that have met may stay together.

**What failed.** At first it came back only if an earlier peer was still listed, since the roster keeps a call's removals for that one. That did nothing if all had been out of reach.

**Fix.** The roster notes each stay that loses its place and may return, for 25 hours. A removal strikes it out, so one that is still noted comes back as any other does. If a later stay has its name, it is told so.

**Test.** `TestPartiesThatWereAllOutOfReachComeBackUnlessTheyWereRemoved`, `TestAStayOlderThanTheLifeOfTokensComesBackToItsPeer` and `TestAStayThatCanNeverComeBackIsToldThatItsNameHasGone`.

**Cost.** Memory for each such stay, in at most a million calls. The notes only bear on what is proposed, so `d32179ec` applies the same log alike.

**What is left.** Parties still talk on unlisted if all were out of reach for a day past their tokens and leases, or if most disks were lost meanwhile. They still hear of removals.
