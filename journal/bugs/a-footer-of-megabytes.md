# One token gave a sealed file a footer of megabytes

DI10. Found by an independent test of bad disks and buckets.

**How it showed.** After 102 valid reports with long strings, other calls' reports in that file got 503 from far storage, each time.

**The cause.** Parquet keeps each column's least and greatest value whole in the footer. Every read fetched that a block at a time, within 3 s.

**The fix.** Strings have no statistics. A run of blocks is one request, which also helps the files that are already sealed.

**What it cost.** A query engine cannot skip groups by a string. It hardly could: rows are in the order of their dates.

**Test.** `TestLongStringsStayOutOfTheFooterAndALongOneTakesOneRequest`.
