# A removal that needs no handshake

**A removal follows its Notice, under a MAC for each stay in the call.** It is in `6a4ea7fa` and `7eddccb5`.

## The problem

While other calls' joins ran at 2.4 times what the coordinators could do, 16 of 24 parties that were removed from direct calls went on hearing for over 2 s, and one for 24 s.
The relays were honest, and UDP worked. A Notice only made a party say Hello, and that handshake was refused like any newcomer's.

## Options

| | For | Against |
|---|---|---|
| Let such Hellos go first | No change to what a party believes | A page cannot mark its handshake, and anyone can claim the mark. It was built too, as [a rank](overload.md). |
| Sign the removal with the key that signs certificates | Any party can check it, whether or not the roster lists it | 72 bytes in each notification, which every relay is sent twice a second, and a signature under the cell's lock for each of 1,000 endings a second. It must be tied to its call. Seats collide, so that takes the call's name, and a relay could then test guesses at the name. |
| A MAC by the call's key | 8 bytes | The removed party has that key. |
| A MAC by the key for watches | Parties have it already | It is a token's, so an earlier holder of the token could put out the present one. |
| **A MAC for each stay, by a new key that comes with its place** | 25 bytes for a call of two, and one HMAC each. It names only the alias, which relays are told already. | A stay that the roster has lost gets none, and must say Hello as before. |

Only the last was built. The others were ruled out by reasoning.

Nothing new is needed against a relay that hides a proof. It comes by each relay that a party probes, and by the watch by UDP, which no relay carries. A watch by HTTPS is open before the removal, and needs no handshake.
It is additive: earlier parties ignore bytes after a Notice, and earlier relays drop the field. The mirror also sends a bare Notice, since an earlier party reads into 36 bytes, and some systems give it nothing of a longer datagram.

## Figures

Real SDK parties in eight direct and eight relayed calls, while other calls' joins ran at 2.4 times what three coordinators on one core could do. In one run, none of the 16 heard anything after its 204, and each knew by then that it was out.
Those parties heed their own removal. That the others shut out one that does not is shown by `TestARemovalNeedsNoHello`, and with real processes and every relay stolen by `security/nohello_test.go`.

## What nearly went wrong

The security tests play a thief with the real SDK, and cut it off from the coordinators. With proofs that thief hung up by itself, so the tests would have passed whatever the others did. Their guests now strip proofs (`unheeding`).
The audit's removed parties are the real SDK too, and were not changed.

## What is left

- A party of `2af154d0` ignores proofs, so in a surge it is as slow as before to shut out a removed peer.
- A revoked backend's key is still learnt only from a Welcome. That Hello now has the rank of a call under way.
- `untold` goes by Hellos, so it lists a party that has had the proof until that one's Hello is answered. That errs on the safe side.
- A page whose relays are all stolen still needs room for its watch (V1).
- The simulators' registrars do not set `ProvesRemovals`, since that would redraw their records. The endpoint's own tests do. Turn it on with the next change that redraws them, and delete the switch.
- A proof adds about 45 bytes of JSON to an ending's notification, which had about 35. At 1,000 endings a second that is the bulk of each bulletin. Sending a relay only what is new to it would save far more than this cost.
