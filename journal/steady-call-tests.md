# Tests of calls and relays that failed now and then

**The problem.** About half of CI's runs failed, each for another rare cause. Three of the tests below had failed there once, and had not been traced.

**How we looked.** Thirteen packages in real time ran in three loops on five cores, 32 tests at a time: with the long tests, under the race detector, and the SDK's with 32 bits too.
In half of the runs the whole process group was also stopped for 0.1 to 0.4 s, about every 2 s. That is far harsher than CI, so the rates below are not CI's.

| Package | Runs | Failed |
|---|---|---|
| The SDK | 19 | 15 |
| `relay/server` | 15 | 11 |
| `proving/networks` | 15 | 2 |
| The lab, its fabric, `relaybench`, the phones' facade, the recorder, the driver, its transport, `relay/kernel`, `steady`, `unqueued` | 15 each | 0 |

## Causes

| Test | Cause | Change | It still fails if |
|---|---|---|---|
| Any in `proving/networks` | A new IPv6 address is tentative until the kernel's queue of work gets to it, even on loopback. The name server could not bind it. | `nodad` | |
| `TestACameraThatIsOffIsNotReportedAsAFreeze` | A starved process loses sound, and those seconds are rightly bad. | No second may be frozen once the viewer has been told. Each other bad second needs a lost sound. It used to allow any three. | A camera that is off is scored as frozen. |
| `TestEveryRequestForAKeyFrameBringsOne` | Its 5 s were by the wall, and a starved camera makes a few pictures a second. | They are 150 of the camera's ticks. | `AskForKey` does nothing. |
| `TestASuspendedPartyPlaysNothingLate…` | Its two processes had 1 s to start, beside thirty clusters. No verdict is owed from before both have dialled. Starting one a second late reproduces it, and 250 ms does not. | It runs alone, and they have 3 s. Its checks are unchanged. | |
| About 17 of the SDK's at once, with 32 bits and pauses, in two runs of three | Clusters that all started together elected nobody in a minute. Probably their handshakes starved each other; that was not traced. | One cluster starts at a time for every four cores. One such run has passed since. | |
| `TestARelayKeepsTheConnectionsOfThoseWhoseStandbyItIs` | After any stall of 350 ms the relay drops what it next reads from each connection, as it should. The test sent one Ping and waited, until all were closed as idle. | Pings are repeated, as a party's are. No connection may be closed. | There is room for only 1,024. |
| `TestWhatATransferLosesOnAnotherInterface…` | Health also falls when the relay waits for a core. | It asks what the relay counts as lost: under 1%, where a health of 0.5 allowed 2.5%. | The relay's packets are taken to go by the worst queue. |
| `TestATicketForItsSlotEndsNoSessionOfABrowserThatTalks` | That browser was silent through five handshakes. | It talks. | |
| `TestBadPacketsAreDroppedUnderTheirReasons`, `TestAGreedyPartyIsLimited…` | The rig's parties send no keep-alives, so a step of 4 s cost them their seat. The greedy one was also too slow to be greedy. | These and four more have a lane that sends keep-alives, and the bursts grow. | |

None was a bug in the product. The changes add about 10 s to the SDK's tests.

## What failed

- Repeating each standby's Ping in turn. After a stall that is 1,200 waits of 100 ms, and the last connections were idle by then. They now all ask together.
- `TestAStoppedRelayForwardsNothing…` failed five times because our own SIGCONT woke the relay that it had stopped.

## The tests in virtual time

We searched the packages that CI calls simulated, and the relay's and desk's logic that they drive, for clocks, unseeded dice and loops over maps.
None reads a clock. The only unseeded draw is the mirror's secret for its cookies. No loop that we read depends on a map's order, and two tests already require the same records from the same seed.

Of the other `synctest` bubbles, only the client's make [a timer that is already due](bugs/timers-that-are-due.md), and from one goroutine at a time.
The envelopes' and the transport's passed 200 runs under the race detector. The crowd of browsers took 4.15 s of its 6 in each of eight runs.

## Still open

When starved and paused at once, four of the SDK's tests each ran out of their minute once, while still making progress: those of files, limits, tracks and large packets. They are unchanged.
The relay's other tests still lose their seats if a step takes 4 s. A setting that lets the rig's relay keep silent seats for longer covered them all, and passed, but came too late to go in.
There was time for only a few harsh runs after the changes, so no rate is known for them.

What this made less strict [has since been restored](margins-of-real-time-tests.md).
