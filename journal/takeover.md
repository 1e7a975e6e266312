# Moving a party to another device

**Problem.** A patient who begins on a telephone and wants the tablet had to hang up first. A second device was refused, so that a copied link could put nobody out, and that had to stay so.

**Choice.** The claim `takes_over` lets a stay do what one on the same device already could: name the place that it replaces, and have it in one entry of the roster.
Parties needed no change, so those of `2af154d0` can move too. [The manual](../docs/backend.md#move-a-party-to-another-device) has the rule.

| What makes a token fresh | Verdict |
|---|---|
| Its age alone | A copy puts out the very device that used it, for five minutes. |
| Also newer than the holder's token | The patient goes back to the first device with its old token, and the copy puts that out. |
| A list of the tokens that were used | Right, but more state to replicate and to lose. |
| **Its age, newer than the holder's token, and made since the holder joined** | Chosen. It needs no state. The second test still holds when the backend's clock is ahead. If that is behind, a move in the first moments is refused. |

The registrar judges that, and the Join names the version that it judged, so a late one replaces nobody. An older coordinator would apply it differently, so it waits for [the same release](extra-places.md#older-nodes) as extra places.

In 18 simulated moves, in calls of two to four with a round trip of 60 ms, the others missed 51 to 276 ms of the party's voice, and the party 149 to 280 ms of theirs. A redial on one device gave the same figures.

## Still to do

- **No gap at all** needs two stays of one name at once, and a ninth place in a full call.
- **Hold, mute and a waiting room.** Rights are in the certificate, so a change needs a numbered entry in the roster that reaches every party as a removal does, by proofs and digests. Senders must then stop sealing for a party that is held, which one of `2af154d0` cannot do.
