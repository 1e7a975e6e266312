# The gateway never sent a report that its hang-up could not file (H6)

**How it showed.** The store was out for 30 s as a tool hung up. Its report was still in the outbox 90 s after the store was back, and after a restart of the gateway. It went only when another tool dialled.

**Found by** an independent review of the clients.

**Cause.** Only `Join` sent what the outbox held.

**Fix.** The gateway tries its outbox as it starts, and 15 s after each try, which lasts a minute at most.

**Test.** `TestAReportThatAHangUpLeftInTheOutboxIsSentLater` is for that loop, but not for the command's starting it. In the first case the report was stored as the store came back.

**Cost.** A report that every coordinator refuses is offered again as often.

**Review.** An independent review read the fix, and reran the first case on real processes: the report was stored and the outbox empty when looked at 90 s after the store came back, with no restart or dial.
