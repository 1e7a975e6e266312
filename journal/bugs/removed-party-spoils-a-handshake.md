# A removed party keeps others from meeting, and learns a newcomer's name (P11, P11b, P12)

**How it showed.** [The protocol](../../docs/security.md#what-is-left-to-a-party) admitted both, and the README listed neither.

- P11. It knows the address of a party that waits, and sends it 200 offers a second from each free slot, as ever new runs. A second party then dials, and 6 s later the two have not met.
- P12. Its token has not expired, and it reaches the newcomer by a relay that has not been told of the removal. It is shown the newcomer's name.

**Found** in development. The documents had admitted it.

**Cause.** The call key changes only when the call is ended, so a removed party can still seal greetings. A slot gets one handshake in 20 ms, whoever asks.
And the first badge has no name, by which a removal could be recognised, so the newcomer shows its own first.

**Fix.** For P12, a badge carries the keyed hash of its name that tickets already had, and a Welcome's removals carry it too. So a nameless badge is known to be void before any name is shown.
For P11, a greeting has a [standing](../keys.md), by whether a note names its run and whether a relay carried it. Those of a lower standing cannot use up the handshakes, counters or room of a higher, and give way to it after 1 s.

**Test.** `TestARemovedPartyDoesNotLearnWhoComesNext` failed, and passes. `TestARemovedPartyCannotKeepTwoOthersFromMeeting` did too.
In `TestARemovedPartyCannotKeepTwoFromMeetingByPosingAsThem` it knows both addresses and both runs, and sends hails, offers and answers as either party.

**Cost.** A badge is 4 bytes longer. One who has met a name can tell that hash again in a later offer, as it could the holder. A run's second offer may wait for up to 1 s after its first was answered.

**What failed.** At first the true run could be pushed out of a slot's four claimants just after it had been answered: 10 of 160 seeds. The one with the highest standing is now kept.
A greeting key that changes at each removal was not tried: a coordinator that has not heard of the removal would give out another, and two honest parties could not meet.

**Review.** An independent review traced what was left (P11b). One who knew both runs and forged the relay's address had the highest standing. And with no relay it needed no standing:
each new run that it made up wiped the whereabouts from the slot's note, which was not read again. That kept 54 of 160 pairs apart even with the proofs below.

**Fix, for that (P11b).** Once a call has a removal or a revoked key, each note has its writer's public key, and each greeting ends in a proof under the key that the two notes' writers share, which outranks all else.
A new run then no longer wipes the whereabouts: the next note does. A run whose offer had a good badge counts as proved too, since its note may come later: 1 seed of 320 failed without that.
A call with no removal sends the same packets as before.

**Test, of that.** `TestARemovedPartyCannotKeepTwoFromMeetingByPosingAsTheirRelay` has lost its mark, and is otherwise the same. `TestARemovedPartyCannotKeepTwoFromMeetingWithNoRelay` is new.
All three attacks were run on 320 seeds each, with the one that had failed (154), and every pair met.

**Cost, of that.** 8 bytes in those greetings, one more X25519 for each note that is news while they go, and 53 bytes in each note of that call's Welcomes. At first every call's notes had them, which drew three simulated tests anew, and they failed.

**Review, of that (P11c).** An independent review added false and truncated proofs, copies of the true greetings, and loss. The proofs held, but keys that they had proved could still be replaced.
The first packet under new keys ends the wait for the answer. If it has no introduction, because an earlier one was lost or overtaken, the run is not yet accepted, and a forged offer in its name replaced its keys. Its peer had accepted ours, and offered no more.
That kept 1 of 60 pairs apart at 10% loss, and 10 of 120 with copies from the relay's address. Now proved keys give way to no lower standing within a second of their last use, and all of those meet, as do 180 more at 15% loss.
`TestARemovedPartyCannotReplaceKeysThatAreInUse` fails without that. Calls with no removal are unchanged.

**Review, of that (P11d).** A further review cut the network for 1.3 s at 44 moments of each of two handshakes. That outlasts the second, so at 5 of the 88 a forged offer replaced the keys, and the two did not meet.
`TestARemovedPartyCannotReplaceKeysDuringAnOutage` fails without the mend: the one who answers never gives proved keys up to a lower standing.
All 88 then meet, as do 240 more pairs, some with loss or no relay. Calls with no removal are unchanged.

**Tested.** An independent review read the mend for P11d, and ran about 60 random calls in virtual time that had a removal, with loss, outages during handshakes and no coordinator. No honest pair was kept apart. That build had a trial mend of another bug. No forger was run, and no real process.
