# The SDK and its driver

**Problem.** The endpoint is a state machine, and in the simulator it keeps every promise. The SDK must not lose them on the way to a
real application, which has a clock that sleeps, a reader that stalls and networks that come and go.

## Frames are pulled, so the deadline is checked last

The promise is about the instant of hand-over. Three shapes for the API:

| Shape | When the deadline is checked | A slow reader |
|---|---|---|
| A channel of frames | Before the frame is queued | Gets stale frames that the ledger calls played |
| A callback | Just before the call | Stalls the packets, or needs that same queue |
| `Read`, which asks the endpoint | As it returns | Loses frames, and the ledger says so |

Only the last is right, so the others were not built. Frames wait inside the endpoint, and `Read` reads the clock under
the endpoint's lock. The poll that must follow a read is put off, since it may send packets. `Frame.At` is taken just
before the check, and is what records use. A process can still be stopped in the microseconds between the check and its
own next line. No library can close that gap; an application that cares can compare `At` with its own clock.

Events are pulled too, from a bounded queue. With a callback, the most natural handler of all, hanging up when the last
peer leaves, would wait for itself.

**Wrong guess.** We thought that a capture time could only be too old, never too early. Times on the wire count from
dialling and cannot be negative, so a frame captured before `Join` was stamped as captured at it. A microphone's 250 ms
of backlog and a reader 300 ms late gave a frame **551 ms** old. Such frames are now skipped, and
`TestCalls/SkipWhatCannotBeSentInTime` fails without that.

## The clock and the alarm

Go's monotonic clock stops while a machine is suspended, and the wall clock steps. The driver uses `CLOCK_BOOTTIME`,
`CLOCK_MONOTONIC_RAW` on Apple's systems and the performance counter on Windows. An application's `time.Time` is placed
on that clock by the larger of its two ages, monotonic and wall, so doubt only ever ages a frame.

The forecast reads the spacing of packets, so the pacer needs to be woken well within a millisecond. How late a 300 µs
alarm rings, in four runs on a shared 32-core virtual machine (`go test -bench . ./internal/sys/steady`):

| Alarm | Median | 99th percentile |
|---|---|---|
| `time.Timer` | 797 to 814 µs | 828 to 886 µs |
| `timerfd`, read through the runtime's poller | **41 to 55 µs** | 67 to 517 µs |

On Linux the runtime sleeps in `epoll`, in whole milliseconds. Both are in `steady`, as the runtime's serves the other
systems. Spinning was not tried: this runs on batteries.

There is one lock and no queue between goroutines: whoever brings a packet, a frame or the alarm polls on the spot. A
party at 2.5 Mbit/s each way used about 17% of a core in the demo, with its link model and its records. Polling the endpoint and
sending were under a tenth of that; most was the kernel and the runtime waking threads, which is dear in a virtual machine.

## Hello to every coordinator, over every network

Nothing plays until one coordinator has answered, and that takes three round trips of TCP, where each loss costs up to a
second. Time from dialling to the first frame played, in `lab`, with a 100 ms round trip and the same loss each way, over
12 seeds (3 with no loss):

| Loss | Coordinators asked | Median | Worst | Runs over 2 s, where the score starts |
|---|---|---|---|---|
| 0 | 3 | 575 ms | 576 ms | 0 |
| 12% | 1 | 835 ms | 1,313 ms | 0 |
| 12% | 3 | **661 ms** | 1,262 ms | 0 |
| 30% | 1 | 2,060 ms | 7,251 ms | 7 |
| 30% | 3 | **881 ms** | 3,960 ms | 2 |

**Wrong guess:** that three connections were hedge enough. They share one access link, so a burst or an outage hits them
all, and each then doubles its wait. The driver now tries one more fresh connection every 500 ms until it is answered. The
gap grows to a fifth of the time waited, and a retry hint stops it, so that a surge does not feed on itself. Old and new
alternately, time to the first frame played:

| Link | Runs | Three connections: median, worst | With fresh ones |
|---|---|---|---|
| 30% loss | 20 | 1,534 ms, 3,802 ms | 1,376 ms, **2,283 ms** |
| 20% loss in bursts of 4 | 20 | 747 ms, none in the 7 s run | 699 ms, **3,453 ms** |
| Dark for the first 5.3 s | 3 | 7,720 ms, 7,729 ms | **5,963 ms**, 5,978 ms |

These ran on a busier machine than the table above, and the medians differ by less than their noise. The gain is in the
tail. The cost is about three needless handshakes on a satellite link, where the first takes 1.8 s.

Every network has its own connections, so one that goes, or is up but carries nothing, needs no detecting. The system's
first choice gets a start of 250 ms, and the others say nothing if it is answered by then.

What is left is the three round trips themselves. In `sim`, video on `calls/satellite` first played at 3.6 s. A Hello in
one UDP datagram would save two of them, at the price of a second handshake to design and defend.

## Sockets

One UDP socket for each interface, tied to it with `SO_BINDTODEVICE` or `IP_BOUND_IF`, because a source address alone does
not steer a packet on most systems. Sends never wait: Go's own write blocks on a full socket, and under the one lock a
stalled Wi-Fi would then stall 4G too.

Over TLS the kernel may hold two unsent packets (`TCP_NOTSENT_LOWAT`). The rest wait in the driver and are dropped at
200 ms. A connection that is silent for 5 s is dialled afresh, which beats waiting for TCP's backed-off retry.

## What a review of the path found

- `Hangup` with a context that ended during settling made no report at all. It now gives up on the ledgers in time, and
  the report reaches the outbox.
- A peer names itself, and that name reached the application and our report unchecked. A peer that rejoined often enough
  could also swell our report until it was refused. Names are now checked, and a report keeps the last 40 stays.
- A party that was killed and started again ended with *confirmed* ledgers that covered only its second life, and its
  early frames were ruled on twice. In `lab` and `sim` alike that broke two promises. The survivor now rules only on new
  frames, and says in its tally that the stream was broken, so both ends write it as unconfirmed.
- That party then saw no video again: the sender still counted an old reference as one that its slot held.
- The outbox synced its folder, which Windows refuses, so no report would have been saved there.
- Frames over the size limits vanished without an error.

Still open: a call's parties share its key, so one can pose as another. Closing that needs a key for each party.

## Not tried

The SDK is compiled for Android, iOS, macOS and Windows, but has run only on Linux. Suspension is tested by stopping the
process, not by putting a machine to sleep. Android 11 and later refuse to list interfaces, so there the SDK uses only the
default network. Windows has no limit on unsent bytes, and each interface uses one address family.
