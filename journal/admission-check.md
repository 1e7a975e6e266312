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
- Of a budget for 500 typical calls, one address gets 36 calls on TLS at most ([below](#an-address-on-tcp)), where it got 125. `status` then fails.
- With 30 of those 500 seats free, four calls on TLS can fail over. `status` counts 30.
- Past 110% a call cannot fall back to TCP, and with one relay has nowhere to go. A party bars the relay even if only its spare lane was refused.
- A relay's shortest trip is never forgotten, so a route that grows 150 ms longer from every coordinator leaves it unhealthy until it restarts.

## An address on TCP

The check found it refused after 20 calls, by a relay that was three quarters empty. It may now have up to twice its share of the budget, while it leaves as much free for new calls as it holds.
These are calls of two on TLS, in virtual time. The budget is 500 typical calls with a reserve of 30, and each of these costs 6.6, by the tests' prices.

| Others' typical calls | Before | Now | Left for others' new calls, over |
|--:|--:|--:|--:|
| 0 | 20 | 36 | 220 |
| 150 | 20 | 25 | 140 |
| 300 | 20 | 20 | 30 |

The price is that three addresses on TCP can fill a relay, where it took four. The limit on an address's number of seats, and its part of the reserve, are as they were.

| On paper | Why not |
|---|---|
| Count only calls, as `2af154d0` did | 125 of these are over one and a half budgets, so one address would keep all others out. |
| No share until half the relay is used, as for a coordinator's places | It gains nothing once others use a quarter. |
| No share until only a quarter is free | Two addresses would fill the relay. |
| The same rule for UDP | There the limit on seats binds at about the same point, and `TestOneAddressTakesItsShareOfTheBudget` holds it to a quarter. |

Only read, and as before: the share is checked as a seat opens. One address can open cheap seats, and then add parties to them or move them to TCP, until the budget is spent.

## The mends, read by another

- `394982c9` and `c4d12fe4` hold. A party that leaves is credited for the whole half second, so a relay with much coming and going measures a little low.
- `de74c2e7` and `946a017a`, which mend removals and a newcomer's retries, hold by reading.
- `e682eaeb` stops a steady flood from one address from failing `/readyz`, but not every flood. An address's first quarter of a fresh line is no surplus, and is refused when the line's room shrinks.
  In virtual time, with one turn, an address that flooded for 1.2 s, hung up and began again made a coordinator unready if a turn took 50 ms, and not if it took 20 ms or less. That is open. A refusal in the porch also counts, whoever's it is.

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

## A route that grows longer

`f02a5d27` forgets a relay's shortest trip after five steady minutes with no loss, up to 400 ms. It was taken back only because the simulated fleets had not been run with it.
