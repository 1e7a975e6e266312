# A refused move kept a party from the relay that its peer failed over to (T3e)

**How it showed.** In the play `full`, seed 126475, one way of a call on clean links had no media for 4 s after its relay was paused. The peer was at the standby within 0.25 s, and this party joined there only 5 s after that relay had refused it a move.

**Found by** the outside check, with real processes.

**Cause.** A relay that refuses a party where its call has a seat is barred for 5 s, so that the call goes elsewhere. But what a party knows of that seat may be old. A false alarm took both to the standby a second before the fault.
The party had seen its peer there, and was then refused, as a relay that keeps its last seats for failovers refuses any move. The bar held for the failover too.

**Fix.** A bar that rests on there being no room for a move does not hold while a peer is lost. If the failover is refused too, that bars the relay as before.

**Test.** `TestAMoveThatIsRefusedBehindAPeerDoesNotBarTheFailover` fails without the fix, with gaps of 2 s. The play was not run again with the fix.

**Cost.** One more Join at such a relay. That was not measured.

**Review.** An independent review gave the standby only one seat, and the refused party links of 25 to 115 ms. None of 48 calls had a gap of over 1.4 s. No browser was tried.
