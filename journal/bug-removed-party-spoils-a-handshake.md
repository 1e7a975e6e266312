# A removed party keeps others from meeting, and learns a newcomer's name (P11, P12)

**How it showed.** [The protocol](../docs/protocol.md#what-is-left-to-a-party) admitted both, and the README listed neither.

- P11. It knows the address of a party that waits, and sends it 200 offers a second from each free slot, as ever new runs. A second party then dials, and 6 s later the two have not met.
- P12. Its token has not expired, and it reaches the newcomer by a relay that has not been told of the removal. It is shown the newcomer's name.

**Cause.** The call key changes only when the call is ended, so a removed party can still seal greetings. A slot gets one handshake in 20 ms, whoever asks.
And the first badge has no name, by which a removal could be recognised, so the newcomer shows its own first.

**Fix.** For P12, a badge carries the keyed hash of its name that tickets already had, and a Welcome's removals carry it too. So a nameless badge is known to be void before any name is shown.

**Test.** `TestARemovedPartyDoesNotLearnWhoComesNext` failed, and passes. `TestARemovedPartyCannotKeepTwoOthersFromMeeting` is marked, and passes if the sender lacks the call key.

**Cost.** A badge is 4 bytes longer. One who has met a name can tell that hash again in a later offer, as it could the holder.

**Still open.** P11, for which no fix was tried. Ending the call stops it. Since [greetings hold no addresses](bug-former-party-learns-addresses.md), the attacker must have the address from elsewhere, or from its own time in the call.
Two fixes are left to try: a greeting key that changes at each removal, or a badge in every greeting, checked before a run may displace another.
