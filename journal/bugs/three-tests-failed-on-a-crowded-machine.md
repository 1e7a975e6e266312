# Three tests failed once, on a crowded machine

They showed when three of CI's steps were run at once. None has been changed, and none is mended.

| Test | What it said | What is known |
|---|---|---|
| `TestIdleConnectionsCannotKeepAPartyOut` | Its one Hello got `no_majority`. | Probably a stall of some seconds, which the next test met at about the same moment. |
| `TestThePartiesOfACallThatWasEndedAreUntoldUntilTheyFile` | The last party was still untold, or the answer partial, a minute after it filed. | Not traced. It passed 96 runs alone, and 60 with a pause of 4 s at a random moment. One guess is that `followReports` starts past a report that was stored before it first ran; those runs never showed that. |
| `TestBadPacketsAreDroppedUnderTheirReasons` | A packet that was 64 behind was forwarded, on the kernel's path. | Not traced. The kernel and the process each have a window, so a packet that is too old for one can pass the other, once. |
