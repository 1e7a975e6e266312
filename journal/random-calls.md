# Random calls: the failover promise does not yet hold in all of them

The goal was 10,000 calls with random scenarios and faults, and no promise broken. **It is not met.**

`harborline sweep --chaos N` draws two to four parties, gives about half of all links a trouble of their own (a trace, a
policer, TCP, a tiny queue), and adds handovers, wrong clocks, late feedback and faults of relays, parties and
coordinators. The calls are much harsher than any that we wrote by hand: they average 44% avoidable bad seconds (54% at `846885b`).

| Simulated | Calls | Broke failover | Of those, also stall with no relay fault | Broke anything else |
|---|---|---|---|---|
| `baseline`, seeds from 1 | 200 | 29 (14.5%) | not measured | 0 |
| About `79b0994`, seeds from 1,001 | 5,751 | 535 (9.3%) | 222 | 3 |
| About `83c0bd8`, seeds from 20,001 | 1,475 | 144 (9.8%) | 60 | 0 |
| `113dd09`, seeds from 50,001 | 700 | 56 (8.0%) | 23 | 0 |
| `846885b`, seeds from 4,000,001 | 10,000 | 753 (7.5%) | 327 | 0 |
| `28b0475`, the same seeds | 10,000 | 397 (4.0%) | 237 | 0 |
| `b1f6c43`, the same seeds | 10,000 | **344 (3.4%)** | 223 | 0 |

Order, deadline, real frames and capacity held in all of them.

## Failover

The judge takes a path to have room whenever its rate and delay say so, even if TCP holds a second of queue in it or
the only relay left is too far away. So each slow failover gets a control: the same call with no relay fault, on the
relays that were left. In six of ten, the stream stalls for 750 ms or more there too. The other four are ours to fix.
Most of those that we read were calls of three or four in which the fault met another trouble: a handover to TCP, an uplink
of 400 kbit/s, a policer or a satellite. Often the stream was barely playing before the fault.

We did not make the calls gentler, and `sweep` counts both kinds as broken. The test in `internal/proving/sweep` runs the first 100, and excuses only
what the control excuses. It long failed, and was kept out of CI, beside a narrower one that an independent review did not accept in its place.
It now passes unchanged and runs in CI. **That is partly luck:** 121 of the 10,000 would fail it, so any change may turn up a seed that has to be mended.

[Beacons](beacons.md) has the last attempt, a count of the causes, and a bound on what rate control can do about them.

## What nearly halved it, and what is left

The gain came from [the queues that a failover builds](hidden-queues.md), from [groups](group-needs.md) and from [TLS](tls.md). Of the 397,
122 have two parties, 106 three and 169 four, so a call of four is over five times as likely to break. What we read falls into these kinds:

| | Example | Could any sender keep the promise? |
|---|---|---|
| The only relay left is too far for the deadline. The judge works out dark seconds with the dead relays still counted. | seed 713: 381 ms | No |
| The party is suspended just after the 1.5 s, and the gap that begins then is counted. | seed 849,943: resumed in 0.6 s, counted as 6.07 | No |
| The link falls to a fifth in the same instant, with feedback late: its queue holds 1.5 s before anyone can know. | seed 834,993 | Only by always sending little |
| The sender's own downlink is dark, so it cannot learn that its relay died. | seed 830,435 | Yes, and now it [does](beacons.md) |
| Handshakes and signs of life fill a thin uplink, above all over TLS. | seed 2 | Yes |
| Repair feeds a policer that passes for random loss. | seed 900,190, at `64cce38` | Yes |

The examples were read at commits between `9c1a964` and `28b0475`. So the goal cannot be met with these calls as they are judged, but the last three kinds are plain bugs.

## An earlier attempt, which gained nothing

We traced about 35 failures at `113dd09`, counting each party's bytes by packet type, and found these causes:

- **Signs of life crowd a thin link.** In one call of four, Presence took about 145 kbit/s of a 450 kbit/s uplink. The queue
  puts more paths in doubt, which calls for more Presence.
- **A failover builds a queue while it is blind:** copies on two relays, key frames, changes of layer, and full rate into a
  TCP connection that has only its first window. On a far relay, every frame is then late for a second or two.
- **A slow encoder is asked for a key frame on every frame until one comes,** and makes three or four.
- **Frames that lean on a safe reference go by frame number,** so a thin path that skips frames can miss them all.
- **A group can start with far too small a budget and keep it.** In the first 8 s of `four-uneven`, 4 seeds of 200 leave a fibre
  party with over 80% bad seconds. We suspect a ceiling set from random loss at the start, but did not prove it.

`3c5f3d1` attacks the first four together (see `send/thrift.go` and `route/thin.go` there), and `38c0dbc` removes it again.
We tuned it on the 131 calls, of 1,000 from seed 30,001, whose failover took over 900 ms. Then we ran fresh seeds.

| | Broken, of the 131 | Broken, of 700 fresh | `--faults 200`: avoidable, slowest | `calls`, 3 seeds |
|---|---|---|---|---|
| Before | 76 | 57 | 4.17%, 1,075 ms | 2.30% |
| Rationing Presence and reports in groups | 63 | not run | not run | not run |
| A floor from 500 ms after a move until a report, or after 400 ms of silence | 69 | not run | about 2 points worse | not run |
| A frame at least every 300 ms, whatever the forecast | 67 | not run | not run | not run |
| All of `3c5f3d1` | 42 to 50, in close variants | 55 | 3.12%, 569 ms | 2.49% |
| Only asking once for a key frame (`49c4dab`) | not run | 61 | 4.17%, 1,075 ms | 2.30% |

    harborline sweep --chaos 700 --seed 50001

The count moves by about 8 in 700 with any change, so neither result differs from none. **Our mistake was the tuning set.** These
calls are chaotic: any change rescues some that had failed and breaks others, and a set chosen for being slow shows mostly the
first half of that. `3c5f3d1` did help single faults, and may be worth bringing back for them, but it cost a little on `calls`.

## The other three

- Seeds 3175 and 4939: a party joined while every coordinator was down. They came back without the notes of parties that
  were already seated, so two parties never met and wrote no ledger for each other. A lone joiner now asks the relays who is there.
- Seed 6235: two peers were dead, so the report waited 22 s for their ledgers. The coordinators' leader was paused and the
  uplink lossy, and the 8 s that were left of the run were not enough for an acknowledgement. The seed passes now, but
  nothing was changed for it, so the margin is as thin as it was.
