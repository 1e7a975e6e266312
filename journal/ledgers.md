# Settling ledgers

This design was replaced: see [settling.md](settling.md).

**Problem.** Both ends must write the same count of captured, played and lost frames, although the call may end in an
outage, with every relay dead, or with the parties never having reached each other.

| Option | Verdict |
|---|---|
| The sender counts acknowledgements | It cannot know what played: a frame can arrive and still miss its deadline. |
| A closing handshake of request and reply | Needs its own retries and ordering, and a second version for the coordinators. |
| Each side repeats its whole state until the other says that it needs no more | Chosen. Copies may be lost, repeated or reordered, and the same bytes go over a path or in a note at the coordinators. |
| Settle only in the report store | Needs a quorum, and the parties would never see a confirmed ledger. Kept as the last resort, when a call is read. |

The receiver rules on every frame number, and also decides where its ledger begins. A party that joins late answers for the
frames captured since it dialled, by the *lowest* that the sender's clock can then have read, less a second. Letting the sender
decide from when it first heard the receiver was rejected on paper: a first packet that sat out a 5 s outage would have
dropped 150 frames from the ledger.

Two waits are there for races, not for the network. A party announces that it has left only after its 400 ms of playing out,
and one that hears this goes on counting for 500 ms. Without them, a party that ran a little late at a common hang-up would
capture frames after its ledger was closed.

**The cost.** A party whose peer has died waits 18 s before writing an unconfirmed ledger, since an outage looks the same.
An application that will not wait can give up at once.

## Tallies after every coordinator restarts

In one of 2,000 random calls the ledgers stayed unconfirmed. The restarted coordinators seem to have numbered notes lower than the parties had seen, so new tallies looked stale.
Since `d6ac864` a tally is read whatever its note's version. That is safe, because it is sealed for one pair of runs and may be heard in any order.

## The party that seemed deaf

In one of 1,800 realistic calls, with no fault, one of four parties gave no verdict on 2,909 frames and confirmed no ledger. The others heard it, so we took it for deaf, and suspected
its keys or its replay windows. A log of each packet at `37710a5` showed that it dropped none: it was hearing packets 19 s old. Its 3G downlink had fallen to about 100 kbit/s in front of 532 kB of buffer,
and we had filled that. The tallies were in the queue when the 18 s ran out. Their repeats, each drawing an answer by every path, added 80 kbit/s.

| Option | |
|---|---|
| Wait longer for everyone | A dead peer would cost the same. |
| Wait while the peer is heard | One whose downlink is dead is heard for ever, and will never answer. |
| **Wait while its echoes of our clock advance, for up to a minute** | That holds at both ends of a queue, and at neither end of an outage. |
| Guess its count from the time | It would rule on frames that may never have been captured. |

The repeats now slow from ten a second to one. With just these changes that call passes at `37710a5`. Of 96 calls made to find its relatives (one direction falls to between 20 and 120 kbit/s,
with 500 kB of buffer) 24 left a ledger unconfirmed, and 14 still do. Those are at 20 or 40 kbit/s, which our reports and signs of life alone can fill: the queue outlasts the 27 s that a runner gives, and the
ledgers say unconfirmed. None did in 209 fresh realistic calls of three or four, nor in 1,000 random ones.
