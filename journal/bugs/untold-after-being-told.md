# `untold` listed parties that had been told (RF1)

**Found by** an independent test of the clients, as a lead.

**How it showed.** A call was ended. Both parties got `Ended` at once, and 20 s later `?untold=true` still listed both.

**Cause.** Only its report took a party of an ended call off the list. One whose application had yet to call `Hangup`, or that could not file, stayed on it for an hour.
The SDK hangs up by itself and says so in a Hello, but the desk ignored all that a void token said.

**Fix.** The desk proposes the Leave that such a Hello asks for, and the roster marks the stay as told. It stays among the absent, since seats derive from how long an ending is kept, and every release must agree on that.
`d32179ec` applies that Leave as it does one that crosses an ending. A party whose key was taken out, and one that had lost its place, go the same way.

**Cost.** One more entry in the log for each party of a call that is ended.

**Test.** `TestAPartyOfAnEndedCallIsUntoldOnlyUntilItSaysThatItHasLeft` fails without the proposal. With real processes the list is now empty.
