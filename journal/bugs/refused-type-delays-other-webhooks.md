# A receiver that refused one type of webhook delayed the others (W23)

**How it showed.** With reports waiting that the receiver always refused, joins that it would have taken were not tried, and were put off for longer each time. None was lost.

**Found by** an independent review of the clients, by reading.

**Cause.** A round took 64 failures for a dead receiver, and put off the rest of its events too. And rounds took the oldest files first, one round a second while nothing was taken.

**Fix.** A round tries each type by itself, and begins with the files that have not been tried.

**Test.** `TestATypeThatIsAlwaysRefusedHoldsUpNoOther` delivered none of 10 joins without the fix.

**Cost.** A dead receiver gets up to 192 requests a round and not 64, and a round with one that hangs lasts up to 30 s and not 10.

**Still open (E23).** A round gives up on a type after 64 failures, and puts off what it has not tried with them, for up to a minute. `TestEventsThatAreAlwaysRefusedHoldUpNoOtherOfTheirType` is marked.
No fix was tried. A receiver that refuses some events looks like one that fails them all until the rest are tried, and to try them all would flood one that is in trouble.

**Review.** An independent review read the fix, and ran 220 stays on real processes while the receiver refused reports, then hung on joins, then refused all as a coordinator was killed. With reports refused, joins and leaves came within 2 s, and all 660 events came in the end. But a handler that hangs still holds up the other types: no leave came in those 20 s.
