# One bad block stopped the upgrade

PR12. Found by an independent test of the manual's procedures.

**How it showed.** In the upgrade from `a965b38`, two sound coordinators waited for good for a third that met a checksum error each second.

**The cause.** A disk was judged whole by its state and its log alone, and a failed copy did not change that.

**The fix.** After a failed copy the founder reads all its old blocks, to tell damage from a lack of room. If any is bad it marks the folder, and the next best founds.

**What it cost.** One more pass through the old disk after each failed copy.

**Test.** `TestAnUpgradePassesOverAFounderWithABadBlock`.
