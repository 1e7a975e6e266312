# The floor failed whenever feedback was late, and no check looked (T4)

**How it showed.** With feedback 1 to 2 s late and 30% loss, 55 to 82 kbit/s played, all through the spell. The checker skipped the floor if feedback was late, the encoder was plain, or the path took over 100 ms.

**Found by** the independent review of `a965b38`.

**Cause.** Each frame leant on an old one, which doubled it and left no room for repair. The loss was underestimated, and each drain of the queue lasted until its late news.

**Fix.** A leg with late news and over 10% loss is *unaided*: repair goes ahead, in small even pieces, and few frames lean on an old one. The checker has none of the three excuses.

**Test.** The late case of `TestTheFloorHoldsOnAnyPathAndWithLateFeedback` fails without the fix. That test's mark now covers only its case over TLS; its calls and limits are unchanged.

**Review.** An independent review found two holes, both mended. `TestTheFloorHoldsAtTwelvePercentLossWithLateFeedback` fails without either.

- The rule began at 15% loss, and so missed the brief's 12%: 93% of audio played, and now 96 to 97%.
- The fix did nothing in the lab, which erases the relay's news from held feedback too. The sender never learnt that its uplink lost anything. It now reads that from the reports, when no news comes and the downlink is clear.
  Simulated in the same way, the stream went from 73 kbit/s to 162. In the lab, whose links have a bucket, the brief's cliff with late feedback is frozen for 15 to 46% of a call, from 58 to 72.

Another tried that reading of the reports on paths that reorder a tenth of their packets, or whose downlink loses 1.5%. No gap passed 0.14 s. On the uplink, reordering passes for some loss, and costs 14% of the bitrate.

**Cost.** The first form cost the population nothing. The two mends were not measured apart.

**What failed.** Beginning at 7% loss plays 99% of audio, but one of 1,500 single faults was then late, where none had been.

**Still open.** The fall itself, which has [since been shortened](floor-under-loss-both-ways.md#with-late-feedback) where both ways fall. If only one does, every call still breaks the floor, with a gap of about 4 s. For a second or two the sender cannot know, and sends 1,300 kbit/s with little repair into a link that has room for 350.
Only a sender that kept near the floor, with repair for severe loss, whenever feedback was late could avoid that. We did not take that price. See `TestTheFloorHoldsFromTheFallOnWhenNewsIsSlow`.
After the first 8 s, about 3 calls in 100 still miss a limit narrowly, and more on a direct path or with only key frames. [Over TLS](stalls-over-tcp.md) the floor is not held.
