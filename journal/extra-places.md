# Four more places, for those who send no picture

**Problem.** Three people and a recorder filled a call, and locked out the specialist. An interpreter, a supervisor and a telephone each took a place too, though none sends a picture.
The number four was in the header's 16 lanes, the group keys, the feedback's two bits of slot, the planner's groupings, the kernel's seats and the roster's gob.
Calls of four had to keep their bytes and their CPU, and a party of `2af154d0` must never be heard by somebody that it cannot be told of.

**Choice.** Slots 4 to 7 are for tokens with `no_picture`. [The manual](../docs/places.md) has the rules. 351 simulated records stayed the same.

## Keys

A sender has a key for each set of receivers, so that a recorder can open nothing that was not meant for it. Four places have four such sets, and eight have 120.

| Option | Verdict |
|---|---|
| One key for all who are there | A party that is not addressed could read a packet, if a relay gave it one. That breaks the promise about recorders. |
| A secret for each slot, known to all but that slot, and hashed over those left out | Seven secrets, and nothing to send at a join. But any two who are left out can open it together. |
| Every key at the start, as for four | 63 keys to each peer, 1 kB, in every call. |
| A key when its set is first used | This was the plan. Sets change with each layer and repair, and each new one would lose a round trip of packets or be uploaded twice. |
| **Keys for the sets whose parties are all there, drawn as each is admitted** | Chosen. A fifth party costs each peer at most 7 keys, and an eighth 31, or 63 for itself. A leave costs nothing. The newcomer's media already waited for such keys. |

A wide packet begins with its set, in one byte, or a receiver would try up to 63 keys. The tags of seven take 27 bytes more than `body.Max` allows, so each path's room shrinks by that, only while so many are there.

## What needed no new format

- **Feedback.** A second tag was planned. But reports go to each kind of place in a packet of their own, so two bits of slot and four of lane count from the first of the kind. Seven reports might not have fitted one packet anyway.
- **Certificates.** The slot is signed, and says the kind. Receivers take no picture from an extra slot, whatever it sends.
- **The kernel's seats.** It passes whatever is from or for an extra place to the process.
- **The planner.** Seven receivers can be divided among three layers in 365 ways. They are put in order of width and cut into three bands, which the five groupings of three receivers then divide.

## Older nodes

| Older | What happens |
|---|---|
| Party | The roster keeps whether each member offered the feature. Such a party and an extra one exclude each other, and the later is turned down once the other has answered a roll, after 3 s. |
| Coordinator | The flag is in every Join, but changes the state only once the log says that all run release 2. So members of both releases stay the same. A Hello mends the flag of a party that joined before then. A Join for an extra place has a record format that an older coordinator refuses, and a snapshot has those places in a field of their own. |
| Coordinator that answers the Hello | It ignores the claim, and grants a main place. The party gives that back, or nobody would be told of a telephone. |
| Relay | It is left off the call's list, and is sent no trailer, for which it would drop the main places' copies too. A `Quiet` lists the extra lanes that are *not* quiet, so that its silence about them means quiet. |

Real processes of `2af154d0` were turned away with the right words in 0.1 s (its own token) and 3.1 s (another's place), and called as before beside a new party.

## Quality

Simulated for 40 s with 2 ms of jitter, seeds 11 to 13. The figures are means over the streams between main places. The first two rows are `scenarios/groups/whole-visit.yaml`, and that with some parties left out.

| Bad seconds, % | Four | Four and a recorder | Eight |
|---|---|---|---|
| No fault | 2.4, 0.9, 0.9 | 0.2, 1.3, 0.4 | 2.2, 1.3, 2.2 |
| The relay dies | 7.9, 6.6, 8.3 | 7.7, 7.7, 7.0 | 8.8, 7.7, 8.3 |
| Its slowest failover, ms | 382 to 404 | 398 to 461 | 402 to 530 |

A patient on 600 kbit/s each way, with a doctor and some extra parties on wide links. The patient's own picture kept 394 to 431 kbit/s throughout.

| Extra voices, watchers | The doctor's picture at the patient, kbit/s: at first | Now | With no headroom | With 1.3 |
|---|---|---|---|---|
| 0, 0 | 400 to 421 | the same | | |
| 0, 1 | 364 to 393 | the same | | |
| 1, 1 | 219 to 250 | 303 to 310 | 313 to 314 | 297 to 313 |
| 2, 2 | 67 to 74 | 167 to 186 | 178 to 184 | 164 to 170 |
| 4, 0 | 31 to 33 | 50 to 59 | 58 to 74 | 52 to 54 |

A downlink kept 2.6 times its use for each sender, so that a picture could grow. An extra place now has 1.15. The same would help a main party whose camera is off, but redraws simulated calls.

## CPU

Eight slots made simulated calls of two and four about 1.5% dearer, by a profile of twelve calls; timings on a busy machine could not tell 0 from 5%. Half a point was one loop over empty slots.
That and another now end early, which the same profile puts at about 1.3%. The whole visit takes 8.8 s of one core to simulate for 40 s, and the ward round of four 3.1.

## Wrong guesses

- An entry that opened the places at every founding redrew most simulated records, since followers then applied the first Joins sooner. It now waits for a party that offers the feature.
- A relay counted every three copies as a packet against a party's 10 Mbit/s, so a sender to seven had a third of that, and lost sound at 4 Mbit/s. Only a test with large frames showed it. A copy for each extra place is now free there, and paid for in the seat's booking.
- A relay's test spoiled a header with the very bit that now means wide. It was not among those run first, and so failed on main for a while.

## Still to do

- Four extra voices leave no floor on 600 kbit/s. Each is 54 kbit/s at 50 packets a second, and none is bundled while the picture is only thin.
- A telephone gets media as soon as any party would. Only a recorder waits until the application has heard of it.
- The webhooks and the list of live calls do not say which kind a party is.
- A call with an extra party leaves the kernel's path, and is charged at the process's price. Seats of 32 lanes in the kernel would mend that.
