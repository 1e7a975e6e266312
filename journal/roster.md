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

## The rules in full, at `52c6befe`

| The party greets | when |
|---|---|
| the first to take a TCP connection | it dials. It also asks for a trial ticket, and with that fetches two relays' cookies while its join is committed. |
| the next as well, and keeps to whichever answers first | one has failed, has not answered in 0.4 to 2 s (3 s if it last said `busy`), or says `partial`: it hears no leader, or no relay. |
| all of them | it is summoned for anything but notes, is shown a badge that it does not trust, or has waited 2 s for a peer. |

News is answered at once. A party that waits for others' news does so in a second request, which is held for up to 20 s.

### The roster

Who is in each call is one fact, in a Raft log that the coordinators share (`internal/coordinator/roster`). A coordinator proposes an entry, and answers from its own copy once that is applied.
So a new place needs a majority. Without one the answer is 503 `no_majority`. Notes, relay lists and renewals need none.

| Entry | Rule |
|---|---|
| join | Gives the slot that the name last had, or else the one vacant for longest. It waits if the name is in use or all four slots are. |
| join, replacing | A device that dials again is told the version of its earlier stay, and names it. A late Hello of a stay that has crashed cannot. |
| leave | Has a reason. A stay that lost its place by silence may come back. Ended stays are remembered for an hour, so a late join revives none. |
| filed | A stored report ends its stay. |
| remove | See Removal. |
| keys | The backends' keys that a majority's files list. |

Each grant has a *version*: the date in nanoseconds, or one more than the call's last if that is greater. With it come a ticket, a badge and a *place*, and all three hold the version.
Relays and peers give a slot or a name to the higher version, and ask nobody. The party shows its place in each Hello, so a coordinator that is behind or cut off still serves it.

A party first meets only a badge that is later than its own first grant, or that a Welcome has listed. So it need not be told of earlier removals.
Absence from a list puts nobody out.

### Silence

Liveness is not in the log. Each coordinator tells the leader what it hears, ten times a second. When a name or a slot is asked for, or a party has not been heard of for ten minutes,
the leader *calls the roll*: the call is summoned, each party says when it last heard the others, and each relay says whom it has seated.

| The newcomer | when |
|---|---|
| is refused as `in_use` or `full` | the holder, or all four, have answered or been heard since it asked. An expired token's own answer keeps out no good one. |
| is let in | 5 s have passed with no such news, or since it asked for the place of one that is hanging up. Or, after 1 s, every relay says that it has not heard that slot for 7 s; after 3 s if a relay has just died. |

Silence counts only up to the oldest word of any coordinator heard in the last 10 s, and starts afresh with each leader. So a name can take 10 s to come free if a coordinator has just gone.
A party that loses its place is summoned and told, even if it is talking. That can happen to two who talk directly and reach no coordinator.

### A roster that is lost

If a majority is up but most of their disks are empty or old, they found a new roster from the best that they have. So do a first start and a restore. Then:

- It takes the store's removals. Until it has all of them it takes only tokens that are newer than itself, and its Welcomes have `doubts`, that second.
- Each relay lists the seats that it hears. For six minutes, the first newcomer to one of those waits for a roll, of 2 to 5 s.
- Parties that show their places get them back, and the higher version wins.

### Summonses

A party in a call needs no connection to a coordinator. One that has news of a call lists the call's seat, with an id, in its answer to each relay's report.
The relay sends a Notice to the lanes seated there, and to any of the call's that probes it. The party then says Hello, once for each id.
A Notice proves nothing, so a party answers at most four a second, and ids derive from the coordinators' secret, so that none can be answered in advance.

A summons is sent for a roll; for 10 s to a party that lost its place; after a removal, until those in the call have answered or for a minute; when a stay ends and its peers stay on; for a newcomer whose peers' notes the coordinator lacks, or that still has not met them; and by a relay, to the run whose slot a new one takes there.

For a minute after a relay is revoked, the others name it in a Notice to whoever probes them. A party that uses it, or would fail over to it, says Hello and is told to leave it.

A party also *checks in* unasked, with a Hello every four to five minutes. While no relay has answered it for 20 s it does so every 20 s, and once more when one does.
So one that missed a removal's summons still learns of it. A relay that has heard no coordinator for a second says so, in Notices with the id 0.
For 6 s after each, the party keeps a Hello waiting at every coordinator, unless the call does not use that relay, and one that it does use answers.
It does so too once only one relay has answered it for 6 s, since that one may have been stolen.

Stolen relays could still say that there is no news. So while under a quarter of a coordinator's connections are busy, its Welcomes offer a *watch*, and a party with nothing to say keeps one at every coordinator:
a Hello with only its place, which is held until its call has a new removal, or for 20 s. It changes nothing at the desk. A party that is answered without the offer stops until its next Hello. The offer also ends once half of the connections are taken. Until half are busy, a page is then offered an even number, which is a watch at one coordinator alone. If that one fails, the page moves to the next. A page watches only over TLS, as HTTP/1 leaves a browser six connections. Its watch is sent a GOAWAY at once, so that no Hello goes by a connection which may have died unseen.

