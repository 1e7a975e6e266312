# `reports list --party` gave everybody's reports during an upgrade (OP12)

**Found by** an independent test of the operator's tools.

**Cause.** A coordinator of `833328a` ignores parameters that it does not know, and the client could not tell.

**Fix.** The client applies the filter to each page too. To have a page echo its filter would have refused coordinators of `d32179ec`, which filter and do not echo.

**Test.** `TestASearchGetsWhatItAskedForFromACoordinatorThatIgnoresItsFilter`.

**Cost.** Against such a coordinator, a search reads the whole listing.
