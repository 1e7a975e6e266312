# A hang-up gave up on a peer that it could reach (E8b, Z3)

**How it showed.** On links of 5 to 30 kbit/s, 42 of 144 calls ended unconfirmed though both ends lived and `Hangup` had no deadline. So did a call whose party slept for 18 s in its own hang-up, or throughout its peer's.

**Found** during the fixes or their review.

**Cause.** Patience was counted from the last echo, and ended after a minute. Behind a deep queue there is no echo for as long as the queue holds, though packets arrive all the while, so a slow peer was taken for a dead one.
Our own sleep was counted as the peer's silence. And behind such a queue a tally shared its two turns a second with the beats, which could take them all.

**Fix.** A hang-up waits for as long as the two hear each other, up to a minute. Any new packet shows that we hear the peer, and its Presence has a flag for when it has not heard us for 18 s. So a crash or an outage, even of one way, costs 18 s as before.
Time in which we did not run does not count, and tallies have turns of their own.
A party that was away throughout its peer's hang-up now learns from that one's note [where the account ends](account-ends-at-the-hang-up.md), so the store settles it exactly, with no frames `unheard`.

**Test.** `TestLedgersSettleHoweverDeepTheQueue` has queues of 48 s and 160 s, each way and both. Those that take over a minute there and back are marked. `TestAPartyThatSleepsInItsHangUpStillSettles` has the sleeper, and fails without the fix. `TestAHangUpDoesNotWaitLongForAPeerThatCannotHearIt` guards the other side.

**Cost.** One flag in a Presence, which is no longer.

**What failed.** At first the wait had no bound but half an hour. All 144 calls of the first case then settled, the slowest in 27 minutes. But that broke the promise of a minute at most (C13), with the report unsaved meanwhile, and a hostile peer could bring it about.
The audit's play `hangups` (seed 55985) failed twice on it, and its checker's bound was then lifted for calls behind a queue. That was wrong: the checker was right.

**Review.** An independent review put back the minute and the checker's bound. It also found that the minute had always been counted for each stay of a peer, so one that kept rejoining held a hang-up for ever.
It is now counted from the hang-up too (`TestAPeerThatKeepsRejoiningHoldsNoHangUpForOverAMinute`, which fails without that).
A second review compared the checker with that of 7d8ade5: its rule for C13 is the same again, word for word.
With the minute, 96 of the 144 calls settled. So the trickle now slows with the depth of the queue, to a packet of each type in 2 s, and is kept up for half of that depth, where it lapsed after 3 s with no news. Then 110 settled, among them all of the 96.
`TestLedgersSettleOnceADeepQueueIsLeftToDrain` has two of the 14. The cost: in 12 calls whose link came back after such a jam, both ends played again within 1.2 s, where it had been 0.5 s.
The play `hangups` (seed 55985) then kept C13 under the restored bound, with no wrong count. B3 broke 39 times and B4 116, all where an end hurried, was paused or had no link.

A second review read the marks on `TestLedgersSettleHoweverDeepTheQueue`. Its limits are unchanged, and the marked cases are those that the minute leaves open.

**Still open.** What is left cannot be mended, since a ledger is confirmed only by the other end's count, and a report never changes.
E8b: nothing overtakes a queue that is first in, first out, and the coordinators are behind the same one. A `Hangup` whose minute or deadline comes sooner must return without the count. A page allows 8 s unless `settleMs` says otherwise, and the gateway 22 s.
`TestLedgersSettleBehindAQueueThatIsDeeperThanAHangUpIsLong` gives 27 s for a queue of 48 s, and stays marked. That call now takes 29 s, where it took 49. A packet in 5 s made it 23 s, and was not kept, since a party that is silent for so long may lose its name. No trickle helps a call that hangs up just as its queue has filled.
Z3: a peer that sleeps cannot be told from one that has crashed, so for any wait that ends there is a longer sleep. `TestLedgersSettleThoughOneEndSleepsThroughTheOthersHangUp` stays marked.
Nothing is left to try. Which frames are owed is decided by the hang-up, so a confirmed ledger needs word of it to reach the peer, and the peer's count to come back: running totals, a third party or a guess cannot stand in for that.
What is in a queue at the hang-up cannot be taken back, and other traffic can fill it however little we send. So for any limit on `Hangup` there is a queue, or a sleep, that outlasts it, and without a limit C13 breaks, as it did above.
In both, the ledger says that it is unconfirmed, and the store settles the account from the two reports.

A later review compared the promise's words with the old ones. An answer needs both ways, so "either has not heard the other" excuses nothing that "it has not answered" did not.
