# With GOGC set, a coordinator that read sealed reports grew to gigabytes

**How it showed.** One that had inherited `GOGC=400` [grew to 11.8 GB](../store-thirty-days.md#the-files). The documents only warned of it.

**Found** in development. The documents had admitted it.

**Cause.** Any `GOGC` turned off the coordinator's own pace of garbage collection. We still only guess why that grows so far: a read's pooled buffers count as live, so each collection raises the next one's goal.

**Fix.** The pace always runs. `GOGC` counts only if it is under 100.

**Test.** `TestGOGCCannotSlowTheCollector`, which fails without the fix. The first case, `BenchmarkReadingASealedReport` with `GOGC=400` and 600 reads, peaked at 4,206 MB before and 335 MB now.
That benchmark had stopped working when backups took in other files, since its page named no cluster. It names one now.

**Cost.** An operator cannot trade memory for CPU.

**Review.** An independent review read the pace and its test, for `off`, nonsense and values either side of 100, and found no setting that slows it. The large case was not run again.
