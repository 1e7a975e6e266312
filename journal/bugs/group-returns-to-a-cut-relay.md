# A group went back to a relay that one of it could not hear (T3c)

**How it showed.** In the play `partial`, at f5bf0a8, on both of two seeds. A relay was cut off from one party of a call of four, which then played steadily only after 2.2 to 2.7 s. The play had been clean at 7d8ade5.

**Found by** the outside check, with real processes.

**Cause.** It came with [the small picture after a failover](late-failovers.md). The senders moved to another relay, and went back within 0.3 s. The old one still answered them and served the others,
so its path was only doubted. And a picture that is held to a tenth was not worth a second upload, until the hold ended 1.8 s later.

**Fix.** While a picture resumes in a group, such a path by the relay that failed counts as a quarter as likely to be alive.

**Test.** `TestAGroupLeavesARelayThatOneOfItCannotHear` fails without the fix. Under six placebos, of 144 streams, none stopped for over 1 s at 7d8ade5, 16 did at f5bf0a8, and none does now.
The play was then clean on both seeds: 81427 with the first form of the fix, and 87160 with the last.

**Cost.** Not measured. A sender may upload twice for up to 1.8 s after a false alarm.

**What failed.** At first the rule held for a relay that drains too, which pays a toll of its own. One case of `TestASleeperFindsItsGroupAfterADrainHasMovedIt` then took 1.52 s. That case is on the edge (R9c), so this may have been only a new draw. Such relays are now left as they were.

**Review.** An independent review cut one party from its relay in 240 random groups of three and four: either way or both, for good or for 0.2 to 1.1 s, a quarter with late feedback.
One had a gap of over 1.5 s, of 1.54 s. Without the rule, 26 had. The cuts that soon healed had shorter gaps with it than without.
