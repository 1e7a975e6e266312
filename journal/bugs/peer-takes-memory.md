# One peer could make a party hold over 500 MB (M4)

**How it showed.** A changed client with a valid token could park 255 MB of frames and 279 MB of messages in another party.

**Found by** the independent review of `a965b38`.

**Cause.** Every limit counted items, and none counted bytes.

**Fix.** A layer holds 4 MB of unfinished frames, and a stream 8 MB of unread ones. [A party's messages](messages-dropped-in-silence.md) are paused at 1 MB and not heard beyond 4 MB, and the queue of events takes 16 MB of them in all.

**Test.** `TestNoSenderMakesAReceiverHoldMuchMemory` and `TestMessagesThatNobodyListensToTakeLittleMemory`, which are the first cases. Each is on its own package, not through a whole call.

**Cost.** An honest sender that is 1 MB ahead of the listener gets `ErrBacklog`. Past 16 MB, which takes over a dozen parties' names, a message becomes an `Overflow`.

**Review.** An independent review gave a receiver 20,000 packets of each of five other kinds: first pieces of frames of any length, repairs that never solve, and sound that is dated ahead, unread or unconfirmed. It held at most 1.2 MB.
Such a repair costs 0.2 ms of CPU. By reading, at most four former stays are kept, so rejoining does not multiply the limits without bound. No whole call was run.
