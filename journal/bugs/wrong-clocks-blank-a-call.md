# With wrong clocks, frames that are in time cannot be shown to be (T5)

**How it showed.** A standing queue of 450 ms one way blanks the clear direction too (T5). And some calls of the population play nothing: a geostationary link at one end, and a mobile one at the other.
[Those that our own margin blanked](margin-blanks-a-satellite-call.md) now play, which leaves 7 of 4,000.

**Found by** the independent review of `a965b38`.

**Cause.** With no trusted clock, all that a receiver knows is that nothing arrives before it was sent. So a frame's age is at most its own delay plus the way back, less what is declared of that.
Take a link with 20 ms one way and 470 the other, and swap them, moving one clock by 450 ms. Every packet carries the same times, and arrives at the same time by its receiver's clock.
Whatever a receiver plays in the first case, it plays 470 ms old in the second. So no fix keeps the deadline, and we keep the deadline.

It is the same with a satellite. Its declaration covers its own hop, but the other party's round trip may all lie one way. A frame of 340 ms, with 55 ms of way back undeclared, is bounded at about 400 whatever is done.

**Test.** `TestTheClearDirectionOfAJammedLinkPlays`, and the case with wrong clocks of `TestASatelliteAndAnotherSlowLinkPlay`, are marked. The same call plays with right clocks.

`TestATrueDeclarationIsBelievedWholeAndAFalseOneHasAMargin` holds the bound to within 3 ms of the least that any could be, once the other party's leg is 25 ms or more.
With a link of 290 ms, 4 ms more to the relay and 11 from there, both see a picture if the other party's link takes 25 ms each way, one does at 30, and neither at 35.

**What failed.** Letting the queue drain, so as to measure. The most that a party can do for that is to send no media at all, which was simulated. Behind others' 10.5 Mbit/s on a link of 10, the bound was 528 ms with media and without.
Where the queue is not others' alone, nothing needs mending: behind 9.95 Mbit/s the clear direction plays 27 pictures a second, and behind a TCP upload 22.

**Review.** An independent review looked for any other source of time, and found none, by reasoning alone. A relay's or a coordinator's word crosses the same queue, so it bounds the same side only. Another network of the device, and readings from before the queue, are already used.
Playing nothing, and saying why, is what the deadline asks for here.

**Still open.** Both cases, and no fix is left to try. The application is told by `Unproven`, and cures it by calling `Vouch` at both ends.

**Now a proven limit.** The argument above is the proof, so the two marked tests asked for what no receiver can do. On the same calls, `TestTheClearDirectionOfAJammedLinkPlaysOrIsSaidToBeUnproven` and
`TestASatelliteAndAnotherSlowLinkPlayOrAreSaidToBeUnproven` now want an `Unproven` that names the sender and still stands at the end, and every promise kept. With right clocks they want 25 frames a second, and no such event.
