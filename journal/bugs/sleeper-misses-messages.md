# A party that falls a megabyte behind misses messages (E4c)

**How it showed.** An independent review compared [the promises](../../docs/promises.md) with the frozen list. C9 asks only that both parties stay, but the row on messages had gained an exception, and the README did not list it.
In a call of three, one that slept for 150 s while 16 kB a second were sent missed 143 of 459 messages.

**Found by** an independent review.

**Cause.** [The fix for E4](messages-dropped-in-silence.md) keeps 1 MB for a party that holds up the others, and no more. Both ends are told of what does not fit.

**Fix.** None is possible. A party that sleeps cannot be told from one that has crashed, and its peers can write for as long as they like. So the sender must keep without bound, or refuse, or drop.
Refusing was how it began: one crash stopped everybody's messages for good. Ending the sleeper's stay would keep the promise's letter, and lose the same messages and more. A larger bound only moves the test.

**Test.** `TestAPartyThatSleptThroughOverAMegabyteMissesNoMessage`, which is marked.

**Cost.** None.

**Still open.** All of it. In a call of two nothing is dropped, as `Send` goes on refusing.
