# A coordinator whose disk hung kept every request that gave it webhooks (S22)

**How it showed.** With its file system frozen and 80 joins a second at the others, it held 3,290 requests after 40 s and grew by 1.4 MB a second. It would have run out of memory, where it should go on setting up calls.

**Found by** an independent review of the coordinators, by reading.

**Cause.** Each waited for the spool's lock, long after its sender had given up.

**Fix.** Sixteen are served at once. The rest wait only for as long as their senders do.

**Test.** `TestAHungDiskHoldsOnlyAFewOfTheOthersRequests` fails without the fix. The same real case held 189 requests, and grew by 2 MB in all.

**Cost.** Events whose request found no turn in 2 s are not kept there later. Their sender already counted them as not kept.

**Review.** An independent review froze one real coordinator's disk under 80 joins a second, with the receiver down, and restarted and then wiped the others in turn. It stayed at about 270 goroutines, and all 2,885 joins were told.
