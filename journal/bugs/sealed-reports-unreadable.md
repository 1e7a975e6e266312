# Many or large sealed reports made a call, or its neighbours, unreadable (K9, N7)

**How it showed.** With the bucket 120 ms away, a call with 28 reports in different parts could not be read or added to. And 200 reports of 64 kB made other calls' reports, and the listing, time out.

**Found by** the independent review of `a965b38`.

**Cause.** The index knew only calls, so finding one report read every part of its call, all within 3 s. A part was 2,048 reports, however large, and was read whole.

**Fix.** The index has a key for each report, which begins with its call's. Reading or repeating a report reads one part, and a new one almost never reads any.
Reading a call takes eight parts at a time, which leaves half of the readers to others, and each part has its own 3 s. A part ends at 4 MB, and the manifest lists the parts.

**Test.** `TestACallWithHundredsOfSealedReportsIsReadAndAddedTo` has 600 parts. `TestLargeReportsDoNotMakeTheirNeighboursCostlyToRead` counts the bytes fetched for one small report. Both fail with the first fixes alone.
The first cases are `TestACallWithManySealedReportsIsReadAndAddedToFromAnotherRegion` and `TestOneCallsLargeReportsLeaveItsNeighboursAndTheListingReadable`.

**Cost.** Manifests and indexes have a new format. On disk the index takes 15 bytes for each report, where it took 13 for each call (524,288 of one report each): about 95 GB for 30 days at 2,500 a second, from 38. In the bucket it is 11 for each report. A call of 600 parts takes at least 9 s to read from another region, so `reports get` no longer gives up after 5.

**Review.** The first fixes read 16 parts at once, and a part in one request. With 600 parts they failed as before, and a thousand large neighbours made one small report cost 27 MB.
We did not limit the length of a report's strings. Those neighbours have only short ones, so it would not have helped, and it is one more way to refuse an honest report.
A later, independent review had six readers fetch that call of 600 parts at once. All got every report, and meanwhile one report was read, one repeated and one added.
