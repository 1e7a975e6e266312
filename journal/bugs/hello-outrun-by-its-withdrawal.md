# A page that hung up just after joining stayed listed (W20, W24)

**How it showed.** A page called `hangup()` 20 to 100 ms after `join()`. In 4 of 29 tries its stay was still in `/v1/live` 40 s later, and the backend had been sent a `party.joined` and no `party.left` (S8).
Where it had been offered a place, a waiting peer's hang-up took 18.4 s and not 0.45 s (W24).

**Found by** an independent review of the clients.

**Cause.** The page's [withdrawal](offered-a-place-and-never-came.md) overtook its Worker's first Hello. The desk knew no such stay, kept nothing, and gave the Hello a place. A link that reorders can do the same to the SDK.
And a peer waited to settle with the writer of any note, since nothing told it of a withdrawal.

**Fix.** A call remembers its last eight withdrawals, each by stay and device, and gives their Hellos no place. A note says `withdrawn`, and nobody waits for its writer.

**Test.** `TestAHelloThatItsWithdrawalHasOvertakenGetsNoPlace` and `TestAHangUpDoesNotWaitForAPartyThatWithdrew` fail without the fixes. The first cases now pass in Chromium.

**Cost.** At most 128 bytes a call, in memory only: a Hello does not outlast a restart of the coordinator that it is sent to. A note has one more field.

**Review.** An independent review read both fixes, and had Chromium hang up 0 to 90 ms after dialling, in 60 calls on real processes, of which 13 withdrew. None stayed listed, each had its `party.left`, no peer's hang-up took over 4 s, and all 12 that dialled again were let in. No overtaking was forced.
