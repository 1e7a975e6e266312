# One fault held up every webhook (OU4, US2, ST7, OP17, DI6, DI7, DI14)

**Found by** independent tests of other people's software, of ordinary surroundings, of the store, of the operator's tools and of bad disks.

**Cause.** The sender had one way to do each thing, and tried it for ever.

| Id | How it showed | Fix | Test |
|---|---|---|---|
| OU4, US2 | A forgotten HTTP/2 connection stopped all events for 16 minutes. | A silent connection is pinged after 10 s, and closed after 20. | `TestADeadHTTP2ConnectionIsReplaced` |
| ST7, OP17 | One missing sealed file stopped all later `report.stored`. | The store says how far the unreadable part reaches. That stays owed, and the rest goes on. | `TestReportsThatCannotBeReadHoldUpNoOtherAndStayOwed`, `TestAFollowerOfTheStoreIsToldHowFarAMissingFileReaches` |
| DI6 | A hung fsync at the leader stopped them all. | `Follow` asks the peers after any failure, and passes over one that is stuck. | `TestANodeWhoseDiskHangsFollowsTheOthersReports` |
| DI7 | No event came if only the leader was cut off from the receiver. | After 2 s with nothing taken, one refused event a second is tried through a peer. Whichever way works is kept. | `TestEventsComeThoughTheLeaderHasNoReceiverOrCannotReachIt` |
| DI14 | The leader spun while the store was shut. | An empty peer's page is not believed, and a lane pauses before it begins again. | `TestAStoreThatIsNeverTheSameIsAskedAtTheUsualPace` |

`status` passed through all of these. It now fails once a type has made no headway for a minute (`TestEventsThatHaveLongWaitedAreATrouble`).

**Not chosen.** A leader could step aside when nothing is taken. A dead receiver would then cause elections without end, and each holds up calls.

**Cost.** A dead receiver gets one more request a second. If packets to it vanish, the first detour comes after the 30 s timeout. While the leader's own store is shut, webhooks of sealed reports wait for it.
