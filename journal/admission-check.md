# A check of the relay's admission

Somebody who wrote none of it tried to break [admission by cost](admit-by-cost.md), [the count of lost time](slow-relays.md) and [shedding](relay-overload.md), against `2af154d0` and its manual.

## What broke, and is mended

The mends are `394982c9` and `c4d12fe4`. Both faults come of remembering traffic for half a minute, where `2af154d0` kept one measurement. Each test in `relay/charges_test.go` was seen to fail first.

| With the real relay's logic, in virtual time | Before | Now |
|---|---|---|
| A call of four leaves a relay whose bandwidth is for four typical calls. Its last half second was taken for the excess of those who stayed. | Empty and idle, it declared no seat, and refused a failover | All four seats |
| A relay is 80% full, and sends 40% more for one half second. | It refused failovers for 15 s | For half a second |

What is found twice running is still remembered. The price is that traffic which is heavy only in every other half second is charged only then.

## What is left

These are by design, but are narrower than `2af154d0` was. The first three were run on the same rig, with the tests' prices, and the others only read.

- `--capacity-mbps 100` takes 23 calls of two, however little they send.
- Of a budget for 500 typical calls, one address gets 20 calls on TLS, where it got 125. `status` then fails.
- With 30 of those 500 seats free, four calls on TLS can fail over. `status` counts 30.
- Past 110% a call cannot fall back to TCP, and with one relay has nowhere to go. A party bars the relay even if only its spare lane was refused.
- A relay's shortest trip is never forgotten, so a route that grows 150 ms longer from every coordinator leaves it unhealthy until it restarts.

## What held

- **Charges do not leak.** Through 5,000 random joins, leaves, listeners, changes of way and timeouts, the bookings and the addresses' accounts matched the seats at every step, and the declared capacity was never passed. That is now a test. It has no browsers, new runs or removals, which were only read.
- Only read: a capacity from the environment or a file counts as declared; a party's counters cannot claim more than its rate; shedding spares requests and feedback; a silent firewall before a relay with calls does not take its health.
- **The changed tests are as strict,** by reading. The fallback's test has a successor that checks the same through the relay's published load. One is narrower: the test that forwarding envelopes allocates nothing now ends at a stand-in, and no longer covers the socket's outbox.

## Real programs

Each ran once, after the mends, and all at the same time on four cores. No relay was near its budget.

| Set-up | Result |
|---|---|
| Coordinators and 60 thin calls of `2af154d0`, on an old relay and a new one. The new one is killed. | All were seated, with no gap over 0.63 s. `status` of both releases passed before the kill. |
| New coordinators and calls, on the same two. The old one is killed. | The same, with none over 0.69 s |
| `lab`: two relays with `--capacity 1`, and a call of three with one party on TCP. Its relay is killed. | It failed over in 0.36 s, and broke no promise |
| `up --relays 1` on one core, with a call of four old parties and three busy loops there | Health 1, and `status` passed. It declared 99 calls for 100, and advised `--path portable`, which `up` does not take. |

Not run: real browsers, overload, a CPU quota, a host that steals time, lag, and several regions. The cipher's assembly was not read.
