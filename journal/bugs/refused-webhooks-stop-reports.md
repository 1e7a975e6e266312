# Webhooks that were always refused stopped those of later reports (S21, S21b)

**How it showed.** With 64 MB of joins waiting that the receiver refused, no report was told, though it would have taken them.

**Found by** an independent review of the coordinators, by reading.

**Cause.** Reports are left in the store while the spool is large, and that went by all that it held.

**Fix.** A file of the spool has only reports or none, and only reports count against their 64 MB.

**Test.** `TestJoinsThatAreAlwaysRefusedTakeNoRoomFromReports` fails without the fix. A real coordinator that started with 78 MB of such joins told of a new report after 85 s, once it had tried them all. The old build had not after 170 s.

**Cost.** A round may write two files where it wrote one.

**Still open (S21b).** 64 MB of *reports* that are always refused still stop later ones, until the receiver takes them or their seven days are over: `TestReportsThatAreAlwaysRefusedStopNoLaterOne`, marked.
No fix was tried. More room only puts it off, and takes it from joins and leaves, which are nowhere else. A refused report could wait as its position alone, and be read from the store for each try.

**Review.** An independent review read the fix, and had a receiver refuse one webhook in five while real coordinators' disks filled: all of 16,407 reports and 6,011 joins were told. It did not fill the 64 MB. The tests' rig is as strict as it was.
