# Replacing the disks lost filed webhooks, and a detour never ended (EV1, EV2, EV5)

**Found by** an independent test of [the fixes to the webhooks](webhooks-given-up-in-silence.md). EV2 and EV5 were caused by them.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| EV1 | Each disk was replaced as soon as the last was ready, and 2,144 of 5,000 events were lost. | Readiness did not wait for the files to be copied. | It does, unless there is no room, or none has come for a minute. Those fail `status`. | `TestAnEmptiedCoordinatorIsReadyOnlyOnceItHasEveryFile` |
| EV2 | After one 500, a paused follower held up all events for 11 s. | One refusal moved the route to a peer, for good. | It takes 2 s of failures, and the leader then tries its own way every 2 s with a copy. | `TestTheLeaderGoesBackToItsOwnRouteOnceThatWorks` |
| EV5 | A follower with a wrong `--webhook` took every event. | A detour went by any coordinator that had a URL. | A URL that fewer have than some other is not used, and fails `status`. | `TestNoEventGoesToTheURLThatOnlyOneCoordinatorHas` |

Two of the new tests failed now and then, and both were right. A new cluster's leader dropped events on a majority's word, before it had heard the only coordinator with a receiver.
It now waits a minute for that one (`TestEventsWaitForTheOnlyCoordinatorWithAReceiverToStart`). And a backup just after a restore could hear a majority that lacked the restored files. It now gives every coordinator a second to answer.

**What failed.** At first the leader's own URL won a tie. That brought DI7 back where each coordinator has its own, so all count in a tie.

**Cost.** A receiver gets one more copy of an event as a detour ends. A replaced coordinator is ready later, though it sets up calls meanwhile.
