# `Send` returns nil and drops the message at a change of slots (D7)

**How it showed.** In 4 of 20 honest set-ups, a file lost pieces: 14 of 30 in one.

**Found by** the independent review of `a965b38`.

**Cause.** A party that was changing slots was skipped, in silence, once 64 kB waited for it.

**Fix.** It holds the sender back like any other, by `ErrBacklog`.

**Test.** `TestEveryMessageThatSendTookOutlastsAChangeOfSlots`.

**Cost.** `Send` can refuse for up to 5 s after a party has lost its slot.

**Review.** An independent review read it, after [the mailboxes were rewritten](messages-dropped-in-silence.md). The rule stands there, and what is sent after those 5 s is kept or counted as missed. It found no hole.
