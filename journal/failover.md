# Making a dead relay hard to notice

**Problem.** A relay's death must cost under 1.5 s, and we wanted under 200 ms, which is no freeze. There are no seats
for a standby for every call, no coordinator may be reachable, and the two parties cannot talk while they decide. Worse,
silence from a dead relay looks just like an outage of the phone's own link, which is far more common.

All figures are simulated unless they say otherwise.

    harborline bench faults --faults 1000 --seed 3001     # --show prints one call's scenario

Each call has one fault at a random moment: a crash, a pause, a cut (one way too) or a whole region. A quarter have
feedback 1 to 2 s late, a quarter no coordinator, a tenth a full standby. *Gap* is the longest that the picture stood
still. *Resume* is the promise's figure: that, or the time until a frame captured after the fault played.

## Three designs

All three agree on the standby beforehand, and notice silence in the same way. 1,000 faults from seed 1001 at `c36a465`,
which has all three behind `route.Config.Failover`; `97542a3` removed the losers. The last columns are 90 calls of 40 s with no fault, on cellular and
Wi-Fi traces: there every alarm is false.

| Design | gap ≤ 200 ms | p50 | p90 | p99 | max | seats | kB sent | seats, no fault | admissions |
|---|---|---|---|---|---|---|---|---|---|
| Ask first: ping, then join the one that answers | 46% | 216 | 481 | 683 | 861 | 1.01 | 9,400 | 1.08 | 2.1 |
| **Join at once**, media behind the Join | 70% | 192 | 332 | 582 | 857 | 1.04 | 9,418 | 1.11 | 3.5 |
| Hold a seat on the standby | 75% | 191 | 328 | 699 | 1,327 | 1.85 | 9,382 | 1.99 | 2.0 |

A held seat doubles the fleet and buys five points, because a Join with media behind it costs no round trip anyway. Bytes
do not tell the three apart. We join at once, and fall back to asking first when the standby could not seat all the home's
calls, where a false alarm would take a seat that another call needs.

## Where it stands

1,000 fresh faults, in ms, at `1fc983d`:

| | gap ≤ 200 ms | p10 | p50 | p90 | p99 | max | resume p50 | resume max |
|---|---|---|---|---|---|---|---|---|
| `baseline` | 63% | 178 | 192 | 453 | 742 | 1,203 | 397 | 1,454 |
| **now** | 73% | 174 | 191 | 321 | 668 | 1,457 | 383 | 1,458 |
| fibre | 93% | 149 | 191 | 192 | 333 | 350 | 271 | 629 |
| 4G | 95% | 174 | 191 | 192 | 397 | 424 | 335 | 639 |
| 450 to 1,200 kbit/s | 80% | 178 | 191 | 273 | 515 | 527 | 408 | 786 |
| 3 to 12% loss | 76% | 183 | 191 | 300 | 536 | 780 | 384 | 784 |
| 60 to 110 ms each way | 29% | 191 | 252 | 485 | 834 | 1,457 | 456 | 1,458 |
| feedback late | 75% | 173 | 191 | 335 | 718 | 1,457 | 376 | 1,458 |
| a whole region | 28% | 191 | 329 | 649 | 844 | 1,457 | 561 | 1,458 |

In the lab, 30 faults (`scripts/lab-faults 30 7`) resumed in 220 to 683 ms, with a median of 385.

The median is 191 because playout stretches its reserve frame to just short of a freeze: the network's own gap is shorter.
A far link has no time for a reserve, and a dead region costs a second time-out. The worst case has little slack: a far
link, late feedback and a relay an ocean away. The 1,000 from seed 2001 had one at 1,533 ms, which is the fifth item below.

## What went wrong on the way

1. **The frame that restarts the picture was lost.** The party nearer the relay notices first, and sent its recovery frame
   before the other had a seat. With late feedback nothing said so for 2.2 s. The router now says from when both were seated.
2. **Resending was slower than starting again.** A 4 Mbit/s uplink resent 170 ms of video on both paths, and jammed.
   Giving up at once and predicting from the last acknowledged frame took faults with no freeze from 56% to 65%.
3. **The search choked thin links.** Whereabouts went out on every path every 40 ms. They now wait: a search needs no word.
4. **Two relays come back from an outage together,** and whichever was heard first got the call. The new one must now
   lead by 45 ms, and both carry the media meanwhile.
