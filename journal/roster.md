# Who is in a call is one fact, in one log

**The old design is in `833328a`.** The log's Raft group has [its own entry](roster-group.md), as do [the webhooks](webhooks-from-the-log.md).

## The problem

We had promised that any one coordinator sets up a call alone. So each decided alone, and parties, relays and the other coordinators repaired the disagreements.
An independent review counted 53 of 249 bug entries against that promise, and 14 known issues that the journal called impossible to fix. They were impossible only under it.
The brief never made it, and it contradicts the customer's rule that a fault may cost time but never a right answer.

## The two designs

| | Before | Now |
|---|---|---|
| A place is granted | by any desk, from its own memory | once a join is committed. Each desk answers from its own copy of the log |
| Two grants of a slot | the desks took one back; talkers made room; relays opened annexes | cannot be at one version. Relays and peers take the higher |
| The same device dials again | dates were compared, and a roll called if in doubt | the newcomer names the stay that it replaces |
| Silence | each desk called its own roll | the leader does, on every coordinator's word |
| Removals | Raft, gossip between coordinators, and sealed copies carried by relays | the roster, and the store behind it |
| Stays, joins and leaves | a queue and a spool on each disk, with handovers | one outbox in the log |
| Backends' keys | each desk's file, and a vote by gossip | an entry |

Under the same faults:

| Fault | Before | Now |
|---|---|---|
| The leader is killed as a party dials | a place in 0.34 to 0.40 s | 1.4 s |
| No majority | a place in 0.26 to 0.46 s | **none, and a reloaded page stays out.** `Join` says why |
| A coordinator is cut off, or restarts alone with an old disk | it took removed tokens (A11, V2b) | it takes nobody |
| Two groups reach different coordinators, which cannot talk | five parties, or two of a name (Z6b) | the minority's group waits |
| The only coordinator that heard a join loses its disk | no webhook; the call could reconcile without it (K10b, A5) | both hold |
| One coordinator is down | no call reconciled; a `DELETE` got 202 | calls reconcile; 204 |
| A coordinator has just gone, and a crashed party's name is asked for | free in 5 s | in 10 s |
| Coordinators restart every 2 s | a slot came free in 12 s | not until they stay up |
| Most disks are lost | calls started at once, with newer tokens | the same after about 12 s. The first newcomer to a call under way waits 2 to 5 s more |
| Two talk directly, reach no coordinator, and a namesake asks | the call split | the namesake gets in, and the other is told once it can be |

## Set-up time

`sudo scripts/setup-time BINARY 5` runs real coordinators with webhooks on, in six regions' round trips. Each figure is the median of nine parties, in ms, from the first packet to a place.

| Coordinators | | na-east | eu-west | asia-south | na-west | eu-east | asia-east | Mean |
|---|---|---|---|---|---|---|---|---|
| Five | before | 264 | 301 | 272 | 317 | 339 | 639 | 355 |
| | now | 187 | 271 | 425 | 257 | 297 | 583 | **337** |
| Three | before | 246 | 327 | 271 | 434 | 332 | 699 | 385 |
| | now | 169 | 251 | 421 | 352 | 317 | 663 | **362** |

Each row is one run, on a busy machine, and all were led from na-east, which is a good place. The goal was 460, and the aim 300.
We expected to give up time, and on average gave up none: the old desk waited up to 250 ms for the store and then for the webhooks' spools. Only the region furthest from the leader lost, 150 ms, as it used to give up waiting.

A takeover costs one more round trip to a coordinator. In 500 simulated calls (`compare --seed 550101`), bad seconds were 13.2% before and after: -0.05 ± 0.17 points with places from the roster, and -0.03 ± 0.17 with the annexes and contests gone too.

## What was decided, and why

**A desk answers from its own copy, not from the leader's result.** The first plan returned the call with each commit. But the Welcome also needs every earlier removal, and a copy that has applied the join has them for nothing.
A follower learns of a commit as soon as it would have had the result. The cost: a coordinator whose roster disk has failed gives no places. Parties greet them all, so another does.

**A refusal is an entry too.** Otherwise one desk says "full" while another's later join succeeds, and the party acts on whichever comes first.

