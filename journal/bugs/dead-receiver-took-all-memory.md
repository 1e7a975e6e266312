# A dead webhook receiver made a coordinator's memory grow without bound (K8)

**How it showed.** After a minute, 11.0 of 11.4 MB of waiting events were in one file. Given one of 287 MB, a sender took 4.1 GB.

**Found by** the independent review of `a965b38`.

**Cause.** Each round merged new events into the file that it retried, and read and wrote that whole.

**Fix.** No file of the spool is over 512 kB.

**Test.** `TestADeadReceiverDoesNotMakeRoundsGrow`. Without the fix one file had 7.4 MB.

**Cost.** More files: about 4,000 for a full spool.

**Review.** By reading, the rest is bounded too: a round by two files, unsaved events by their number, and reports by a page, which [is now bounded in bytes](sealed-reports-unreadable.md) when it is sealed too.
A later, independent review told 300,000 events in 20 s to each of two senders in one process, and restarted them. One's receiver never answered, and the other's answered without end. With 60 MB waiting at each, the heap's peak was 103 MB, and none was dropped.