Once a coordinator has made no such offer, or has failed to answer, a party that is not a page watches there by UDP too, every 15 to 20 s for the rest of its stay. It does so only at a majority, drawn at random, until one of those has been silent for 1.5 s. One of any majority has each removal.

    watch key = seat(4) token(8) key(16)            in a Welcome
    watch     = header(16) token(8) socket(4) cookie(8)   type 9b, with a MAC under that key
    answer    = the watch's header(16) cookie(8) taken(1) MAC(8)   under that key too

A watch is taken only with a cookie that this coordinator gave that address in the last 20 to 40 s. Any other draws only the answer, which is shorter. The coordinator keeps the address for a minute, for up to four sockets of a token. A socket's counters must rise. When the call has a removal it sends the summons there, as a relay would, up to four times.
It saves the watches, unsynced, so that they outlast a restart. One that has lost its disk cannot tell a party until that one's next watch. A key that is revoked is not told this way.

### Expiry

Parties that have met stay together past their tokens' expiry, through any outage or failover. But two first meet only if each one's token is good: it expired
at most 10 s ago, or after the other's `since`, by which the backend says when the visit began. Both times are in the badges, so the two decide alike, with no coordinator. Nobody can speak for another's token.

Two that may not meet get none of each other's notes, and ignore each other from 2 s after they have seen the badges. They are told `Apart`. If only one's token has expired, and that one
has no other peer, or none heard for five minutes, it ends as `token_expired`.
A coordinator that remembers that a stay hung up refuses it once its token has expired.

### Renewal

A ticket is current until its token expires, and relays accept it for a day more, so that a call fails over while no coordinator answers.
Once under ten minutes are left, each Hello of a party that holds its place brings a ticket that is current for eleven. With it comes a *lease*, which proves that date to any coordinator.
So a call can last for as long as its parties check in once a day, and the tickets of a stay that is over lapse within eleven minutes, or with its token.

### Removal

A removal voids a party's tokens that were issued up to that second, or everyone's, which ends the call. A Welcome lists the call's removals, each with a hash in place of the name.
It leaves out those from before the party joined, those that a later one covers, and those that the party has: a Hello returns the last few `removals_sum`s, each of which stands for all that a coordinator had.
A party that shows a place gets them whatever has become of its token, unless it is void itself.
A peer then drops its keys for that party at once, and refuses its badge from then on, so the party's consent is not needed.
It still has the call key, so after a removal nobody heeds the router's part of a greeting. Its nameless badge is known by its `alias`, a keyed hash of the name.

The seat and the call key derive from the call's name and the time of its last ending. So the parties of a call that was ended hold no ticket and no key for the next call of that name.
They change only once the call is empty, so an ending that comes late parts nobody.

A removal is kept in the roster and the store for 31 days, and no badge or ticket that it voids is of use for longer. With `--token-life` it goes sooner, and such a ticket may hold a seat for up to a day more. Each relay is told of them all,
a thousand at a time, and keeps the void tokens in its folder. At one that has yet to be told, a removed party can hold a seat, and be heard by nobody.

### A backend's key that is taken out

A badge names the backend's key that signed its token, and a Welcome lists those that a majority of the coordinators have in `backends.pem` and not in `retired.pem`. Two first meet only if both of their keys are listed, by any coordinator that answered the party's newest Hello.
A party that is shown a key that it does not know says Hello again, since the key may be new, and after 5 s it is told `Apart`.
When a key goes, each coordinator summons its calls, about 200 a second. So a call that is under way knows within a few seconds, or in a large cluster by its next check-in.

A *retired* key's parties keep their places and their peers, and are renewed. A key that is taken out of `backends.pem` is *revoked*, which removes every party whose token it signed:
Welcomes list it, and peers drop its badges for good. That takes a majority that lack it.
So one coordinator's old file puts nobody out, and keeps nobody in. A file with no key at all counts only after 10 s, since a copy empties it first.
In case the roster has been lost since, each Hello and watch names the keys that its party has met, and is told of those that a majority lack.

### Founding a new history

The roster is in memory, with its log and a snapshot in the folder `roster/`. It holds at most a million calls, a million removals and four million unsent webhooks.
A restarted coordinator catches up before it votes, as in the store. But where the store would stay shut though a majority is up, the roster **founds a new history** from the best of their disks, by itself:

| The majority that is up | Calls start after |
|---|---|
| has sound disks, but has restarted beside coordinators that are still away | about 3 s |
| needs an empty or old disk to be a majority, while others are away | about 12 s |

The log says "founding a new history", and `harborline_coordinator_roster_history` rises. The disks that are away may have had more, so:

- Tokens dated before the founding wait until the store is open, since they may have been removed. A new token joins at once.
- The parties of calls under way are asked to show their places. That may hold up a join to such a call for 5 s, and any join for 10 s while a relay has yet to be heard.
- Joins and leaves are taken back from the store, and from each disk that returns.

If the store opens by itself, every coordinator is back within 10 s of that, and most disks were sound, nothing was lost. Otherwise a *gap* remains: calls that it touches are `partial`, and your backend gets `events.lost`.
