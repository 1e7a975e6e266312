# Replayed answers of relays made frames late (M1b, M1c)

**How it showed.** In an independent review of [the relays' word on time](relays-clocks.md). Someone on a party's path, with no key, recorded what two relays answered. When the party dialled again with the same token,
they played that back in place of the real answers. The party took the earlier time for the present, and about 190 frames played late, over a second after capture.

**Found by** an independent review.

**Cause.** Two stays with one token have the same ticket, so the same pass key, and both count their requests from the moment of dialling. Nothing tied the answer to a Knock, Probe or Ping to the stay that asked.

**Fix of M1b,** since replaced by that of M1c, below. Those requests carry a mark of 16 bits, drawn for the party's `run` and that relay, in the header's `to`, which they did not use. The relay repeats it under its MAC, and a party drops an answer with any other.

The same review found that an answer which was asked for before a page's clock leapt was taken as a reading of the clock after it. If the date had been put back during a sleep, that too gave an earlier time. It is now ignored.

And a `Vouch` with the greatest error that its type holds, as an application might give once it no longer knows the time, overflowed into a very exact promise: on a phone, that the date is right to a microsecond. An error of an hour or more now takes the promise back.

**Test.** `TestRepliesToAnEarlierStayPlayNothingLate` is the first case. It, `TestAReplyToWhatWasAskedBeforeALeapDoesNotTellTheTime` and `TestAVouchWithNoBoundOnItsErrorPromisesNothing` fail without their fixes. `TestTheGreatestErrorIsNotTakenForASmallOne` is for the phones.

**Cost.** No packet is longer. A party takes no such answer from an older relay, which clears the field.

**Review.** An independent review found that the mark was the same at every relay, so one pair of stays in 65,536 was as open as before. A time counts only on the word of two relays, and each now has its own mark.
So a replay must match 32 bits, as a forged MAC must: `TestNoTwoRunsTakeEachOthersRepliesFromTwoRelays` fails without that.
It also found that an answer from before a leap still counted as the link's round trip, and so could disprove a true satellite for the rest of the call. It no longer does: `TestARoundTripAcrossALeapDoesNotDisproveASatellite`.

**Fix of M1c.** Someone who also held one of the relays had to match only another's 16 bits. So the marks are gone. The pass now has the whole `run`, and the pass key is derived from it: no reply to another stay has a good MAC.
`TestNoTwoRunsTakeEachOthersRepliesFromOneRelay` fails without that, and has lost its mark.

**Its cost.** Each Probe and Ping is 8 bytes longer, and a relay derives one more key for it. That drew every simulated call anew, and tipped five cases that [pass with no slack](tests-pass-by-luck.md).
One is [R15d](direct-paths-share-an-uplink.md). Another is seed 2 of the random calls, by the lenient rule: 5 of 16 placebos fail, before and after. It is a late failover of T3, which [many attempts](late-failovers.md) have not mended, and only that check of it is marked. An independent review confirmed that: it takes 2.1 s, and is still held to every other promise.
Of the other three, two were mended ([F2b](../floor-figures.md), [T3d](group-starves-a-party-on-tcp.md)), and one call of 200 is [marked for F5](floor-under-loss-both-ways.md).

**Review of M1c.** An independent review flipped every bit of each request, cut each short, and offered the replies to 64 neighbouring runs and to another relay. All were refused.

Another compared the audit's own client with [the protocol](../../docs/protocol.md): only the pass and its key changed, as they do there, and no attack or check.