5. **A new path's queue left out our own reports,** which are sent twice during a failover. On 490 kbit/s with late
   feedback the queue never drained, and every frame was a little late for 1.5 s.
6. **A probe over TLS waits behind its own connection's media,** so the relay in use always looked slow, and calls fled to
   the far one: 11% bad seconds on `udp-blocked`, against 3% after. We first guessed that TCP needed more patience, and
   doubled it. That gained nothing and slowed failover.
7. **A seated party stops polling the coordinators,** so after all three restarted a late joiner could not find it, and no
   ledger was written. Random calls found this. Pongs list the call's lanes, so a lone party now asks its relays.

## Not met: 10,000 random calls with no promise broken

    harborline sweep --chaos 10000 --seed 10001

At `3f0f304`, **916 of the 10,000 broke the failover promise**, out of 4,591 whose relay was hit. At `baseline` it was 29 of
200. Three broke another promise: one was item 7, and two were the simulator's model of the store, which let a wiped leader
go on leading. Those three pass now; the whole run has not been repeated.

These calls are much harsher than the faults above (55% of their seconds are bad), and the promise is judged whatever the
link was doing. We sorted the first 148 failures by how the stream played around its fault:

| | |
|---|---|
| already missing a tenth of its frames or more in the 2 s before | 106 |
| playing before, but missing a fifth or more from 2 to 4 s after | 34 |
| playing before and after | 8 |

Those that we traced in the second row had an outage of the access link at that moment, or had only a far relay left, on
which the safe bound on a frame's age passes the deadline. Those in the third had a brief outage, TLS on a lossy link, or
a satellite link and a dead region together. We did not trace them all, and each round of tracing found a real routing
fault, so more probably remain. The rounds took the first 300 seeds from 48 failures to 24, helped by better rate control:
join where a Pong shows the peer, keep every watched relay warm over TLS, doubt idle paths along with the one that failed,
and bound the clock by the relays' own. The rest needs a sender that keeps something playing on policed and crowded links.

## The router's rules, at `52c6befe`

**Lanes and paths.** A party has up to four lanes: one for UDP on each network, and one for TLS on a network where no
relay answers UDP (for 400 ms at first; later for 1 s if it carried media, and otherwise 4 s). The TLS lane goes once UDP works and nobody uses it. A lane that
is reused gets a new *life*, so that nothing measured on one network is applied to another. A path is a near lane, a far
lane, and a relay or none.

**Whereabouts** are a party's state, so any one copy is enough. They travel in its note at the coordinators, and in
Presence packets until the peer acknowledges their version. They pass in neither direction before that peer has been accepted. An address is a length (0, 4 or 16, or 20 for a relay with both), the IP and a port.

    run(8) version(varint) lanes(1: a bit for each)
    each lane:   life(1) flags(1: TLS, metered, dead) rtt(1) local-address public-address
    each relay:  length(1) id address flags(1: invites, barred, shunned, measured, narrow) longer(1, signed) loss(1)

`rtt` is to the nearest relay, and `longer` is a relay's round trip less that of the first in the list, both in 4 ms; `loss` is in percent. *Invites* asks the others
to take a seat there too. *Barred* says that the relay is down for this party, and *shunned* that the party has fled it. *Narrow* says that only its small packets get through there.

**The router's part of a Presence** follows the clock exchange. It speaks for all the paths to the peer, whichever it goes by:

    flags(1: asks, challenges, echoes, then a count) life(1) patience(1, in 4 ms) acked(varint)
    count times: topic(2; 0 is direct) hears(varint) uses(varint)
    [challenge(4)] [echo(4)] [whereabouts]

`hears` and `uses` have a bit for each pair of lanes. A Presence goes four times a second, and sooner if it has news. One that *asks* is answered at once.

**Signs of life.** Any sealed packet but Feedback is one. A party sends each peer something every 40 ms, by any path; a peer whose `patience` is long gets one
in each quarter of that. Two who have no media for each other both give the longest, 400 ms. A path in use gets one every 120 ms, and any other every second. Media counts, so beats cost bytes only where there is none. A beat
is a Presence with an empty body, addressed to every lane that is due one through the same relay.

