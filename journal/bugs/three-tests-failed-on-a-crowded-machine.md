# Three tests failed once, on a crowded machine

**Found** when three of CI's steps were run at once. Each has since been made to fail at will, and in each the test was wrong. The first runs left no logs, so what ties them to these causes is the same complaint.

| Test | What it said | Cause | Fix |
|---|---|---|---|
| `TestIdleConnectionsCannotKeepAPartyOut` | Its one Hello got `no_majority`. | That is the right answer while the roster's disk hangs. A stall of 4 or 6 s gave it, and one of 2 s did not. | It asks again after that refusal, as a party does, and passed the same stalls. A connection that is kept out still fails it at the first try. |
| `TestThePartiesOfACallThatWasEndedAreUntoldUntilTheyFile` | The last party was still untold a minute after it filed. | Its helper made a new token for each try. After a stall the first try's join was committed, and the test filed a later token's report, which is another stay's. | `takePlace` keeps to one token. With stalls of 1 to 12 s as that party joined, 10 of 24 runs failed before, and none after. |
| `TestBadPacketsAreDroppedUnderTheirReasons` | A packet that was 64 behind was forwarded, on the kernel's path. | The kernel and the process each have a window of what it saw. If the kernel's lease lapses between two packets, only their shared ring of 256 applies. That slack [is meant](kernel-forwards-replays.md), and the packet had never been forwarded. With IP options to choose the path, it passed in both families. | On that path its packet is a whole ring behind. `TestAPacketThatIsAWindowBehindIsDroppedByTheKernelAndByTheProcess` holds each to 64. |

The stalls were made by giving the roster the tests' slow disk, in a patch that was not kept.

**Wrong guesses.** That `followReports` started past a stored report: in 144 runs, most with a slow or stalled disk, no stay was ever copied before it had its cursor. By reading it still could be, if the store answered late.
And that the relay's ring should be cut to 64, which would drop sound packets that only waited for a busy process.

**Left as it is.** A client that sends one stay's number with two tokens gets the first one's place, and the second one's report does not end it. The SDK has one token for a stay.
