# The fleet page got no data on the metrics port (D10)

**How it showed.** `GET /v1/fleet` always panicked there.

**Found by** the independent review of `a965b38`.

**Cause.** That server was made without the guard that the handler relies on.

**Fix.** It is made as the others are.

**Test.** `TestTheFleetPageGetsItsDataOnTheMetricsPort`, which fails without the fix.

**Cost.** The metrics port now has the others' timeouts and limits on requests.

**Review.** By reading: its other routes need no token, and `/v1/fleet` still needs an operator's, which the test checks. Nothing was found.
A second review sent that port 360 requests: six methods, twelve paths and five kinds of token. Each was answered, and only the operator's was given any data of the API.
