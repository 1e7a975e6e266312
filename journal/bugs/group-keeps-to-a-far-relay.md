# A group sent by a relay that was too far, or dead, though direct paths would do (R15, R15b, R15c)

**How it showed.** In a review of long links, in virtual time. Four parties were 145 ms apart directly, and 290 ms by their only relay. After 15 s they sent nearly all their media by the relay, and next to nothing played.
The trials of its fix found another (R15b): if a group's only relay died just as they met, some pictures never came.

**Found by** an independent review.

**Cause.** A group pays a toll for direct paths while any relay is alive, however long it is, and meanwhile takes those to be as long as the relay's.
A direct path was also shunned for being narrower than the relay's, by which nothing played.
And a path that had been heard but had not yet opened counted as 0.85 alive for good, since it takes another relay's answer to find one down.

**Fix.** A relay's path is too long once reports time it at 390 ms, or at 350 ms while the picture has stopped. Beside a direct path that is not too long it then does not serve, counts as 0.25 alive, and is probed a tenth as often.
While a direct path is open, an opening one counts as likely only for as long as it is heard.

**Test.** `TestAGroupGoesDirectWhenItsRelayIsTooFar` has lost its mark. All cases of `TestAGroupsPicturesGoDirectWhenItsRelayIsTooFar` and `TestAGroupGoesDirectWhenItsOnlyRelayDiesAsTheyMeet` fail without the fix.
Of 45 deaths of the relay in a call's first 4 s, 7 stalled a picture for 1.9 s or more, and none does now.

**Cost.** Each receiver then needs an upload of its own: three on uplinks of 900 kbit/s get 160 to 260 kbit/s each.

**What failed.** Only lifting the toll passed the first test, but left streams stopped for good at 370 and at 640 ms. With the relay probed as before, some streams on thin uplinks had under 10 frames a second.

**Review.** An independent review lengthened the only relay's way, or a party's link, by 170 to 600 ms in mid-call and then healed it, with and without the rule for a relay that is too far. No group stayed worse off, though in one of 20 cases a stream had half its rate for 12 s or more after the healing.

## A relay that becomes too far in mid-call (R15c)

**How it showed.** That review found that with 400 or 600 ms more, no picture played for about 13 s.

**Cause.** The delay was taken for other people's queue, which is learnt at 0.2 s a second, and which every path is thought to share.

**Fix.** A queue in an access link keeps packets in order. So if the peer's direct packets overtake those by the relay, the difference is the relay's own, and it is too long at once (`flight/race.go`). Any quicker packet takes that back.
Until media returns to such a relay, its legs are taken to be as wide as the direct path.

**Test.** `TestAGroupGoesDirectSoonWhenItsOnlyRelayBecomesTooFar` has lost its mark. `TestAGroupGoesDirectOnlyWhileItsRelayIsTooFar` is for a party that only watches, and for the healing. Both fail without the fix.
With 400, 600 and 1,000 ms more, the longest gap in 30 fresh simulated calls was 0.1 s, from 8 to 9 s of the 10 that were watched. With late feedback it was up to 1.3 s. The same delay in a party's own link sent nobody direct.

**Cost.** None was seen. It needs some direct packets at the time, which the silence at a sudden step draws. A way that lengthens slowly is still left to the reports.

**What failed.** To count the queue in a relay's length once the picture had stopped left stalls of 2.2 s, and would have sent a group direct behind a real queue.
Without the last part of the fix, the probes took the longer way for a leg of 15 kbit/s, and a group stayed direct, at half its rate, for good.

**Tested.** An independent review read the mend for R15c, and ran 8 real calls, four of them groups, whose relays became 600 ms longer. The direct paths were then cut as the relays healed, and a relay was killed. While there was a path, no picture stopped for over 0.9 s.
