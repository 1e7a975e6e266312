# A page that hung up just after joining stayed listed (W20)

**How it showed.** A page called `hangup()` 20 to 100 ms after `join()`. In 4 of 29 tries its stay was still in `/v1/live` 40 s later, and the backend had been sent a `party.joined` and no `party.left` (S8).

**Found by** an independent tester of the clients.

**Cause.** The page's [withdrawal](bug-offered-a-place-and-never-came.md) overtook its Worker's first Hello. The desk knew no such stay, kept nothing, and gave the Hello a place. A link that reorders can do the same to the SDK.

**Fix.** A call remembers its last eight withdrawals, each by stay and device, and gives their Hellos no place.

**Test.** `TestAHelloThatItsWithdrawalHasOvertakenGetsNoPlace` fails without the fix.

**Cost.** At most 128 bytes a call, in memory only: a Hello does not outlast a restart of the coordinator that it is sent to.
