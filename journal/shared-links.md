# Links that are shared, or give no plain warning

**Problem.** The [new sender](one-objective.md) sizes frames by the rate at which trains cross. That overstates what it may have
behind a policer, a shaper with a bucket, or other people's traffic. Its first cures were a trial for policers and a price on the ambient delay.

Avoidable bad seconds in `sim`, on 24 random two-way calls of each kind. The constants were chosen on these same calls, so the last column flatters.

| Link | Old sender, `008c406` | New, `082d108` | Now | Overflow guard missed: old, now |
|---|---|---|---|---|
| A policer, 0.5 to 2.2 Mbit/s | 1.3 | 44.2 | 1.0 | 6, 1 |
| A shaper with a 1,500 B bucket, 0.3 to 1.5 Mbit/s | 0 | 9.4 | 0.5 | 0, 1 |
| Constant traffic taking 20 to 85% | 7.1 | 5.7 | 2.1 | 5, 7 |
| One TCP flow | 1.8 | 2.2 | 1.0 | 0, 1 |
| Two calls | 4.1 | 55.4 | 1.1 | 0, 1 |
| Random loss of 3 to 20% | 0.2 | 2.8 | 1.6 | 0, 0 |

## Lost bytes prove nothing (`leg/estimator.go`)

Random loss strikes after the bottleneck, so lost bytes were counted as having crossed it. Behind a policer or a full queue they had not.
More loss then read as a faster link, up to 40 Mbit/s on one of 514 kbit/s. They now count only as far as needed to agree with the present rate.

## A policer (`leg/policer.go`)

| Option | Policers | Random loss |
|---|---|---|
| A trial: send only what got through, and see whether the losses stop (`082d108`) | 44.2 | 2.8 |
| The bytes that passed lie on a line at 12 losses, to within a packet | 14.4 | 21.9 |
| The same, to within 0.3 of what chance would give, over 16 losses or more | 16.8 | 3.3 |
| **That, with lost bytes mended, and the limit handed on when the path changes** (`cd72c0b`) | 1.3 | 2.8 |

Without the handing on it was 11.5: the sender fled to a path that it had not yet seen policed, over the same link.
A wrong guess: that twelve losses on a line could not be chance. Resends straighten the line.

## A shaper (`leg/shaper.go`)

The old sender [doubted every small train](lab-agreement.md), and doubting always had cost 0.9 points on recorded links. This one learns the burst:
a train whose tail leaves at a steady rate, and yet ends too soon for that rate, had a head start.

## Other traffic (`leg/neighbours.go`)

No price on delay alone will do. Beside TCP we need over a quarter of the link at a queue of 250 ms, and beside constant traffic we must fall to
a third before there is one. So an allowance climbs in steps and falls in proportion, and the fall stops at a *firm share*.

| Option | What happened |
|---|---|
| Firm at 46%, and give way on loss (`22eb251`) | Three calls overflowed, and one gave way for good: 40% bad. |
| Firm at 28% | Calls shared well. Beside long TCP, 48% bad, as it sat on the edge of mush. |
| Firmer whenever the queue does not fall | Calls took each other for TCP: 43 to 62%. |
| **Firm at 29%, and firmer if the queue still grows after 2.5 s** | RFC 8867's competing calls 0, long TCP 1 to 3%. |

- **Steer by the least wait of 100 ms.** A call whose frames follow another's meets more ambient delay, and stayed at half the other's rate. No dither is needed now.
- **A satellite's delay is no queue.** Taking it for one cost 0.4 points of the population. Excusing rough delay mended that, but calls are rough too (two calls: 0.5 to 7).
  What works is that no queue lets packets arrive closer together than it can serve them.
- **Twenty calls** each climbed by a share of the whole 30 Mbit/s, and had gaps of 8 s. Each now climbs by its own share. A queue of 20 ms overflows
  without showing, so loss of over a quarter cuts the rate by itself, as far as 1.2 Mbit/s. No gap is now over 1.5 s.

## Twenty calls again, and three

Twenty calls' gaps came back, and three calls on one link starved one of them in 5 runs of 16, though that test's one seed passed.

| Wrong belief | Mend | Before, after |
|---|---|---|
| A queue of 18 ms is too short to matter, so its overflow is chance | Loss that comes with any queue cuts the allowance of a call that has under a quarter of the leg | Longest gap: 2,092 ms, 846 |
| Each may climb in proportion to its share, and a firmness once cut stays cut | Equal steps of at least 0.5 Mbit/s a second, and the cut wears off | Three calls: 12.3% bad, 1.3 |
| Three firm shares of 29% empty the queue | Hardly, so each took the others for TCP. Now 27%, and 3 s of patience | 1.3, under 1 |
| A noisy leg's queue is the radio's | Other calls make noise too, so that excuses 30 ms at most. It costs the population 0.2 points | Twenty calls: 3,209 ms, under 1,500 |
| Each sender may fill a shallow downlink | They divide its depth | Overflow guard on 16 hotel groups: 5, 2 |

A steeper cut for overflow did not help.

## Not solved

- Behind a queue of 20 ms, twenty calls have 37% bad seconds (2% at 100 ms), and a gap of up to 1.4 s as they all start.
- Heavy constant traffic still misses the overflow guard in 7 calls of 24, and the wire guard in 3 (the old sender: 1). A path that opens while the queue is full takes the queue for distance.
- Beside TCP the picture has 1,550 kbit/s where it had 1,610, and TCP still keeps under a quarter in 3 calls of 24.
- The shaper was tried against the simulator's bucket only.
