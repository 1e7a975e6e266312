# A fleet calms itself only while its relay machines have room

**Real** processes with thin media, on virtual machines of 8 cores in six sites. [results.md](results-to-833328a.md#real-processes) has every run, and [fleet-real](fleet-real.md#to-repeat) the commands.

## The storm

Our first run put a twelfth of the fleet's relays on twelve machines. After the cut, the calls sent 3.3 million packets a second in place of 0.6, and went on doing so after the site was back.
Calls that had not been hit stalled too.

What came back to the calls stayed near 0.9 million a second, with no relay machine above 81% of its CPU. So we take the limit to be the user-space tunnel that carries a machine's
traffic, at about 90,000 packets a second each way. We did not measure the tunnel alone.

A thin party sends 10 packets a second when calm, and sent 57 in the storm. So once a machine drops packets, its calls search, and the searches keep it dropping them.
Real media is some thirty times the calm rate, so a search would add little to it, and the sender would slow down. **That is an argument, and was not tested.**

## The mend, which was not enough

Rounds of Pings had a budget, but a round could ask every relay. Pings beyond the watched relays now have their own: two a second, after a burst of 80.
In the same step we doubled the relay machines, so **the five clean runs that followed do not show that the mend works.** 100,000 calls then kept every promise, and packets doubled for one second.

At 150,000 the failover itself passed: packets doubled, and fell back. Six seconds later they rose to five times the calm rate, and then stayed at 2.7 times.
We did not find what set off that second wave. The coordinator had lost power just before it. 2.7 times is half of the first storm's, and still more than the machines could carry.

What is left in a storm has budgets, but they are sized for real media: up to four rounds of Pings and twenty Presences a second, and copies of each beat to the standbys.
To calm a swamped fleet of thin calls, a long search would have to send *less* than a calm call. We have not built that.

## The calls that count as dropped untold

The checker named 29 calls in the first storm and 56 in the second. **They were starved of media by the swamped machines. We found no sign that a relay dropped one.**

The flag is not a relay's doing as such. It is set if, at hang-up, a party's router calls a path open and no beat has come from that peer for 8 s.
A thin call's path is open only within about 0.6 s of a sealed packet from the peer, and a relay forwards those only for a call that has a seat. So a flagged call had a seat when it hung up.

| Evidence | What it shows |
|---|---|
| The real records | Of 166,102 seated calls, **141,270 had a gap of over 8 s.** The 56 had gaps of 10 to 35 s like the rest, and 41 of them were not on the site that was cut off. |
| The same, at the relays | A seat that is silent for 4 s is freed, with one Notice to each lane. Outside the lost site that happened about 60 times a second in the storm, and 10 before it. The records do not show which Notices arrived. |
| A simulated swamp of 727 thin calls, twice | The checker named one call in each. |
| The flag's condition, tried at every poll of those runs | It held 72 times. Each time the peer had been heard **through that same relay within 0.4 s**, and in 71 the path had been open for under 0.4 s. |
| The missing beats before each of one run's 48 cases: 3,367, some counted twice | 91% were lost in a relay machine's full queue, and 3% at the cut. 4% were for a party that was not seated at that relay, and 2% came from one. None was turned away as replayed, forged or over its rate. |

So a Presence slips through a queue that has lost every beat, the path opens for a moment, and the call happens to end in that moment.
The other starved calls ended with their paths in doubt, and were not named. **The checker's label is wrong for these calls, and its verdict is right:** nobody could have talked on them.
We left it as it is. It cannot tell a lost Notice from one that was never sent, and in a swamp many must be lost; `Tick` sends one with every silent seat that it frees.

**The 56 were not traced one by one.** Relays record a call under an alias, the run's keys are gone, and thin calls record no packets.
The simulated runs had temporary counters, and an 8 s ramp in place of 180:

    harborline sim scenarios/fleet/six-sites.yaml --thin --scale 0.002 --whole 0 --relay-packets 25000 --out out/swamp    # and 60000

## Why not 300,000

The scenario has 80 relays, and a relay cannot span machines. 1,560 calls on each kept every promise, and 2,340 did not. 300,000 would put 4,700 there, so it needs faster
networking or three times the relays, and more load machines than the 2,048 cores that we could have. We did not make thin calls cheaper by having them beat less:
that would have lightened the test.

## Limits of the method

- The five runs at a twelfth were side by side, on their own machines and seeds, and not one after another.
- Only the site's relays were cut off, not its callers. The coordinator that lost power was always the first, whether or not it led. Relays used the portable path.
- The cut came 1 to 2 s late in the clean runs. So we also read every call's longest gap: six were over 1.5 s, and the five of those that were hit had failed over in under 0.9 s.
- At 100,000 our script stopped the coordinators in the middle of their listings. We started them again from their disks, and listed then.
- The hosts took up to half of some machines' CPU for a second at a time.
- Four earlier starts set up no call, through mistakes in our scripts. In one, every token was bad, and the coordinators turned away 59,000 Hellos a second at 60 to 70% of their CPU.
