# A removed party keeps others from meeting, and learns a newcomer's name (P11, P12)

**How it showed.** [The protocol](../docs/protocol.md#what-is-left-to-a-party) admitted both, and the README listed neither.

- P11. It knows the address of a party that waits, and sends it 200 offers a second from each free slot, as ever new runs. A second party then dials, and 6 s later the two have not met.
- P12. Its token has not expired, and it reaches the newcomer by a relay that has not been told of the removal. It is shown the newcomer's name.

**Cause.** The call key changes only when the call is ended, so a removed party can still seal greetings. A slot gets one handshake in 20 ms, whoever asks.
And the first badge has no name, by which a removal could be recognised, so the newcomer shows its own first.

**Test.** `TestARemovedPartyCannotKeepTwoOthersFromMeeting` and `TestARemovedPartyDoesNotLearnWhoComesNext` are marked. The first passes if the sender lacks the call key.

**Still open.** Both. An independent review wrote the tests, and tried no fix. Ending the call stops them.
