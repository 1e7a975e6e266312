# After an outage onto a thin link, a call stalled for good (F1)

**How it showed.** A link was dark for 2 s, and then ran at 400 kbit/s with 200 kB of buffer each way. In 15 of 20 seeds of `audit/open/outage-then-thin.yaml` nothing ever played again.

**Found by** the independent review of `a965b38`.

**Cause.** A sender with no news went on at 1,300 kbit/s. Both queues filled, so news took 8 s. Packets were forgotten after 6 s, so every report was thrown away.

**Fix.** A packet in flight is kept for 30 s. A picture that has stalled, and whose news is older than late feedback can make it, drops to two frames a second until the queues drain.

**Test.** `TestACallComesBackFromAnOutageThatEndsOnAThinLink` fails without the fix. In the lab the first case's gap went from 17.7 and 18.4 s to 9.3 and 8.3 s: the outage, and the queues draining.

**Review.** An independent review tried outages of 2 to 12 s, buffers of up to 1 MB, TLS, and a satellite with late feedback. It found two bugs, both mended.

- With 13 s of queue each way, 1 call in 8 still stalled for good. The uplink's estimate came out of the queue with a floor 150 ms too low, so every packet seemed to have waited, and the leg to carry only the sound that it was given.
  The floor could rise only by 1 ms a second. We did not find which sample had set it. Now a delay that has stood still for two spans with no picture on the leg becomes the floor, and that call has its picture back 12 s after the others.
  `TestAFloorThatIsTooLowDoesNotLast` and `TestACallComesBackFromQueuesOfManySeconds` fail without that.
- Over a satellite, feedback that is 2 s late is 2.6 s old, and the fix took that for full queues: 25% bad seconds, from 15. The limit now allows for the round trip, and it is 15% again.
  `TestASatelliteWithLateFeedbackIsNotTakenForAFullQueue` fails without that.

**Cost.** None that the population shows for the first fix (-0.02 ±0.13 points of bad seconds). A deaf sender replays up to 30 s of packets for each forecast; its CPU was not measured.
