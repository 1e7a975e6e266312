# A recorder got what was captured before the application was told

BR6, CO6 and K66, found by independent tests of the browser client and the connectors, and by the audit of files. A page with a dialog open was recorded for 10.5 s before its event. A phone that polled with no wait heard of a recorder 30 s late. Everyone gave it up to 400 ms from before the event.

The endpoint took an event that was queued for one that was heard, and a newcomer is sent whatever can still play. The phones' facade also passed events through an unbuffered channel, so that a wait of 0 got one a tick.

A driver now says, by `Config.Untold`, that a recorder's `Peer` event still waits. Until it has been taken, that recorder gets no mark and no message, which is then `Undelivered` (PA5, from a test of the fix), and no media for 400 ms more. A frame that is written later still, but was captured before, is sent empty. The facade reads the driver's queue itself.

**Cost.** A recording begins 400 ms later. An application that does not listen to events is not waited for, or it could never be recorded.

**Tests.** `TestARecorderGetsNothingFromBeforeTheApplicationWasTold`, `TestARecorderIsUntoldUntilAListenerHasTakenItsEvent`, `TestAWaitOfNothingGetsEveryEventThatIsThere`, and "a page that is held up" in `features.test.mjs`.
