# A call is slow to leave a direct path that has become thin (J6)

**How it showed.** Two parties on 3 and 6 Mbit/s talk directly. Then the direct way alone falls to 100 to 250 kbit/s, with a queue of 30 kB and no loss. The relays stay wide, and feedback is prompt.
With real processes 11 of 48 streams stopped for 1 to 3.6 s, and 6 played 50 to 110 kbit/s for 4 to 10 s. One of the three runs was on a machine that stalled, and had 2 of those stops. An earlier build had 3 of 32, which is too few to tell the two apart.
In the simulator, at a fall to 100 kbit/s, 4 of 120 streams stop, for 3.1 to 6.3 s.

**Found by** an independent review of the sender.

**Cause.** In the two simulated calls that were traced, one party began to try the relay within 0.2 s of the fall. But that path opened only about 3 s later, just after the other party tried it too.
The other's reports waited in the direct path's queue of 2.4 s, so it still took that path for 3 Mbit/s, and `Sender.want` saw no reason to try. By then the first party's 1.5 s were over, and its next try was 10 s away.
Its estimate of the relay's path was then about 120 kbit/s with 28% loss or more, and it stayed direct for 2 to 4 s more. No real call was traced.

**What was tried,** in `Sender.want`, in the simulator.

| Keep the relay open | Of 400 streams, those that stop for over 1 s (the worst) | Of 600 on fresh seeds |
|---|---|---|
| As now | 8 (6.3 s) | 5 (4.5 s) |
| While the direct path is under 220 kbit/s, or its picture has stopped | 8 (3.0 s) | |
| That, and judge the relay by its own legs, with or without more probes | 8 (2.8 s) | |
| While the direct path's news is 0.3 s older than its round trip, unless it is rationed | | 0 |
| The last, and the first of these | 0 | 0 |

**Still open.** The rule on old news mends this case, but was not kept: it came too late to be tested. No other test, and no real call, was run with it. As it stands it would also hold a relay's seat throughout most direct calls with late feedback, so it should ask whether the news is later than usual.
`TestACallSoonLeavesADirectPathThatBecomesThin` is marked.

**Mended later.** A relay is held open for as long as the direct path has no room for the floor, or its news is 0.3 s later than usual. That took the place of a longer try with late feedback.
Of 600 streams on fresh seeds none stops for over 0.8 s, from 6 that stopped for up to 6.3 s. The test has lost its mark. It was not run with real processes.

## With late feedback

Found in development. At the same fall, every simulated call stopped for 7 to 10 s, where `d32179ec` stops for 6 or 7.

**Cause.** A call [does not hop to a relay while the way back is jammed](../jitter.md#each-change), unless a probe has passed the queue. With late news the next probe has always left before that is known.

**Fix.** It may also move once news shows over 1 s of queue on its path, and news as fresh shows none on the other. The mean longest gap went from at least 7.3 s to 3.9.

**Cost.** None at the brief's fall on a direct path, where a bar of 0.5 s broke 39 calls of 80 for 36. Bad seconds moved by −0.06 ± 0.11 points on 70 direct calls over recorded links. It was not run with real processes.

**Still open.** News takes 2 s, and then has to show the queue. A few calls still stop for over 6 s. With prompt feedback, 2 of 60 stopped for 2.2 s before this change.

**Tests.** `TestACallWithLateFeedbackLeavesADirectPathWhoseQueueTheRelayAvoids` fails without the fix. A case of `TestTheStallsThatAreKnownAreGone` is marked.
