# With `--token-life`, a party back from a long outage talked unlisted, or waited untold (CR12)

**Found by** an independent test of the core.

**Cause.** Its removal might have been dropped meanwhile, so it was given no place. But it was not refused either, since parties that have met may stay together.

**Fix.** The roster keeps a removal while any earlier member is in the call. If such a peer is there, the stay comes back as any other does. If not, and a later stay has its name or slot, it is told so.

**Test.** `TestAStayOlderThanTheLifeOfTokensComesBackIfAPeerHasKeptItsCallsRemovals` and `TestAStayThatCanNeverComeBackIsToldThatItsNameHasGone`. It cost nothing.

**What is left.** If *all* of a call's parties were out of reach for that long, they talk on unlisted. They still hear of removals.
