# With wrong clocks, frames that are in time cannot be shown to be (T5, U4)

**How it showed.** A standing queue of 450 ms one way blanks the clear direction too (T5). And about 5 of 1,000 calls of the population play nothing: a geostationary link at one end, and a mobile one at the other (U4).

**Cause.** With no trusted clock, all that a receiver knows is that nothing arrives before it was sent. So a frame's age is at most its own delay plus the way back, less what is declared of that.
Take a link with 20 ms one way and 470 the other, and swap them, moving one clock by 450 ms. Every packet carries the same times, and arrives at the same time by its receiver's clock.
Whatever a receiver plays in the first case, it plays 470 ms old in the second. So no fix keeps the deadline, and we keep the deadline.

It is the same with a satellite. Its declaration covers its own hop, but the other party's round trip may all lie one way. A frame of 340 ms, with 55 ms of way back undeclared, is bounded at about 400 whatever is done.

**Test.** `TestTheClearDirectionOfAJammedLinkPlays`, and the case with wrong clocks of `TestASatelliteAndAnotherSlowLinkPlay`, are marked. The same call plays with right clocks.

**Still open.** Both. The application is told by `Unproven`, and cures it by calling `Vouch` at both ends.
A band of up to 25 ms is ours: the credit for a declared link is at most half its round trip less 25 ms, in case the declaration is too long. `TestASatelliteCallsSomebodyWhoIsInTheFieldToo` lies in that band.
Believing a declaration whole would, by reckoning, play that call. But a link that is declared 10 ms too long would then play frames late, which `TestALongLinkCanPlayAndIsStillSafe` forbids. It was not tried.
