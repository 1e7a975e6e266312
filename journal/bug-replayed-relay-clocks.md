# Replayed answers of relays made frames late (M1b)

**How it showed.** In an independent review of [the relays' word on time](bug-relays-clocks.md). Someone on a party's path, with no key, recorded what two relays answered. When the party dialled again with the same token,
they played that back in place of the real answers. The party took the earlier time for the present, and about 190 frames played late, over a second after capture.

**Cause.** Two stays with one token have the same ticket, so the same pass key, and both count their requests from the moment of dialling. Nothing tied the answer to a Knock, Probe or Ping to the stay that asked.

**Fix.** Those requests carry 16 bits of the party's random `run` in the header's `to`, which they did not use. The relay repeats them under its MAC, and a party drops an answer with any others.

The same review found that an answer which was asked for before a page's clock leapt was taken as a reading of the clock after it. If the date had been put back during a sleep, that too gave an earlier time. It is now ignored.

And a `Vouch` with the greatest error that its type holds, as an application might give once it no longer knows the time, overflowed into a very exact promise: on a phone, that the date is right to a microsecond. An error of an hour or more now takes the promise back.

**Test.** `TestRepliesToAnEarlierStayPlayNothingLate` is the first case. It, `TestAReplyToWhatWasAskedBeforeALeapDoesNotTellTheTime` and `TestAVouchWithNoBoundOnItsErrorPromisesNothing` fail without their fixes. `TestTheGreatestErrorIsNotTakenForASmallOne` is for the phones.

**Cost.** No packet is longer. A party takes no such answer from an older relay, which clears the field. Two stays with one token still share their 16 bits once in 65,536: more would lengthen every Ping.
