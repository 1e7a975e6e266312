# Nagle's algorithm in a proxy, and BBR at a relay

## The proxy

**Problem.** Behind `tinyproxy` a party [sent at half the rate](networks-in-the-lab.md), and we blamed the proxy alone. It holds a small segment until the last is acknowledged.
But the relay's kernel delays that acknowledgement, so part of the wait was ours.

| | For | Against |
|---|---|---|
| The relay acknowledges at once on every connection (tried, not committed) | No change to the protocol. In `nagle.yaml`, 517 to 780 kbit/s became 1,061 to 1,240. | A system call for each read, and more packets on every thin or capped link over TCP. |
| **The same, only where the tie says that there is a proxy** | Other calls are untouched, and an older relay takes it for any tie. | A tie has 104 secret bits there, not 128. Linux only. |

`proxy.yaml`, from the party behind the proxy. Seeds 11 to 13, old and new side by side on two busy cores. The other way had 1,300 to 1,350 kbit/s and 18 to 23% bad seconds in all six.

| | kbit/s | Bad seconds, % |
|---|---|---|
| Before | 729, 691, 721 | 73, 91, 86 |
| After | 999, 1,054, 1,029 | 23, 18, 27 |

One call of `nagle.yaml` on quieter cores had no bad seconds, at 1,280 kbit/s against 1,694 the other way. **So a quarter is still missing** (T4n).
The proxy still holds a segment for up to a round trip. Probably the sender takes that for a queue, but this was not traced. The marked test passed by luck in its one run, on busy cores.

## BBR

[Three calls each](tcp-by-its-trains.md) had suggested that BBR at the relay makes stalls longer. So the relay was made to ask for Cubic on each connection, by one `setsockopt` that was not committed.
The longest gap of each stream in `tcp-falls.yaml`, seeds 1 to 3, side by side:

| At the relay | To the party on TCP, s | From it, s |
|---|---|---|
| BBR | 1.3, 1.2, 3.3 | 1.2, 2.0, 1.3 |
| Cubic | 1.7, 3.2, 1.1 | 1.0, 2.8, 0.4 |

No gain shows. The party had BBR here and Cubic there, and both samples are small, so this does not refute the first.
**The relay keeps the system's choice,** since BBR [did better](tls.md) on a wide, lossy link. T4c has a marked test, which runs only on a machine with BBR. It cannot tell BBR's stalls from those that any TCP has (T4).
