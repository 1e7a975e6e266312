# A relay lost half of what it sent, and said health 1 (and R4c)

**How it showed.** An independent review policed a relay's output to 12 Mbit/s under ten calls, as a cloud does past a machine's allowance. Half was dropped for 35 s at health 1, and senders added 93% repair.

**Cause.** No counter on the machine shows those drops. The relay looked for shared loss only [in what came in](relay-blind-to-its-firewall.md).

**Fix.** A relay already numbers the Media that it sends to each lane. A party now counts the holes in the last 100, and says so in one byte of the Probe that it sends every 2 s. A second copy of the state machine that
watches the way in (`relay/limit.go`) watches these reports. While it knows of a limit on the way out, the relay takes no more calls than it had, but for failover and one more each 30 s.

Ten simulated calls on one relay, from 20 to 60 s, seeds 11 to 13 of `behindAllowance`. "Before" is seed 12 with no reports.

| Allowance, Mbit/s | Dropped before | Dropped now | Time at full health while over a tenth is lost |
|---|---|---|---|
| 45 | not run | 0 to 1.4% | 0 to 5% |
| 24 | 25% | 0, 0.1 and 8% | 95%, now 0, 0 and 18% |
| 12 | 55% | 0, 0 and 12% | 100%, now 0 to 5% |
| 6, which is under the calls' floor | not run | 60 to 64% | 3 to 8% |

Bad seconds hardly move: 95% before and 91 to 96% now at 24 Mbit/s. We did not trace that. The link is too thin for these calls either way.
With 12% loss of their own on every downlink, the calls were never slowed after 20 s, and had 0 to 2% bad seconds.

With real processes behind nftables at 12 Mbit/s, in one run each, 57% was dropped throughout at health 1, and now nothing after the first 5 s. The calls then stay near their floor, and under their share:
the relay remembers a limit in packets, and slow calls send smaller ones.

On 500 ordinary calls (seed 550101) the longer Probe and Join cost +0.17 ± 0.18 points against `92e4461b`, which is noise.

**What failed.** The state machine as it was gave up in five of the six runs at 6 and 12 Mbit/s. It puts loss down to the calls' own networks if fewer packets get through and the loss stays. At 75% loss senders
stop and start by themselves, so it did that within a second, and then ignored that much loss for minutes. Now loss over a third is never put down to them. That was chosen on the seeds above. A limit that has passed one trial is also no longer tried again, which calls at their floor would fail.

**R4c.** A queue spares the parties whose frames come while the others are silent, so nine in ten was too many to ask for. It is now two in three, of whom eight parties of four calls must have the loss, so it takes as many liars as before.
Parties on TCP no longer count as losing nothing: a tenth of them used to hide any limit.

Two old tests contradicted each other. In one, 16 of 20 parties lose 30% on their own networks, and the relay may never slow them. In the other they lose 50% to a limit, and it must. Only slowing them tells the two apart.
The first now allows the 1 to 3 ticks that it always allowed when all 20 lose. A new case holds 13 of 20 to none.

**Cards.** Full rings are now read from `rx_over_errors` (ENA) and `rx_no_buffers_posted` and `rx_queue_drop_cnt` (gVNIC), on every path. ENA's `*_allowance_exceeded` count packets that were queued *or* dropped, so they are
a metric, and not part of health. All were tested on made-up counters, and no such card.

**Limits.** With under four calls a relay cannot tell a limit from bad networks or liars. Shared loss on the way out that lasts 3 s or more, and ends just as the calls slow down, passes for a limit for two minutes.

## Can either limit be lifted? (R4c, K118)

We tried both, and each broke the other side of a pair of histories that the parties' packets do not tell apart.

| Try | What it mended | What it broke |
|---|---|---|
| With two or three calls, go by the least loss of any party | Three calls behind a policer are slowed. | Three calls that feign loss crowd the relay, and so would four parties on bad networks. |
| Ask for loss at nine parties in ten | Sixteen of twenty on bad networks never crowd it. | A limit that spares a fifth of its parties is never seen. |

**K118.** Sixteen parties lose 30% on their own networks, or to a queue that spares the other four. Until the calls send less, the relay gets the same packets in both. Today its only way to make them send less is to say that it is crowded.
So if it never says so in the first history, it never cures the second. It now takes a second to find out.

**R4c.** No counter on the machine shows a limit outside it, and the parties' reports and counters are theirs to choose. Any number of calls can therefore act out a limit exactly, and four is only our choice of how many it takes to be believed.
With one, any holder of a token could close an idle relay, and every call on a bad network would move for nothing. Below four, `health` speaks only for the machine itself.

Neither is a proof, as an independent review showed. A relay could count the loss of its own numbered probes to other nodes, which no token can forge. And it could slow its calls for a trial without publishing a lower health. Both were then built, and dropped.

**A trial that publishes nothing (K118).** For three ticks only the seated parties were told to slow down, unless the loss was over a third or the limit was known.
Sixteen of twenty on bad networks then never crowded the relay, and ten simulated calls behind allowances of 24 and 36 Mbit/s fared the same in all six runs.
But a relay that truly dropped 15 to 30% said health 1 for 1.5 s longer, until tick 6 and not 3, and `TestARelayIsCrowdedOnlyByLossThatAllShare…` failed. Until the calls have slowed the two histories are the same, so one of them gets a wrong figure.
A false alarm only sends new calls elsewhere for a second, while a late one sends them into the loss.

**The relay's own probes (R4c).** It knocked at a coordinator's mirror 21 times a second, and believed even one call's reports while at least 2 of the last 40 were lost.
Three calls ran as real processes, behind a policer at half of their 17 Mbit/s, for 30 s. Each row is one run.

| Probes | Lost of those | Dropped, in each 5 s | Health |
|---|---|---|---|
| None | | 32, 34, 34, 35, 34, 35% | 1 |
| As small as a Knock | 0 of 625 | 29, 29, 30, 30, 27, 28% | 1 |
| 1,200 bytes, and the least loss of any party | not counted | 32, 29, 26, 30, 24, 18% | 1 |
| 1,200 bytes, and the loss that two parties in three have | 33 of 405, while it dropped any | 30, 17, 15, 11, 0, 0% | 0.5, and 1 for 10 s of the loss |

We had expected probes to be lost as often as media. A policer has room for small packets, and for most that come between frames.
So the last row helps, but costs 200 kbit/s, needs UDP from relays to coordinators, and still says 1 for half of the loss. It sees nothing of a limit that spares the coordinators, as one on traffic to the internet does.
Any loss on the way to a coordinator would also let one call close the relay.

`TestPartiesOnBadNetworksCrowdNoRelayWhileOthersLoseNothing` and `TestARelayWithThreeCallsNoticesThatItsOutputIsPoliced` keep their marks.
