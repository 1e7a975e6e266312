# A key in the webhook's URL reached the log (SS10)

**Found by** an independent test of load and guards.

**Cause.** A failed request's error quotes its whole URL, and the error was logged.

**Fix.** The URL is taken off before the error is logged or passed to a peer. It cost nothing. `TestAKeyInTheReceiversAddressIsNotLogged` shows it.
