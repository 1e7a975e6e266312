# A swamped fleet never recovered (R2)

**How it showed.** In `scripts/swamp`, 40 s after a site came back, thin calls sent 4.5 times their calm rate and 70% was dropped.

**Found by** the independent review of `a965b38`.

**Cause.** The budgets for Pings, probes and Presence were sized for real media, and calls fled one lossy relay for another, taking second seats.

**Fix.** One budget covers every request that a calm call would not send. There is no optional move while half of it is spent, and Presence thins with the media.
Whole calls send far more media than requests, and [slow that down](calls-ignore-a-swamped-relay.md) instead.

**Test.** `TestAFleetThatWasSwampedForAMomentCarriesItsCallsAgain`, and `TestAFleetOfWholeCallsIsCalmSoonAfterItWasSwamped` as a guard.
The first case was rerun once: `scripts/swamp` was calm within 5 s of the heal, ended at 1.01 times the calm rate, and none of 577 calls had a gap over 1.5 s.

**Cost.** Nothing for real media, which has no such budget.

**Review.** `scripts/swamp` was run with 12 whole calls (`swamp-whole.yaml`). That never calmed down, and was not calm before the cut either: the script's limit is a firewall's, which the relay cannot see. That has since been [mended in part](relay-blind-to-its-firewall.md).
A later, independent review simulated other cuts of thin calls on new seeds, with the limit seen and unseen: another site, two sites in turn, and two at once for 19 s. After the first two nothing was dropped 15 s after the heal. After the last, up to 10% was dropped during the cut, and 1.3% still 28 s after it: no storm, but not calm.
A third ran that last case to 71 s after the heal, with four seeds and two pairs of sites. In all eight, under 0.5% was dropped 11 and 21 s after it. In three, 0.8 to 2% was dropped in the 5 s before the 28th, and from 31 s on none dropped over 0.4%. So that was one short spell, and not a fleet that stays swamped.
