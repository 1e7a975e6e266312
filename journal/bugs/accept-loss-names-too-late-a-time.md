# `accept-loss` named too late a time (K14)

**How it showed.** On a coordinator that was refilling when the other disks were lost, it said that reports after 05:47:20 might be gone. So were 11,851 from before that.
On a leader that had been paused, it named the time of its waking, in 2 of 10 runs.

**Found by** an independent review of the operator's tools, with real processes.

**Cause.** It gave the date in the summary, which a refill copies first. And it read that after applying the entries that were never committed, one of which can be newer than reports that the node missed.

**Fix.** It gives the date of the last thing that this copy really has, as `reports status` does, from before those entries.

**Test.** `TestAcceptingALossInMidRefillNamesNoTimeAfterWhatIsGone` and `TestAcceptingALossNamesNoTimeOfAnEntryThatWasNeverCommitted`. Both fail without the fix.

**Cost.** The time may be earlier than it need be.

**Tried.** An independent review read the change, and found nothing. It ran no attack.
