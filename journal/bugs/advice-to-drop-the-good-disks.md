# The status said to move aside the only good disks (GB1)

**Found by** an independent test of the mend of OT2, which caused it.

**How it showed.** The first coordinator of a restore was rolled back, and the other two restarted on full disks. Its status said to move their folders aside. After that, 30 of 40 acknowledged reports were 404.

**The cause.** A disk that is waiting for room says that it has applied nothing, and one that is out says nothing at all. Both were taken for disks with nothing to keep.

**The fix.** That advice is given only if every other coordinator has answered, from an open disk whose log is empty. Then nothing was ever acknowledged. Otherwise the status says to keep the folders.

**What it cost.** Nothing.

**Tests.** `TestAFounderThatIsPutBackDoesNotAskForFullDisksToBeEmptied`, `TestFoldersAreCalledSpareOnlyIfEachHasShownThatItNeverHeldAnEntry`.
