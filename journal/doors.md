# One job for each key, and a share for each stranger

A security review reproduced these at `008c406`: one relay's folder redirected the whole fleet, the backend's erased every report, one
address with no token stopped call set-up in 11 s, and a token that had expired a year before took a coordinator to 6 GB.
Its tests are now in `internal/proving/security` and `internal/relay`. [The figures](results-to-833328a.md#keys-limits-and-webhooks) are with the others.

## Tickets that a relay can check and cannot make

A party must be able to fail over to a relay that it has only just heard of, with no coordinator. And a relay must answer a probe with no state.

| Option | |
|---|---|
| Sign tickets, and keep one fleet key for the packets' MACs | A stolen relay still derives every party's keys, so it can answer for any relay. |
| Sign tickets, and agree on a key by X25519 | Sound against any number of thieves. But a check and an exchange are about 100 µs, so 5,000 parties take 500 ms of a core where 250 are allowed; and each probe needs them, or state. |
| A key for each relay, and a Welcome that holds the party's key for each | Sound too, and cheap. But a relay that joined the fleet since, or that this coordinator had not heard of, is out of reach. |
| **A fleet key in 64 parts, 12 to a relay** | A Join is checked in 0.85 µs and a ticket made in 2 (`go test ./internal/protocol/ticket -bench .`). The routing did not change. It withstands a few thieves, not many. |

Only the last was built: the others are ruled out by estimates, not by measurements. It is the multicast authentication of Canetti and
others. Its price is a secret of 512 bytes in the first Welcome, and [a bound](../docs/security.md#stolen-keys): thirteen stolen relays, a whole region, expose
43% of the others until the fleet key is rotated. Before, one exposed all.

**A wrong guess:** that 4 bytes a part would do, since a thief lacks about ten of another relay's twelve (`9661faa`). But a stolen relay can name
a made-up relay in its news, with an id searched for so that it lacks only one part. The party's probe then gives a MAC from which 32 bits are found
offline, and so its whole secret, part by part. The words are now 8 bytes. This was found by reasoning, and not run.

## Identities, and whom to trust

A relay's certificate holds its id, region, address and greatest capacity. Without the last, a thief would draw every new call by declaring 65,535 seats.
Revocations and the public keys for tokens are files that coordinators read again. In Raft they would need no copying, but setting up a call would then need a majority.
The relay renews every minute, though its certificate lasts a day: that costs nothing, and made a separate way to hand out rotated keys needless.

## Limits

A fixed cap for each address must be high enough for a carrier, and then it stops nobody. So a coordinator's limits bind only when it is short, and
then on whoever holds most. Seats are the exception, with a fixed quarter. To take one back would drop a call, and a relay that says it is full is not even asked.

The review's own tests put the attacker and its victim at one address. For a coordinator's door that still passes. For seats and for a relay's bare connections nothing
tells the two apart, so the victim is now elsewhere.

**A new hole, found while mending those:** with HTTP/2 a stranger can leave no room for answers, and each of 4,096 requests on a connection then keeps its goroutine.
Within a few seconds that took the old coordinator past 550 MB, where the test stops. Requests now count until they have shown a token or their answer has left.

**What failed.** At first a connection that went over that count was closed (`77b8cc8`). In one run of two, on busy cores, the burst of 120,000 reports then took 132 s and
did not finish: each request on a closed connection dials a new one. Now the request alone is refused, with a 503 that has no body. Three runs of three took 9.6 to 12.4 s.

**Left open.** Nodes have no port of their own; another coordinator's connections are exempt instead. A stranger who fills the count above slows clients that send many requests on
one connection. The kernel and the process each keep a party's rate, so UDP and TLS together get twice the limit. A relay's TLS handshakes do not take turns by address.

## Removals and webhooks

Both must work when calls can be set up, which is without a majority, so neither is in Raft. Removals only add up, so each coordinator copies the others' lists.
The desk first kept one for 48 hours, after which a longer token would have joined again. Now it is kept for 31 days, and no token joins after 30.

| Who sends a webhook | |
|---|---|
| The leader | A join heard by a minority waits for a majority, and the queue dies with one disk. |
| Every coordinator | Nothing is lost with a disk, but everything comes three times. |
| **Every coordinator, 2 s after the one before, unless another has delivered it** | 1.2 to 1.4 copies while coordinators were paused, killed and wiped at 2,500 reports a second, and none missing. |

Stored reports are read back from the store, since a coordinator can die between storing one and saying so. The list of live calls first came from one desk,
which knows of nobody after a restart. It now merges all that answer, and says since when it is complete.

## Every limit, at `52c6befe`

An address is an IPv4 address or an IPv6 /48, and a token stands for all those made for one party of one call in one second. At a coordinator one
address may use all the room while there is plenty, so a hospital or a carrier is not held back.

| | Limit | Past it |
|---|---|---|
| A coordinator's connections | `max-connections`, 32,768 | The address with most connections that have shown no token, or are idle, loses its oldest. If several each have over a sixteenth, and all of those are new, they lose their newest. Up to a quarter go to parties that watch for removals. The rest watch by UDP. Pages cannot, and may have up to half, each at one coordinator: 80,000 among five. Further pages hear of removals from their relays. |
| Parties that wait for a peer | Three quarters of the connections, each at one coordinator: 120,000 among five | 503, and the party asks again within 16 s |
| Those in use by one address | A sixteenth, once half of all are | 503 |
| Handshakes and signatures | Each address takes turns with the others | 503, after 2 s |
| Requests that have shown no token yet | 16,384; then two for each connection | 503 |
| Reports on their way in | 128 MB; then 128 kB for each address | 503 |
| A join token, or a relay | 16 requests open; 200 at once, then 20 a second | 429 |
| A join token's joins | 100 at once, then one in 10 s, in the whole cluster | 429 |
| A join token's reports | 64 kB each, as stored; 100 through each coordinator, then one in 5 minutes; 6.5 MB that are not yet sealed | 413; 429; 403 |
| An operator's or backend's token | 256 requests open | 429 |
| Removals | 2,000 at once, then 2,000 a second, through each coordinator; as many kept as fit, counted afresh when a key is taken out | 429 |
| A relay's seats opened by one address | `address-share`, a quarter, but at least 16; and that share of the reserve. Loopback is exempt. | Refused as full, and the call tries another relay |
| Calls that leave their address at a relay, as their standby | Four for each seat; `address-share` of those for one address | Ignored, and that call fails over more slowly |
| A relay's connections with no seat | 1,024 | The address with most loses its oldest. |
| New connections to a relay's TLS or WebSocket port | 2,048 at once from one address, then 200 a second | Closed before the handshake |
| New sessions with browsers over UDP | 1,024 at once from one address, then 100 a second; 4,000 a second in all | Ignored, and the browser asks again |
| A ticket at a relay | One seat, four lanes, 10 Mbit/s over UDP and as much over TLS | Dropped |
