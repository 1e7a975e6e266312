# Silence alone takes no seat

The old router took a standby seat whenever its relay fell silent. Most silences are the party's own link, or its machine. In a fleet,
one hiccup therefore made thousands of calls send Joins and Hellos at once, which made the hiccup longer ([fleet-real](fleet-real.md)).

## Decision

`endpoint/seat` decides which seats we hold, and `endpoint/route` which paths are alive. The plan chooses among the paths.

- A party that hears nothing pings its relay and a few others, in rounds. A round in which another answers and ours does not is a strike.
  Strikes take a seat; a round in which nobody answers takes none.
- A Pong says whether the relay would admit a failover, so a flight passes over full relays without asking them.
- A party that cannot hear can still follow its peer (`Join.Follow`), and may act on a hunch, from a small budget.
- A restarted relay keeps its seats for a second for the calls that had them.

**It is not smaller:** 3,903 lines against 3,606. We built no rival design, so the budget for hunches is a judgement.

## Simulated

Under the old sender, bad seconds changed by −0.95 ± 0.92 points over 200 calls of the population, and by −1.16 ± 0.70 over 300 with relay faults
(17 late against 19). An early build had no late failover in 500 drawn faults, with a median of 355 ms.
With 23 whole calls on 24 seats and 3% loss, none of 200 failovers was late, and the slowest took 520 ms.
A call that is refused everywhere sends 0.42 Joins and 0.87 Hellos a second.

## Mistakes on the way

| Symptom | Cause |
|---|---|
| 54% of hit calls were refused, now 2.7% | During a flight, every standby was wanted at once. |
| Flights for no reason over TLS | A queue was taken for probes that had been held back. |
| Bursts long after a stall | Calls that had stalled together went on probing in step. |
| No failover at all | All three watched relays had died, or the back-off had outlived its reason. |
| 8 of 1,943 calls that fled a region moved three times or more, now 1 | A stall just after the flight put the new path in doubt, which brought back the relay that was fled. That must now outlive the new path by 400 ms. |
| 8.4 s to calm down after every relay had stalled for 10 s, now 1.2 s | The coordinators had listed every relay as dead. Parties learned better one relay at a time, and told each other of each change of order. Such a list now changes no ranking. |

## Two late mends

**A new network, with no relay** (`a1f068f`). Paths were laid anew only when the seats changed. A new lane usually brings that about, but a call that knows no relay has no seats, so
it never tried the new network. Adding a lane now lays them if no relay is known. `TestACallWithNoRelayMovesToANewNetwork` fails without it.

**A restarted relay under a flood** (`500426e`). A relay took media for two seats that it did not have as the sign of a restart, and refused new calls for its first second. That media cannot be
authenticated, so a flood of garbage gave the same sign. It now counts the seats, and more than twice its capacity is no restart. A stranger who forges just a few still costs new calls that one second, and
a flood costs the calls that come back their head start. `TestARestartedRelayKeepsItsSeatsForItsCallsButNotForAFlood` has both sides.
