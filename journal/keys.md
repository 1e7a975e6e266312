# Keys that belong to the parties

**Problem.** A security review recorded a call, made a token for somebody else afterwards, and opened every packet: the key depended only on the
call's name. It also played a guest's frames as "doctor", since a party named itself, and any party could seal as any other.
[protocol.md](../docs/protocol.md#keys) describes what we built. The tests are `TestParties` in `internal/proving/security`, and those of `internal/endpoint/secure`.

## Where the handshake goes

| Option | |
|---|---|
| Through the coordinators' notes | Two more trips over TCP, and a party in a call would need a coordinator to meet a newcomer. |
| Signed ephemeral keys, sent both ways at once | No added wait, but a key exchange of our own. |
| **Noise IX, on the Presence packets that already find a path** | One side must begin. |

Which side matters. The party that is seated second is the first to be heard, and slots go by arrival. Time until every stream
has played video, on 300 calls of the population that played no part in the choice:

| | Median, ms | Mean | Calls over 2 s |
|---|---|---|---|
| Before, and with other losses | 689, 703 | 994, 1,041 | 22, 29 |
| The lower slot begins (`5dc0bfa`) | 775 | 1,103 | 24 |
| **The higher slot begins** (`b7d5d46`), and with other losses | 719, 725 | 1,038, 1,062 | 25, 29 |

So set-up is about 25 ms slower. We did not find out how much of that is the handshake, and how much the larger Hello and Welcome.
Avoidable bad seconds on 200 of those calls moved by +0.04 ± 0.79 points, and the simulator's CPU time did not rise. A handshake takes about 1 ms for both sides together.

## One packet, three receivers

A relay copies one packet to all its receivers. Under a key that they share, each could forge the sender's packets. The relay's own MAC stops that, but not on a direct path, nor if the relay helps.

| Option | Bytes of tags for 1, 2, 3 receivers | |
|---|---|---|
| A shared key, as in SFrame | 12, 12, 12 | Any receiver can pose as the sender. |
| A signature | 76 | 47% more on an audio packet, and 50 µs each. |
| A copy for each receiver | | Three times the uplink. |
| GCM, and 4 bytes for each receiver | 12, 20, 24 | |
| The 12 bytes split between the receivers | 12, 12, 12 | Only 32 bits against anyone on the path. |
| **48 bits for each receiver** | **12, 12, 18** | |

The tags cover the whole ciphertext. Tagging only GCM's tag would be cheaper, but whoever has the key can make two packets with one GCM tag.
Sealing and opening 1,000 bytes takes 0.8 µs for one receiver and 2.9 µs for three (`go test -bench . ./internal/endpoint/secure`). Presence packets lost their 8-byte run prefix, which more than pays for the rest.

**Changing keys with no gap.** With one key for each sender, a removal must wait for the rest to have the next key, or freeze them. Keys inside the media would take up to 48 bytes
of every packet's room. But four parties make only four audiences, so a sender keeps a key for each and hands them out ahead of need. Neither a join nor a leave then waits for anything.

## What went wrong

- The clock exchange first rode on greetings too. Any party of the call can seal one, so it could have made another's frames look younger. Greetings now set no bound.
- We kept one claimant for each slot, as before. With a handshake that deadlocks: a claimant that is pushed out still has its keys, and never shakes hands again.
  A random test of redials found this and three like it: after the first mend, 31 of its 400 runs still failed. A slot now keeps four claimants, an offer names its run, and a party whose peer is silent also greets whoever may have followed it.
- The reliable channel first belonged to the peer. When one side had forgotten a stay and the other had not, their offsets never met. It now lasts as long as the keys.

## Limits

A party of the call, or one that was, can spoil a newcomer's handshake if it can send to it directly. It learns nothing by that.
Keys are not renewed during a stay while nobody comes or goes, so one taken from a party's memory opens that stay from its start.
Without `Options.Secret`, whoever runs the coordinators can sign a false badge. Go does not let us wipe a key from memory.

## The handshake in full, at `52c6befe`

Each two parties run `Noise_IXpsk0_25519_AESGCM_SHA256`, from flynn/noise. The higher slot begins. The pre-shared key
derives from the *call key*, which coordinators give to the call's parties, and from the application's own secret if it has one. It only keeps strangers out.
The messages ride on the Presence packets that find a path, in a clear prefix:

| Step | Prefix | The body is sealed with |
|---|---|---|
| hail | run(8) 0 | the run's *greeting key*, from the pre-shared key, the slot and the run |
| offer | run(8) 1 for-run(4, or 0 for any) message(96) | the same |
| answer | run(8) 2 message(96) | the pair's new keys |
| all later packets | none | the pair's keys, or a group's |

A greeting holds only the router's part, with no whereabouts, and, in an offer, a second badge that has no name. A party shows its name only under the pair's keys, and only once the other's badge says that they may meet.
While the run in a slot is unaccepted and silent, or has moved away, the slot is hailed too, and a hail from a run that was answered draws a hail: either end may have been speaking to the other's predecessor.
A run that has been met, has been silent for 5 s, and then greets with a newer counter may have forgotten the keys. It is answered like a new run, and the old keys are kept until its badge comes under new ones.
A greeting's *standing* is one for being of the run in the slot's note, and one for coming by a relay. A removed party has neither notes nor relays, but it can forge both signs.
So once a call has a removal, a party that has the slot's note adds 128 to the step, and ends the packet with a *proof* (8): SipHash-2-4 of `from`, the counter and all that follows the header,
under a key from X25519 of its own key and the note's. A greeting with a good proof has the highest standing, and only a new note then changes the slot's whereabouts. Each standing has its own limit on
handshakes and its own replay counter, and once greetings of one have been coming for 1 s, those of a lower one are dropped. An offer that was answered within that second is replaced only by one of a higher standing, which is at least two.
Any party of the call could have made a greeting, so it sets no clock bound, and is no sign of life of the party that has the slot. A run is accepted when it shows, under the pair's keys, a badge
for the key that it proved in the handshake. No media goes to it, or is taken from it, before that. Keys belong to the parties and not to a path, so a failover needs no handshake.

### Sealing

The nonce is the type and the counter. The type, `from` and any prefix are authenticated too. For a direct path, `from` is sealed and opened with 128 added, so a relayed packet opens only if it comes from a relay's address. A receiver accepts each counter of Presence once, and of Media and Feedback once by each of its lanes. Only the first copy is a sign of life.

| A packet for | is encrypted with | and has | bytes |
|---|---|---|---|
| one party | AES-128-GCM, under the pair's key for that direction | its tag | 12 |
| two | AES-128-CTR, under the sender's key for just those slots | for each receiver, in order of slot, 48 bits of SipHash-2-4 under a key that only the sender and that receiver have | 12 |
| three | the same | the same | 18 |

So no receiver can pose as the sender to another. Nothing says which key a packet is under: the receiver tries the last one first.

A sender has a key for each set of two or three other slots, and gives it to the parties in that set, even while its other slots are empty. When a party joins, the rest already hold
the keys that include it, which have sealed nothing. When it leaves, they already hold those that do not. Before its slot is used again, every key that it held is replaced, and
its successor's media waits until the others have the new ones.
