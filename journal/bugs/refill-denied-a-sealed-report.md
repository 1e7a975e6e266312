# A refilling node denied a sealed report (K11)

**How it showed.** On the archive alone: when all reports were sealed, a copy that was behind found nothing for a moment, which `Submit` takes as leave to store a report again.

**Found by** the independent review of `a965b38`.

**Cause.** It counted as whole before it had tidied, and so before it knew that it lacked the files' indexes.

**Fix.** It moves `Records` past the sealed reports only after tidying.

**Test.** `TestARefillNeverTakesASealedReportNotToExist`. Without the fix, 5,968 searches missed.

**Cost.** None.

**Review.** By reading: each step is one atomic write, and a crash between two leaves the archive not whole, so it answers nothing. Applying an entry never had the gap, since the records stay until they are indexed.
A later, independent review raced the same refill with searches by call, and with listings from its start and its end. None denied or skipped a report.
