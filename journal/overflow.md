# Limits that give no warning: policers, shallow queues and lying receivers

*This describes the first sender (`008c406`). Its design was replaced: see [legs](legs.md).*

The planner steers by delay. A policer shows none, and a shallow queue overflows before it shows enough. Both then
look like random loss, to which the answer is more repair, which makes them worse. The first whole-call test of a
1,000 kbit/s policer offered it up to 11 times its rate and lost 73% of its packets.

## A policer (`forecast/policer.go`)

A token bucket drops a packet only if too little time has passed since the last one that it let through. Chance does not
care. So the sender compares the loss of *crowded* packets, sent soon after another, with that of *spaced* ones. The bucket is empty at each drop, so
the bytes that passed between two drops give its rate exactly, with none of its burst.

| Attempt, on a 1,000 kbit/s policer with a 20 kB bucket | Bad seconds % | Wire bytes over played |
|---|---|---|
| Before: tails of trains against heads, and a ceiling that doubles in about a second | 59.5 | 6.5 |
| A ceiling that creeps once it has been met twice | 4.3, but 100 on two other policers | 1.5 |
| Crowded against spaced. In a flood the heads of trains are dropped too, which had read as 60% random loss | 0.9 | 1.3 |
| The ceiling as a budget. As a mere forecast it was overrun by a quarter, since every report showed an empty queue | 0 | 1.15 |

On 30 random policers drawn afterwards: 37.6% at `baseline`, then 3.1%. Three of them had passed for a shallow queue, which
switched the test off; with that fixed, and so no longer unseen, 0.7%.

A policer that is lifted is noticed only by creeping, in about 20 s. The overflow guard is still missed in 6 of the 30;
in the runs that we read, for a second in which the limit is found or tried again.

The limit was then found to be set up to half too low: the sender pauses as it finds one, and the pause counted. It is now no lower than what has passed since
the first drop, feedback included. On 200 fresh two-way calls, 7.3% became 5.8%. These did not help, on 150 calls at 5.2%:

| Attempt | Bad seconds % | Why not |
|---|---|---|
| Try a higher rate after 10 s, not 22 | 7.6 | A large bucket hides the overshoot until it is large too. |
| Space packets by when they leave the bottleneck, to see a policer behind one | 7.0 | Other policers were found later. |
| Take any loss of 45% for a policer | 4.7, and half the overflows | It cost 0.5 to 0.8 points on recorded links. |

So a policer behind a link that is not much faster could pass for 25 to 60% of random loss, and be fed with repair. A quicker estimate of loss
([the floor](floor.md)) made that commoner: on 100 two-way calls with a policer, 4.0% became 7.5%.

**A second test** (`forecast/trickle.go`) needs no spacing. An empty bucket passes bytes along a straight line, and chance lets them wander by about 1.2 deviations.
Under half a deviation, over 30 losses, is a policer. A bar of 0.7 broke the floor in 12 calls of 100. Dropping the limit when loss went on cost a point.
On 200 fresh calls, against the start of this work: bad seconds 4.0% to 4.3%, the wire guard missed in 6 and then 3, the overflow guard in 56 and then 52.
So it stops the lasting flood, and no more. A policer under TLS is still not found, and a lifted one still takes 20 s.

## A shallow queue (`forecast/brim.go`)

A drop-tail queue has a hard edge: losses fall on its fullest moments, and nothing fuller ever arrives. A sequential test
finds that edge within a few losses, under 12% random loss too. The pacer then holds packets back so as to fill 40% of
it. Waiting at the sender takes no longer than waiting in the queue, and loses nothing.

Sending smaller frames was rejected on paper: a false edge would then cost bitrate, and never be refuted.

| Link | Before: kbit/s, wire ratio | After |
|---|---|---|
| 1,500 kbit/s, 5 kB | 1,182, 1.49 | 1,369, 1.07 |
| 800 kbit/s, 4 kB, 3% loss | 598, 1.40 | 684, 1.12 |
| 3,000 kbit/s, 10 kB, 12% loss | 2,244, 1.38 | 2,244, 1.24 |

Filling 70%, 50% and 35% of the queue missed the overflow guard in 11, 6 to 10, and 5 of 24 calls. A wrong guess: the
edge was first reckoned by the fast rate estimate, whose spikes made the queue seem up to three times its size.

## Protection on top of the budget

`sim.Options.Overprotect` sends four media packets in ten twice from the moment that a link falls from 3,000 to 400 kbit/s
behind a 10 kB queue. Drops rise from 11 to 19 and the picture falls from 324 to 203 kbit/s. We had expected a lasting
overflow, and the test at first demanded one. There is none: the sender sees the copies as a slower link and makes room for them.

## A lying receiver (`send/most.go`)

Everything that sets the rate is the receiver's word. A fuzz test tells twelve kinds of lie, in any mix. None crashed the
sender, but "half was lost, the rest came at once, and there is no time to resend" drew 9,128 kbit/s, and "send a key
frame" 7,208. A bucket of 5 Mbit/s for each receiver now stops video and repair whatever the reports say.
