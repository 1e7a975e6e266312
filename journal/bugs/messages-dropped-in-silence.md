# Messages were dropped in silence, or stopped for good (E4)

**How it showed.** Once 64 kB had been sent since one party crashed, `Send` refused everything for ever. The first fix unseated that party,
and so a party that only slept came back with a gap in every peer's messages, of which neither end was told (play `rolling`). A listener that was behind
lost the oldest. And 14 of 17 messages that `Send` took just before `Hangup` never left.

**Found by** the independent review of `a965b38`.

**Cause.** A message had three ways to vanish, and none had a report: at the sender when a party was given up, in the receiver's queue of events, and when an account closed.
Acknowledgements said only that the endpoint had the bytes, so nothing could slow a sender down to a listener's pace.

**Fix.** Each stay of a party has a mailbox that feeds its channel 2 kB ahead, so keys pass a long line of messages.
- A listener with 1 MB of a party's messages to hear asks it to pause, and `Send` there refuses with `ErrBacklog`. A peer that goes on is not heard beyond 4 MB. A browser's Worker counts what its page has not answered for.
- A party that takes no message for a minute, silent or not, no longer holds up those who do. It keeps its seat, and 1 MB is kept for it. What does not fit is announced
  to the sender as `Undelivered`, and to that party as `Missed`, in its very place. The minute adds up only while we hear someone, and with nobody else to serve `Send` goes on refusing.
- A hang-up sends its last messages first. What is left when either stay ends is announced as `Undelivered`.

**Test.** Those in `internal/endpoint/mailbox_test.go`, and for the phones in `clients/phone/events_test.go`. Of the first eight, six fail on the code before, given only the new types, and the one of a name that was used meanwhile failed while mailboxes were kept by name. The eighth, of a live party that acknowledges nothing, needs the
new code to play that party. `TestAPartyThatCrashedDoesNotStopTheOthersMessagesForGood`, the first case, passes unchanged. "A page that is frozen holds the sender back" ran in Chromium.
In play `doors`, one stream that lacked its last messages was read by hand: they had been sent while the sender's roster still had an earlier stay of that name, so they are now `Undelivered`.
With the fix, both plays were run with seed 51177 and kept the promise on messages: in `rolling` the sleeper got all 3,573, and every frame had a verdict. A first run of `rolling` was void, as a stray signal ended the sleeper.

**Cost.** Two new records in the channel, a field in the tally of such a hang-up, and three new events. Up to 1 MB for each stay that is stuck, of the last 16. A party that wakes gets old messages before new ones.
A hang-up with messages on their way takes up to 18 s longer, 5 s if none moves, and at most half of the time that its context leaves. A crashed party stays in the roster, unreachable, as it does when no messages are sent.
Nothing else is sent differently, so bad seconds were not measured.

**Review.** The first fix was tried with a sleeper, with the sender's own outage, with a slow listener, and with a hang-up behind a full backlog. It lost messages in all but the third, where it held nobody back.
A second review found that each break of 5 s began the minute again, so with such a break in every minute a crashed party still stopped `Send` for good. That is mended: `TestACrashedPartyIsPassedOverThoughTheOthersHaveOutages`.
And the time that a hang-up spent on its last messages was scored at both ends, at the other as a frozen picture: 12 bad seconds for a party that stayed 9. The tally now says how long that was, and neither scores it: `TestTheTimeThatTheLastMessagesTakeIsNotScored`.
In 40 random calls with sleeps, namesakes, restarted coordinators and paused listeners, every message came once and in order, or was announced as missed in its place.
A further review tried both mends and broke neither. In 30 calls of four who hung up in turn with messages on their way and up to 10% loss, every account agreed, and no stream had more bad seconds than its call had seconds. In 6 calls with eight outages of up to 30 s each, nobody missed a message.

A party that took one message a minute held the others to that pace (E4b). That is [mended](a-party-paces-send.md).

**Fix, for a stay that was forgotten.** One that returned after 16 others had been met was not told what it had missed. The count with which a new mailbox starts is twice the messages so far, so the receiver worked that out itself.
`TestAStayThatWasForgottenIsToldWhatItMissed` fails without that: message 39 came where 3 was due. Two stays that have each forgotten the other meet as strangers.
An independent review had 17 other devices take the sleeper's own name in turn. None of them was told that it had missed anything, and the sleeper was told exactly how many.
A further review found that a receiver which had itself forgotten the sender earlier, and was forgotten in turn, was told of too many: it had taken a count of letters for twice a count of messages.
The count now comes with the number of messages before it, which costs a byte or two once in a channel. `TestAStayThatForgotItsSenderAndIsForgottenInTurnIsToldWhatItMissed` fails without that: 3 too many were said to be missed.

**Tested.** An independent review read the last mend, and ran real calls in which up to 17 stays used the name of a party that was paused or cut off, in two of them at each end in turn. All 31 gaps were told exactly, and no message came twice. A party that had just hung up was sometimes told that it had missed one.
