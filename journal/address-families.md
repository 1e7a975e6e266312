# Address families

**Problem.** A party had one address family, and so had a relay. In an independent review's rig, a party with only IPv6 played 0 of 300 frames with one
that had both, or behind NAT64. Two parties with both never resumed when their IPv4 relay died, though an IPv6 one was there.

## Options

| | For | Against |
|---|---|---|
| Each family is a network of its own (not built) | The endpoint's failover and direct paths work as they are. | Wi-Fi and 4G would take all four lanes. The planner would take one radio for two links, and copy packets onto it. |
| NAT64 by the relay's name (not built for the SDK) | No prefix to learn. | A name in every entry, and a look-up for each relay. It does nothing for a URL that is an IPv4 address. |
| **The transport maps addresses** | The endpoint only passes `Addr6` along. Three scenarios' records stayed the same, byte for byte. | Direct paths are offered in one family only. |

The socket for IPv6 has no address of its own, so renumbering does not reopen the one for IPv4. The NAT64 prefix comes from `ipv4only.arpa` (RFC 7050).
A coordinator's name is given to the endpoint as a stand-in address, so it may be resolved late, and again.

## When to change family

To a relay a change is a NAT's rebinding, which costs a round trip or two of media.

| Rule | Changes in 8 party-minutes, with 20% loss each way and both families sound |
|---|---|
| The other family answers a request that has waited 250 ms | 72 |
| **It then also wins 3 to 0, of six copies by each** | 1 |

One run each. My first version copied only the *next* request. With IPv4 lost outward only, that froze the picture for 2.6 s in one run.
Any packet now prompts the copy.

Longest freeze when IPv4 is cut, at a round trip of 80 ms, in ms, six calls each:

| Cut | One relay | Two |
|---|---|---|
| Both ways | 677 to 705 | 663 to 704 |
| Inward | 659 to 745 | 651 to 739 |
| Outward | 705 to 798 | 611 to 831 |

A change takes several round trips, so I expect it to miss 1.5 s beyond a round trip of about 250 ms. [The lab](networks-in-the-lab.md) later showed that it can from 140 ms.
These runs used `internal/proving/networks` with a delay line, which is in the commit "Keep the delay line that timed changes of family".

## The review's rows

Six of its seven play, with 287 to 299 of 300 frames. The seventh is IPv6 alone with IPv4 alone, in a fleet whose relays have one family each. No path exists there.
With `--advertise6` on one relay all seven play, with 289 to 299.

## Browsers

The page adds a second ICE candidate: the relay's IPv6 address, or else its name, which Chromium resolves through DNS64. Two failures were the rig's.
Chromium looks the name up with a final dot, which the rig's rule did not allow. Firefox finds no address of its own unless the page came by IPv6 too, and played once it did.
Firefox behind NAT64 was not tried.