**Every timeout follows a roll.** The design had the leader time parties out from streamed check-ins. Then a lost batch ends a talker. Now check-ins only save rolls, and may be dropped.
That also let one rule replace two: any party unheard for ten minutes is asked for, where one with no witness was listed for 12 hours.

**The census.** After a founding, a roll before every first join would cost a new cluster 5 s a call for six minutes. Granting at once and repairing later is the old design.
So relays list the seats that they hear, once, and only those calls wait. That delays a new cluster's readiness by 1 s. The roll ends early if the relays say that every other slot is silent.

**With a new roster and a shut store, older tokens wait.** The two coordinators that are gone may alone have had a removal. The old code took one survivor's word, which was sound only because a 204 needed everyone.

**A newcomer is told of no removal from before it joined** (V3b: its first Welcome grew with every removal of a room, and is now under 4 kB after 500). It meets only earlier places that a Welcome lists.
A desk lists none until it has applied the newcomer's join, since it might name one that was removed in between.

**A revoked relay is named in Notices by the others** (J5), unsigned. A Notice only draws a Hello, and only from parties that rely on that relay. Summoning every call would take 25 minutes at 300,000.

**A removal's summons ends once those in the call have answered,** and a call that nobody is in gets none. That is what held `DELETE` to 60 a second. The limit is now 2,000 a second for each coordinator; that rate was not measured.
A million removals are still all that is kept, so a backend cannot end every call at full scale.

## The model

`internal/coordinator/roster/model_test.go` runs the real state machine and judge through elections, cuts, sleeps, lost rosters, and lost, doubled and late messages.
With every rule, 500 seeds with losses and 500 without break nothing. The first seed that breaks without each:

| Left out | Seed | |
|---|---|---|
| Remembering ended stays | 0 | events doubled |
| Waiting for each coordinator's word | 184 | a party that is heard is ended |
| Verdicts only in their term | 3371, searching from 1377 | the same |
| Reading the outbox before the store | 0 | falsely reconciled |
| Following stored reports | 2 | a filed stay talks on |
| The roll after a loss | 0 | a talker is evicted |
| The store's removals after a loss | 12 | a removed token joins |

## What failed, and wrong guesses

- **Words were first dated by the leader's clock, from a lower bound.** The model ended a heard party in 5 of 1,000 runs. One late receipt made the bound 20 s too low for some words, and a later, better one then moved "known" past them.
  Words now carry ages, and the leader refuses a batch that took over 2 s.
- **A relay's word was first counted as a peer's.** An expired token then kept its name from a good one, by holding its seat. It now counts as the party's own.
- **A fresh cookie was required of every new run.** A former holder that joins every 20 ms would keep the true one's cookie stale for ever. A higher version needs no newer cookie.
- **An independent audit found three wrong answers in the first version.** The store's removals were copied only once, so one that an old coordinator took during an upgrade never came into force.
  A roster founded on an old disk listed a removed party. And a restarted desk believed a sleeper's place, learnt better from its log, and had no way to say so.
- **Z8b is narrowed, not gone.** A sleeper that has lost its place meets nobody until there is a leader. If all coordinators restart as it wakes, 1 seed of 70 has a gap of 1.54 s.
- **The code did not shrink as promised.** The review expected 3,600 fewer lines, and we asked for 2,500. Without tests:

| | Before | Now |
|---|---|---|
| Desk | 2,095 | 1,619 |
| Roster and judge | | 1,569 |
| The coordinator's wiring, gossip and queue | 2,104 | 1,126 |
| Webhooks | 958 | 818 |
| The endpoint's places | 752 | 536 |
| The relay's annexes, contests and carrying | 550 | 0 |
| The second Raft group | | 662 |
| | 6,459 | 6,330 |

The estimate of 600 lines for the roster left out its snapshot, its outbox, the keys, the judge and the recovery after a loss. What did go is the disagreement: no rule now repairs another's answer.

## Not done

A party still greets every coordinator, so each proposes its join and its leave, and notes are not passed between them. More coordinators therefore add no capacity.
Probing does not overlap the commit. A copy of a party's token that also knows its stay's id, as a peer does, can end that stay by filing its report.