| state | a path is in it when |
|---|---|
| standby | the relay answers probes, and no seat is held |
| opening | our Join has left. Media may follow it, but not on a direct path |
| open | we hear the peer by it, and the peer says that it hears us |
| doubted | it was open, and has missed three of its packets; or the peer has been silent on all paths for 1.5 times the longest recent gap, 70 to 400 ms |

Feedback and probe replies that come late are never signs of life, and signs of life never feed an estimate.

**Direct paths.** Both parties send Presence to the other's public and local address, which opens their NATs. Each
address gets its own challenge, and media goes only to one that was echoed. A packet from a new address earns that
address a challenge, and the path moves there only if the old one has fallen silent. While a relay carries the pair,
no direct path goes to a host that the peer has not named, and an echo from such a host proves nothing. So a copied packet redirects nothing, unless it comes from the peer's own host.
The exception is for a NAT with a pool of hosts: while the peer says that it sends by the direct path, or is one that only listens, and none of its named hosts has been proved, any host may be.
Two parties that talk directly hold no seat. They add Pings to their probes, whose Pongs show a third party that is waiting at a relay.

**One order for all.** The party in the lowest slot lists the relays: the home, then the table's ranking, with the two standbys in different
regions. The others copy its list. Everyone probes the first three, and the first that a coordinator named, in the same instant, every 2 s, so that a queue on the access link adds the same to each.
The home changes when its cause has lasted:

| cause | for |
|---|---|
| it is down or full, and the call is not there | no time |
| its media has faltered, and another is 30 ms better; or its media has holes, and the probes that would say why are held back | 0 to 50 ms |
| for 0.7 s it has passed only some party's small packets, and the call has not fled in the last 15 s | 0 to 50 ms |
| another is 30 ms better, and some party's own link is over 400 ms | 0 to 100 ms |
| it answers, but the peer is heard only elsewhere | 700 ms |
| it is draining | 0 to 1 s |
| another is 30 ms better, beyond what their regions explain. The party with the longest link counts most | 1 to 2.5 s |
| the sender has settled on another | 2 s |
| the call's own region is back | 1 to 2.5 s, and up to 6 ms more for each call at the relay |

**Failover needs no word, and silence alone takes no seat.** A party that has lost a peer sends *rounds* of Pings, each to the first few relays in the same instant.
A relay gets a *strike* when another answers a round and it does not, and is *down* after two; it takes one more where the media has not stopped, and one more on a lossy link.

| what the rounds show | the party |
|---|---|
| a relay lists the missing peer | is seated there. That takes no new seat |
| its relay answers | stays: an access link has stalled |
| its relay is down | joins the first in the order that is neither down nor full, with media behind the Join |
| nobody answers | tries other regions too. It *listens* at the standbys every 500 ms, where it does so every 5 s otherwise, so that it hears the others if they went there |

There is one exception, which saves a round trip. If all the peers stop at once, and the first standby could seat all the home's calls, it is joined at once for 250 ms.
After a false alarm there is no other such *hunch* for 8 s, and that doubles up to 2 minutes. A seat that nobody has claimed for 400 ms is given back.

**Everything backs off.**

| | first | then |
|---|---|---|
| rounds | at once, and 40 ms later | 100 ms and two fifths of the alarm's age apart, up to 1 s; 4 s for a new call that has waited 10 s. Not while the home has a strike, for 1.5 s. Never over four a second for long |
| asking every relay for the peer | after 500 ms | three times in all |
| Joins after refusals | five at once | five a second, or one in 2 s for a new call, and only where there is room. Where there is none, one in 1 s, or in 10 s |
| Presence | 8 at once | 20 a second, for all paths together |
| a burst of probes | 4 rounds | not again for 2 s, which triples up to 20 s |
| a group asking every relay for one who is lost | once the search has ended, after 5 s | each relay every 4 s, until the coordinators are asked |
| asking the coordinators for a lost peer | not while a relay lists it | after 2 to 8 s with three relays, and 25 to 120 s with twelve |

A relay that has restarted admits only failover for its first second. It knows that by the file `ran-ID`, which it leaves beside its keys.

**The relays' clocks.** Every reply carries its relay's time under its MAC, and an error: 5, 20 or 80 ms, or unknown. That is what `chronyd` or `ntpd` states to the kernel,
plus how far the relay's clock is from the date. A party ignores an unknown one, and believes the second tightest bound on each side, so one relay that vouches wrongly does no harm. The stamps on forwarded packets have no MAC, and are never used for this.
