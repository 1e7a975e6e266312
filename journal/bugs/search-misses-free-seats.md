# A search never asked some relays, so a call stayed dead beside free seats (R3)

**How it showed.** With twelve full relays, a seat that came free was not found in a minute, in 7 of 11 positions. With all but one dead, the search took up to 12.9 s.

**Found by** the independent review of `a965b38`.

**Cause.** The budget for wide Pings always went to the first in the order, the search widened by one relay in every second round, and its count of rounds stuck at an odd number.

**Fix.** That budget is gone. Every third round asks all relays, and so does each from the tenth.

**Test.** `route/lastseat_test.go`, and `TestACallThatWasLongRefusedFindsASeatThatComesBack`. The first case, `sweep --fleets 1 --seed 780837`, went from 5.2 s to 1.45 s.

**Cost.** A call that finds no relay asks all that it knows, once a second.

**Review.** In 200 fresh fleets, with [the stricter checker](fleet-checker-excuses.md), one call stood still for 2.4 s beside free seats. Its two parties had found different relays at once, and had backed off to one round a second. A seat that is won after refusals now ends the backing off.
