#!/usr/bin/env python3
"""check.py RECORD [EXAMPLES]: holds one play's record against PROMISES.md, by its ids. Exits 1 if any is broken."""
import bisect, collections, datetime, itertools, json, os, statistics, sys, zlib

S, FOREVER = 1_000_000, 1 << 62
KINDS = ["audio", "video", "chest", "screen", "room", "wound"]  # the last four are tracks, and odd ones are pictures
ROOMY = "severe", "late", "late-failover", "handover"  # faults of a party's link that leave room for a picture
SILENCE = zlib.crc32(b"\xf8\xff\xfe")  # in Opus
folder, examples = sys.argv[1], int(sys.argv[2]) if len(sys.argv) > 2 else 6
counts, spans, broken = collections.Counter(), collections.defaultdict(list), collections.defaultdict(list)


def hold(promise, kept, text):
    counts["checks of " + promise.split(" ")[0]] += 1
    if not kept:
        broken[promise].append(text() if callable(text) else text)


def lines(path):
    for line in open(path):
        if line.endswith("\n"):
            t, what, *rest = line.split()
            yield int(t), what, rest


class Stay:
    def __init__(self, name, kind, slow):
        self.name, self.kind, self.slow = name, kind, slow
        self.call, self.who, run = name.split(".")
        self.run, self.expect = int(run), []
        self.caps, self.plays, self.lost = [{} for _ in KINDS], [], []
        self.events = collections.defaultdict(list)
        self.report = self.joined = self.accepted = None
        self.stopped = self.hung_up = self.last = FOREVER

    def read(self):
        path = f"{folder}/parties/{self.name}"
        for t, what, f in lines(path) if os.path.exists(path) else []:
            if what == "cap":
                self.caps[int(f[0])][int(f[1])] = t, {int(f[i]): (int(f[i + 1]), int(f[i + 2])) for i in range(2, len(f), 3)}
            elif what == "play":
                self.plays.append(Play(t, f[0], *map(int, f[1:9]), f[9], *map(int, f[10:])))
            elif what == "lost":
                self.lost.append((t, f[0], int(f[1]), int(f[2]), int(f[3])))
            else:
                self.events[what].append((t, *f))
            self.last = t if self.last == FOREVER else max(self.last, t)
        first = lambda what, otherwise=None: self.events[what][0][0] if self.events[what] else otherwise
        self.joined, self.accepted = first("join", FOREVER), first("accepted")
        self.hung_up = first("hangup", FOREVER)
        self.stopped = min(first("stopping", self.last), first("ended", FOREVER))
        self.put_out = bool(self.events["ended"])
        for _, kind, n, _ in self.events["unwritten"]:
            del self.caps[int(kind)][int(n)]
        if self.events["report"] and self.accepted:
            self.reported, body, self.error, self.in_outbox = self.events["report"][0]
            self.report = json.loads(body)
            self.report["ledgers"] = self.report["ledgers"] or []
        for t, began in self.events["stall"]:
            if not harmed(self.name, int(began), t, "pause"):
                stalls.append((int(began), t))
        for t, ms in self.events["nap"]:
            faults.append([self.name, "nap", t, t, t + int(ms) * 1000 + 50_000])


Play = collections.namedtuple("Play", "t who run stay kind n layer ref sum hidden path back age size asked", defaults=[0])
stays, faults, stalls, relays, short, rig = {}, [], [], {}, [], collections.defaultdict(list)
for t, what, f in lines(folder + "/rig.log"):
    rig[what].append((t, *f))
    if what == "dial":
        stays[f[0]] = Stay(f[0], f[1], int(f[3]) > 0)
    elif what == "expect":
        stays[f[0]].expect += f[1].split(",")
    elif what == "fault":
        faults.append([f[0], f[1], int(f[2]), t, FOREVER])  # node, kind, began, in force, mended
        counts[f"faults: {f[1]} {'party' if '.' in f[0] else {'c': 'coordinator', 'p': 'party'}.get(f[0][:-1], 'relay')}"] += 1
    elif what == "mended":
        next(x for x in faults if x[:2] == f[:2] and x[4] == FOREVER)[4] = t
    elif what == "stall":
        stalls.append((int(f[0]), t))
    elif what == "relay":
        relays[f[0]] = int(f[1])
    elif what == "short":
        short = short + [[t, FOREVER]] if f[0] == "1" else short[:-1] + [[short[-1][0], t]]
zero = rig["began"][0][0]
at = lambda t: f"{(t - zero) / S:.2f}s"


def harmed(node, a, b, *kinds):
    return any(x[0] == node and x[2] <= b and x[4] >= a and (not kinds or x[1] in kinds) for x in faults)


def stalled(a, b):
    longest = max([y - x for x, y in stalls if x < b and y > a], default=0)
    return f" (the machine stalled for {longest // 1000} ms)" if longest else ""


def all_down(nodes):
    """The spans in which every one of the nodes was down."""
    down = [x for x in faults if x[0] in nodes and x[1] not in ("term", "island", "full", "away") and "partly" not in x[1]]
    found = []
    for x in down:
        now = [y for y in down if y[2] <= x[2] < y[4]]
        if {y[0] for y in now} == set(nodes):
            found.append((x[2], min(y[4] for y in now)))
    return found


def most_down(nodes):
    """The spans in which no majority of the coordinators could talk. One that ends with most disks lost has the 10 s more that C17 gives it."""
    down = [x for x in faults if x[0] in nodes and x[1] not in ("full", "away") and "partly" not in x[1]]
    lost = [x for x in faults if x[0] in nodes and x[1] in ("wipe", "old", "away")]
    found = []
    for x in down:
        members = nodes[:int(([len(nodes)] + [n for t, n in rig["size"] if t <= x[3]])[-1])]
        most = lambda those: 2 * len({y[0] for y in those if y[0] in members}) > len(members)
        now = [y for y in down if y[2] <= x[2] < y[4]]
        if most(now):
            end = min(y[4] for y in now if not most([z for z in now if z[4] > y[4]]))
            emptied = most([y for y in lost if y[2] <= end and y[4] >= x[2]]) or any(x[2] < t <= end for t, in rig["reopened"])
            found.append((x[2], end + 10 * S * emptied))
    return found


def misdated(node, a, b):
    return any(n == node and int(began) <= b and min([t for t, m in rig["redated"] if m == n and t > int(began)] + [FOREVER]) >= a for _, n, began, _ in rig["misdated"])


coordinators = [name for _, name in rig["coordinator"]] or ["c0", "c1", "c2"]
no_relay, no_majority = all_down(relays) + [tuple(x) for x in short], most_down(coordinators)
for s in stays.values():
    s.read()
    faults += [[s.name, *x[1:]] for x in faults if x[0] == s.who and s.joined <= x[3] and x[2] <= s.last + S]  # one process plays all of a rota's stays
time_error = 2 * max([int(error) for _, error in rig["clock"]], default=0)  # between separate machines
unhurried = bool(rig["unhurried"])  # no hang-up was hurried or cut off
recorders = {tuple(name.split(".")) for _, name in rig["recorder"]}
by_run = {s.run: s for s in stays.values()}
calls = collections.defaultdict(list)
for s in stays.values():
    calls[s.call].append(s)
counts["calls"], counts["stays"] = len(calls), len(stays)
clerk = collections.defaultdict(list)
for t, what, f in lines(folder + "/clerk.log"):
    clerk[what].append((t, *f))
for restored, in rig["restored"]:  # a restore rightly forgets what was not yet acknowledged when its backup began
    backed_up = {id for t, id, _, _, status, *_ in clerk["put"] if status == "204" and t < int(rig["backup"][0][1])}
    for verb in "put", "get":
        clerk[verb] = [f for f in clerk[verb] if f[0] > restored or f[1] in backed_up]
    clerk["page"] = [f for f in clerk["page"] if f[0] > restored]
    kept = {f[2] for f in clerk["listed"]}
    clerk["webhook"] = [f for f in clerk["webhook"] if f[0] > restored or f[1] != "report.stored" or f[6] in kept]
removed = {(call, who): t for t, call, who, _, _, status in reversed(clerk["remove"]) if status in ("202", "204")}
asked = {(call, who): int(began) for _, call, who, _, began, _ in reversed(clerk["remove"])}  # it may be in force long before it is answered
partly = {(call, who) for _, call, who, _, _, status in clerk["remove"] if status == "202"}

hold("G1 no crash or hang", rig["concluded"] and not rig["hung"], "a party never ended, or the play did not")
for _, name, why in rig["crash"]:
    hold("G1 no crash or hang", False, f"{name}: {why}")
for _, why in rig["unsent"]:
    thiefs = any("stolen" in s.expect and why.startswith(f"report_{s.call}/{s.who}~") for s in stays.values()) and "token_forged" in why
    hold("G3 no report is left in an outbox", thiefs, why)
for t, name in rig["neverready"]:
    hold("S5 back by itself", False, f"{name} was not ready within a minute, at {at(t)}")


def check_frames(to):
    """Order, once, deadline and real. It leaves what was played, and by which stay of which sender."""
    last, handed, newest, heard = {}, set(), {}, {}
    to.played, to.senders = collections.defaultdict(list), {}
    begins, ends = {p.run: p.t for p in reversed(to.plays)}, {p.run: p.t for p in to.plays}
    gave_way = lambda old, new: max(by_run[old].stopped, ends[old]) < begins[new]  # it had ended, and was never heard beside the other
    for p in to.plays:
        sender = by_run.get(p.run)
        name = lambda: f"{to.name} < {p.who}.{p.run} {KINDS[p.kind]} {p.n} at {at(p.t)}"
        captured, layers = sender.caps[p.kind].get(p.n, (0, {})) if sender else (0, {})
        real = layers.get(p.layer) == (p.ref, p.sum) and (sender.call, sender.who) == (to.call, p.who)
        hold("C1 real", real, name)
        if not real:
            continue
        hold("C1 reference first", p.ref < 0 or (p.run, p.kind, p.layer, p.ref) in handed, name)
        hold("B1 stays in order", p.stay >= newest.get(p.who, 0) and to.senders.setdefault((p.who, p.stay), sender) is sender, name)
        newest[p.who], heard[p.who] = p.stay, p
        together = [q.run for q in heard.values() if p.t - q.t < 50_000]
        hold("C10 no fifth party is heard", len(together) < 4 or len(together) == 4 and any(gave_way(old, new) for old in together for new in together), name)
        if p.kind % 2:
            hold("B1 a layer in order", p.n > last.get((p.run, p.kind, p.layer), -1), name)
            handed.add((p.run, p.kind, p.layer, p.n))
            last[p.run, p.kind, p.layer] = p.n
        if p.hidden:
            continue
        hold("B1 B6 in order, once", p.n > last.get((p.run, p.kind), -1), name)
        last[p.run, p.kind] = p.n
        hold("B2 deadline", max(p.t, p.asked) - captured <= 400_000, lambda: f"{name()}: {(max(p.t, p.asked) - captured) / 1000} ms")
        hold("C3 Age is the most", p.t - captured <= p.age + 100 + time_error, lambda: f"{name()}: {(p.t - captured) / 1000} ms old, and Age says {p.age / 1000}")
        counts["frames over 400 ms old when Read had returned"] += p.back - captured > 400_000
        counts["frames played"] += 1
        to.played[sender, p.kind].append(p)
        for party in to, sender:
            for t, in rig["distrusted"] if "stolen" in party.expect else []:  # a second for the file to be read, and two as for a removal
                hold("X3 a key that is replaced keeps nobody in a call", p.t < t + 3 * S, name)
            if (to.call, party.who) in removed and "removed" in party.expect:
                hold("C11 removal" + " (the removal had not reached every coordinator)" * ((to.call, party.who) in partly), p.t < removed[to.call, party.who] + 2 * S, name)


def check_flow(sender, to):
    kind = int(bool(sender.caps[1]))
    begin, end = max(sender.joined, to.joined), min(sender.stopped, to.stopped)
    for s in sender, to:
        later = [o.joined for o in calls[s.call] if o.who == s.who and o.run > s.run and "stolen" not in o.expect]
        later += [t for t, in rig["distrusted"] if "stolen" in s.expect]
        end = min([end, *later, *([min(removed[s.call, s.who] - 2 * S, asked[s.call, s.who])] if "removed" in s.expect and (s.call, s.who) in removed else [])])
    if not sender.caps[kind] or end <= begin or to.slow:
        return
    pair = "tcp" if "tcp" in sender.kind + to.kind else "udp"
    pair += "".join(", " + word for word in ("lossy", "wide") if word in sender.kind + to.kind)
    name = f"{sender.name} ({sender.kind}) > {to.name} ({to.kind})"
    plays = [p for p in to.played[sender, kind] if p.t <= end]
    times = [p.t for p in plays]
    away = [(x[2], x[4]) for x in faults if x[0] in (sender.name, to.name) and x[1] not in ROOMY]
    severe = [x for x in faults if x[0] in (sender.name, to.name) and x[1] == "severe"]
    for a, b in zip([begin] + times, times + [end]):
        if b - a > 200_000 and a != begin and not any(x < b and y > a for x, y in away + no_relay):
            counts[f"ms frozen ({pair})"] += (b - a) // 1000
        if b - a <= 1.5 * S and a != begin:
            continue
        since = lambda outages: max([a] + [y for x, y in outages if x < b and y > a])
        text = lambda t: f"{name}: nothing for {(b - a) / S:.2f} s from {at(a)}, {(b - t) / S:.2f} s of it with a path{stalled(a, b)}"
        if a == begin:
            t = since(away + no_relay + no_majority)
            silent = any(o not in (sender, to) and harmed(o.name, begin, begin, "pause") for o in calls[to.call])
            knocked = any("full" in s.expect and not s.accepted for s in (sender, to))
            how = " (a sleeping party held the name or a slot)" if silent else " (one was still waiting to be refused)" * knocked
            hold("C17 set-up within 5 s" + how, b - t <= 5 * S, lambda: text(t))
            spans["set-up"].append(b - t)
        elif since(away) > a:
            t = since(away + no_relay)
            hold("C7 resumes within 5 s", b - t <= 5 * S, lambda: text(t))
            spans["resuming after a party was away"].append(max(b - t, 0))
        elif since(no_relay) > a:
            t = since(no_relay)
            hold("B5 resumes within 1.5 s of a relay's return", b - t <= 1.5 * S, lambda: text(t))
            spans["resuming after no relay or seat was left"].append(max(b - t, 0))
        elif not any(x[2] < b and x[4] > a for x in severe):
            hold("B5 no gap over 1.5 s", False, text(a))
    for node, fault, began, t, mended in faults:
        i = bisect.bisect(times, began)
        recent = plays[bisect.bisect(times, began - S // 2):i]
        if node not in relays or not any(p.path == "relay:" + node for p in recent):
            continue
        if unhurried:  # where no relay is left, the time runs from the first one's return
            t = max([t] + [y for x, y in no_relay if x < t + 1.5 * S and y > began])
        if any(x < t + 2.5 * S and y > began for x, y in away + no_relay * (not unhurried)) or t + 2.5 * S > end:
            continue
        if fault == "term":
            gap = max(b - a for a, b in zip(times[i - 1:], times[i:] + [end]) if a < mended + S)
            hold("C18 a drain causes no freeze", gap <= 200_000 or "lossy" in pair, f"{name}: {gap // 1000} ms in the drain of {node} at {at(t)}{stalled(t, mended)}")
            continue
        steady = before = 0
        for p in plays[i:]:
            if sender.caps[kind][p.n][0] > began:
                steady, before = p.t if p.t - before > 200_000 else steady, p.t
                if before - steady >= S:
                    break
        fresh = next((p.t for p in plays[i:] if sender.caps[kind][p.n][0] > t), end)
        why = f"{fault} of {node} at {at(t)}{stalled(t, t + 2.5 * S)}"
        hold("B5 a fresh frame within 1.5 s", fresh - t <= 1.5 * S, f"{name}: {(fresh - t) / S:.2f} s after the {why}")
        hold("C6 steady within 1.5 s", steady and steady - t <= 1.5 * S, f"{name}: {(steady - t) / S:.2f} s after the {why}")
        spans[f"failover ({pair})"].append((steady or end) - t)
    for a, region, seconds in rig["region"]:
        b = a + int(seconds) * S
        if not any(p.path.startswith("relay:" + region) for s in calls[to.call] for p in s.plays if a - S < p.t < a + S // 2):
            gap = max([y - x for x, y in zip([begin] + times, times + [end]) if x < b and y > a], default=0)
            spans["longest gap of a stream whose region was spared"].append(gap)
            refusals = [relay for t, relay, _ in sender.events["refused"] if a < t < b]
            hold("B15 a region's loss spares the other calls", gap <= S and not refusals, f"{name}: {gap // 1000} ms, and refused by {refusals}, as {region} went at {at(a)}{stalled(a, b)}")
    for _, fault, a, _, b in [x for x in faults if x[0] in (sender.name, to.name) and x[1] in ("late", "handover")]:
        gap = max([y - x for x, y in zip([begin] + times, times + [end]) if x < b + S and y > a], default=0)
        spans[f"longest gap in a spell ({fault})"].append(gap)
        hold("B17 late feedback and a handover cause no stall", gap <= S, f"{name}: {gap // 1000} ms in the spell ({fault}) at {at(a)}{stalled(a, b)}")
    for _, _, a, _, b in severe:
        inside = [p for p in plays if a <= p.t <= b]
        ts = [times[bisect.bisect(times, a) - 1]] + [p.t for p in inside] + [b]
        gap = max(y - x for x, y in zip(ts, ts[1:]))
        kbps = min(sum(p.size for p in inside if t <= p.t < t + 5 * S) * 8 // 5000 for t in range(a, b - 5 * S, S))
        heard = {p.n for p in to.played[sender, 0]}
        sound = [n in heard for n, (t, _) in sender.caps[0].items() if a <= t <= b]
        text = f"{name} at {at(a)}: gap {gap // 1000} ms, {kbps} kbit/s, {100 * sum(sound) / len(sound):.1f}% of audio{stalled(a, b)}"
        spans[f"longest gap under severe loss ({pair})"].append(gap)
        hold(f"B14 no stall under severe loss ({pair})", gap <= S, text)
        hold(f"B14 135 kbit/s and 95% of audio ({pair})", kbps >= 135 and sum(sound) >= .95 * len(sound), text)


def kind_of(ledger):
    return KINDS.index(ledger.get("track") or ledger["kind"])


def ledgers(s):
    return s.report["ledgers"] if s.report else [json.loads(body) for _, body in s.events["settled"]]


def check_counts(sender, to):
    """Verdicts and ledgers of one stream. A meeting is one number at both ends."""
    numbers = {stay for (who, stay), s in to.senders.items() if s is sender}
    only = [s for s in calls[to.call] if s.who == sender.who] == [sender]
    begin, end = max(sender.accepted or FOREVER, to.accepted or FOREVER), min(sender.stopped, to.stopped)
    for kind in range(len(KINDS)):
        name = f"{sender.name} > {to.name} {KINDS[kind]}"
        asked = 0 if kind < 2 else min([a for a, _ in wanted(sender, to, kind)], default=FOREVER)  # until then, the application is not told of losses
        untold = {n for n, (t, _) in sender.caps[kind].items() if t < asked}
        played = [p.n for p in to.played[sender, kind]]
        lost = [n for _, who, stay, k, n in to.lost if who == sender.who and k == kind and (only or stay in numbers)]
        verdicts = collections.Counter(played + lost)
        hold("B3 never two verdicts", all(v == 1 for v in verdicts.values()), lambda: f"{name}: {[n for n, v in verdicts.items() if v > 1][:9]}")
        hold("B3 no verdict on what was not captured", max(verdicts, default=-1) < len(sender.caps[kind]), name)
        if not (sender.report and to.report and (numbers or only) and sender.caps[kind]) or end - begin < S or sender.put_out or to.put_out:
            counts["streams with an end that died, was put out or hardly met"] += bool(played)
            continue
        mine = lambda s: {l.get("meeting"): l for l in ledgers(s) if (l["from"], l["to"], kind_of(l)) == (sender.who, to.who, kind)}
        sent, got = mine(sender), mine(to)
        both = [m for m in got if m in sent]
        leaving = min(sender.hung_up, to.hung_up)
        hurried = any(int(s.events["hangup"][0][1]) < 25_000 for s in (sender, to))
        troubled = hurried or any(harmed(s.name, leaving, leaving + 20 * S, "pause", "link") for s in (sender, to))
        how = " (one end hurried, was paused or had no link)" * troubled
        rejoined = len({s.who for s in calls[to.call]}) < len(calls[to.call])
        owed = [n for n, (t, _) in sender.caps[kind].items() if (to.joined if not rejoined else begin + 5 * S) <= t <= to.stopped and n not in verdicts and n not in untold]
        unmet = rejoined and owed and owed[-1] < min(verdicts, default=0)
        hold("B3 every frame has a verdict" + (" (before they met, in a call that a name rejoined)" if unmet else how), not owed, lambda: f"{name}: none on {len(owed)} frames, {owed[0]} to {owed[-1]}")
        agreed = both and all(sent[m] == got[m] and got[m]["confirmed"] for m in both)
        hold("B4 both lived, and reconcile" + how, agreed, f"{name}: {[sent[m] for m in both] or sent} and {[got[m] for m in both] or got}")
        for l in [x[m] for m in both for x in (sent, got) if x[m]["confirmed"] and len(both) == 1]:
            counted = range(l.get("first", 0), l.get("first", 0) + l["captured"])
            silent = [n for n in counted if n in untold and n not in verdicts]
            right = (l["played"], l["lost"]) == (len(played), len(lost + silent)) and sorted([*verdicts, *silent]) == list(counted)
            hold("C4 a confirmed ledger is right", right, f"{name}: {l}, but {len(played)} played and {len(lost)} lost")


def check_score(sender, to):
    """A report's seconds against the record's, on whichever grid suits it best. One in which a source may have been off need not count."""
    name = f"{sender.name} > {to.name}"
    begin, end = max(sender.joined, to.joined) + 2 * S, min(sender.stopped, to.stopped)
    alone = all(sum(o.who == s.who for o in calls[to.call]) == 1 and s.accepted and not s.put_out for s in (sender, to))
    if not (alone and to.report and sender.caps[1]) or to.slow or end - begin < 3 * S or harmed(to.name, 0, FOREVER, "pause", "nap"):
        return
    said = collections.Counter()
    for stream in to.report.get("streams") or []:
        said.update({k: v for k, v in stream.items() if k != "from"} if stream["from"] == sender.who and "track" not in stream else {})
    times = [begin - 2 * S] + [p.t for p in to.played[sender, 1]] + [FOREVER]
    heard = {p.n for p in to.played[sender, 0]}
    missed = sorted(t for n, (t, _) in sender.caps[0].items() if n not in heard)
    changes = sender.events["setstate"] + [(FOREVER, "0")]
    muted = [(a, b) for (a, on), (b, _) in zip(changes, changes[1:]) if on == "1"]
    stopped = [(x[2], x[4]) for x in faults if x[0] == sender.name and x[1] == "pause"]

    def frozen(t):
        i, j = bisect.bisect(times, t), bisect.bisect(times, t + S)
        return j - i < 15 or any(min(y, end) - x > 200_000 for x, y in zip(times[i - 1:j], times[i:j + 1]))

    unheard = lambda t: bisect.bisect(missed, t + S) - bisect.bisect(missed, t) > 5 or any(x < t + S and t < y for x, y in stopped)
    for field, bad, off in ("frozen_seconds", frozen, stopped), ("broken_audio_seconds", unheard, stopped + muted):
        grids = [[t for t in range(begin + shift, end - S, S) if bad(t)] for shift in range(-S // 2, S // 2, S // 20)]
        least = min(sum(not any(x < t + S and t < y for x, y in off) for t in grid) for grid in grids)
        most = max(map(len, grids))
        text = f"{name}: {field} is {said[field]}, and the record has {least} to {most} of {(end - begin) // S}: {dict(said)}"
        ousted = any(f[1:4] == ("party.left", sender.call, sender.who) and f[6] == "timeout" and int(f[7]) < end for f in clerk["history"])
        how = " (one had no place until the call was over)" * (max(sender.accepted, to.accepted) > end or ousted and not to.played[sender, 0])
        hold("N1 a report leaves out no bad second" + how, said[field] >= least - 1, text)
        hold("N1 a report adds no bad second", said[field] - said["unsure_seconds"] <= most + 1, text)


def spells(changes, end):
    """The spans in which something was on, from the times at which it was said to be on or off."""
    found = []
    for t, on in [*changes, (end, False)]:
        if on != bool(len(found) % 2):
            found.append(min(t, end))
    return [(a, b) for a, b in zip(found[::2], found[1::2]) if a < b]


def about(sender, to, what, kind):
    """A receiver's lines on one track of one stay. A later stay of that name is known from when it is first told of."""
    met = lambda s: min([t for t, who, left in to.events["peer"] if who == s.who and left == "0" and t > s.joined], default=FOREVER)
    begin, end = met(sender), min([met(o) for o in calls[to.call] if o.who == sender.who and o.run > sender.run], default=FOREVER)
    return [(t, on == "1") for t, who, k, on in to.events[what] if (who, int(k)) == (sender.who, kind) and begin <= t < end]


def wanted(sender, to, kind):
    return spells(about(sender, to, "want", kind), FOREVER)


def check_track(sender, to, kind):
    name, end = f"{sender.name} > {to.name} {KINDS[kind]}", min(sender.stopped, to.stopped)
    published = spells([(t, on == "1") for t, k, on in sender.events["publish"] if int(k) == kind], end)
    wants, told = wanted(sender, to, kind), about(sender, to, "track", kind)
    owed = [(max(a, x), min(b, y)) for a, b in published for x, y in wants if max(a, x) < min(b, y)]
    away = [(x[2], x[4] + 5 * S) for x in faults if x[0] in (sender.name, to.name)] + no_relay + [(0, max(sender.joined, to.joined) + 5 * S)]
    clear = lambda a, b: not any(x < b and y > a for x, y in away)
    times = [p.t for p in to.played[sender, kind]]
    hold("N5 a track's change is told once", [on for _, on in told] == [i % 2 == 0 for i in range(len(told))], name)
    edges = [t for span in published for t in span]
    for i, (a, b) in enumerate(zip(edges, edges[1:])):
        in_touch = any(b - 3 * S < p.t < b - 2 * S for p in to.played[sender, 0])  # or check_flow says so
        if b - a > 3 * S and clear(b - 3 * S, b) and in_touch:
            hold("N5 a track's change arrives", sum(t < b for t, _ in told) % 2 != i % 2, f"{name} at {at(a)}")
    for p in to.played[sender, kind]:
        t = sender.caps[kind][p.n][0]
        hold("N5 only what is wanted plays", any(a < p.t and t < b + S // 10 for a, b in wants), lambda: f"{name} {p.n} at {at(p.t)}")
    for begin, until in owed:
        inside = [t for t in times if begin < t < until]
        for a, b in zip([begin] + inside, inside + [until]):
            a = max([a] + [y for x, y in away if x < b])
            how = " (a second moving picture, which pauses for lack of room)" * (KINDS[kind] == "wound")
            hold("N5 B5 a wanted track has no gap over 1.5 s" + how, b - a <= 1.5 * S, lambda: f"{name}: {(b - a) / S:.2f} s from {at(a)}{stalled(a, b)}")
    if to.report and sender.report and sum(o.who == sender.who for o in calls[to.call]) == 1 and not harmed(to.name, 0, FOREVER, "pause"):
        check_track_score(sender, to, kind, owed)


def check_track_score(sender, to, kind, owed):
    """As check_score. The first 3 s of each span need not count, nor those in which the sender slept."""
    said = collections.Counter(next((s for s in to.report.get("streams") or [] if (s["from"], s.get("track")) == (sender.who, KINDS[kind])), {}))
    times = [0] + [p.t for p in to.played[sender, kind]] + [FOREVER]
    heard = {p.n for p in to.played[sender, kind]}
    missed = sorted(t for n, (t, _) in sender.caps[kind].items() if n not in heard)

    def bad(t):
        if kind % 2 == 0:
            return bisect.bisect(missed, t + S) - bisect.bisect(missed, t) > 5 or harmed(sender.name, t, t + S, "pause")
        i, j = bisect.bisect(times, t), bisect.bisect(times, t + S)
        gaps = list(zip(times[i - 1:j], times[i:j + 1]))
        if KINDS[kind] == "screen":
            return any(min(y, t + S) - x > 2 * S for x, y in gaps)
        return j - i < 15 or any(y - x > 200_000 for x, y in gaps)

    hold("N5 N1 a track has no camera to be off", not said["camera_off_seconds"], f"{sender.name} > {to.name}: {dict(said)}")
    grids = [range(to.joined + shift, to.stopped, S) for shift in range(0, S, S // 20)]
    sure = [[t for t in grid if any(a + 3 * S < t < b - 1.5 * S for a, b in owed) and not harmed(sender.name, t - 2 * S, t + S, "pause")] for grid in grids]
    maybe = [[t for t in grid if any(a < t < b - S // 2 for a, b in owed)] for grid in grids]
    for field, counted in ("seconds", len), ("bad_seconds", lambda grid: sum(map(bad, grid))):
        least, most = min(map(counted, sure)), max(map(counted, maybe))
        text = f"{sender.name} > {to.name} {KINDS[kind]}: {field} is {said[field]}, and the record has {least} to {most}: {dict(said)}"
        hold("N5 N1 a track's score leaves out no second", said[field] >= least - 1, text)
        hold("N5 N1 a track's score adds no second", said[field] - said["unsure_seconds"] <= most + 1, text)
        counts[f"{field} of tracks"] += said[field]


def check_messages(sender, to):
    got = [(int(n), total) for _, _, run, n, total in to.events["message"] if int(run) == sender.run]
    done = {int(n): t for t, n in sender.events["sent"]}
    sent = {int(n): (total, roster.split(",")) for _, n, total, roster in sender.events["sending"]}
    name, numbers = f"{sender.name} > {to.name}", [n for n, _ in got]
    counts["messages"] += len(got)
    hold("C9 messages once, in order, unaltered", numbers == sorted(set(numbers)) and all(n in sent and sent[n][0] == total for n, total in got), name)
    hold("C9 no message is skipped", not numbers or len(numbers) == numbers[-1] - numbers[0] + 1, lambda: f"{name}: {sorted(set(range(numbers[0], numbers[-1])) - set(numbers))[:9]}")
    end = min([sender.stopped, to.stopped] + [o.joined for o in calls[to.call] for s in (sender, to) if o.who == s.who and o.run > s.run])
    met = next((t for t, who, left in to.events["peer"] if who == sender.who and left == "0" and t > sender.joined), FOREVER)
    calm = not any(x < end and y > end - 8 * S for x, y in no_relay) and not any(harmed(s.name, end - 8 * S, end) for s in (sender, to))
    listed = to.joined  # until the sender has met this stay, the name in its roster may be an earlier one's
    if any(o.who == to.who and o.run < to.run for o in calls[to.call]):
        told = [t for t, who, left in sender.events["peer"] if who == to.who and left == "0" and t > to.joined]
        listed = min(told + [p.t for p in sender.plays if p.run == to.run], default=FOREVER)
    owed = [n for n, t in done.items() if max(met + 2 * S, listed) < t < end - 5 * S and to.who in sent[n][1] and n not in numbers]
    hold("C9 messages arrive", not owed or not calm, f"{name}: {owed[:9]}")
    if len([s for s in calls[to.call] if s.who == sender.who]) == 1:
        states = [(t, muted) for t, who, muted in to.events["state"] if who == sender.who]
        for (a, was), (b, muted) in zip(states, states[1:]):
            hold("C15 a state is told once", was != muted or any(a <= t <= b for t, *_ in to.events["peer"]), f"{name} at {at(b)}")
        begin, known = min(sender.joined, to.joined), sorted(states + [(t, "0") for t, who, _ in to.events["peer"] if who == sender.who])
        changes = sender.events["setstate"]
        for (t, muted), (following, _) in zip(changes, changes[1:] + [(FOREVER, None)]):  # about 4 s apart
            clear = not any(x < t + 4 * S and y + 5 * S > t for x, y in no_relay) and not any(harmed(s.name, t - 5 * S, t + 4 * S) for s in (sender, to))
            if clear and met + 2 * S < t < end - 4 * S:
                hold("C15 a state arrives", [m for when, m in known if when < min(t + 3.9 * S, following)][-1] == muted, f"{name} at {at(t)}")
        for t, who, left in to.events["peer"]:
            if who == sender.who and left == "1" and t < end and not any(harmed(s.name, begin, t) for s in (sender, to)):
                hold("C15 a party that stays is not said to have left", False, f"{name} at {at(t)}")


def check_files(s):
    """The files that a stay was offered, and those that it offered. A file's name begins with its sender's run."""
    named = lambda stay, what, name: [f for f in stay.events[what] if f[1] == name]

    def check_end(ends, began, fate, others, text):
        gone = min([s.stopped] + [o.stopped for o in others])
        hold("N5 each end is told how a file ended", ends or not s.report, text)
        for t, _, how, *_ in ends:
            counts["ends of files: " + how] += 1
            true = {"whole": True, "refused": fate == "refuse", "cancelled": fate in ("drop", "withdraw"), "withdrawn": fate == "withdraw" or gone < t, "left": gone < t}
            hold("N5 a file fails only for a true reason", true.get(how, s.stopped < t and "checksum" not in how), f"{text}: {how} at {at(t)}")
            since = max([began] + [x[4] for x in faults if x[0] in [o.name for o in others + [s]] and x[2] < t])
            hold("N5 a file does not stall", min(t, gone) - since < 60 * S, f"{text}: open until {at(t)}")  # the audit's own limit, for a megabyte
            spans["a file"].append(t - began)

    for t, name, who, size in s.events["take"]:
        sender, text = by_run.get(int(name.split("-")[0]), s), f"{s.name} < file {name} at {at(t)}"
        _, _, to, length, total, fate = (named(sender, "offer", name) or [[None] * 6])[0]
        hold("N5 a file is offered once, as it was sent", (sender.call, sender.who, to, length) == (s.call, who, s.who, size) and len(named(s, "take", name)) == 1, text)
        for _, _, how, *read in named(s, "taken", name):
            hold("N5 a file is whole, or short and failed", read == [length, total] if how == "whole" else int(read[0]) < max(int(size), 1), f"{text}: {how}, {read}")
            counts["bytes of whole files"] += int(read[0]) * (how == "whole")
        check_end(named(s, "taken", name), t, fate, [sender], text)
    for t, name, who, _, _, fate in s.events["offer"]:
        those, text = [o for o in calls[s.call] if o.who == who], f"{s.name} > {who} file {name} at {at(t)}"
        takers = [o for o in those if named(o, "take", name)]
        hold("N5 a file is offered once, as it was sent", len(takers) <= 1, text)
        for end, _, how in named(s, "offered", name):
            read = [f[2] for o in takers for f in named(o, "taken", name)]
            killed = not read and any(harmed(o.name, t, end + S, "kill") for o in takers)  # between reading and noting it
            hold("N5 a file that is said to be sent was read", how != "whole" or read == ["whole"] or killed, text)
        if (s.call, who) not in recorders:
            check_end(named(s, "offered", name), t, fate, takers or those, text)


def check_recording(began, name):
    """What FFmpeg finds in a recorder's file, against what was captured. A frame is known by its checksum."""
    (call, recorder), kept = name.split("."), collections.defaultdict(list)
    captured = {(s.who, track, total): (s, kind, n, t) for s in calls[call] for kind, track in enumerate(["microphone", "camera"])
                for n, (t, layers) in s.caps[kind].items() for _, total in layers.values()}
    for place, _, (who, track, total) in lines(f"{folder}/recordings/{name}"):
        s, kind, n, t = captured.get((who, track, int(total)), [None] * 4)
        hold("N6 a recording has only what its party captured", s or (track, int(total)) == ("microphone", SILENCE), f"{name}: {who}'s {track} at {place / S} s")
        kept[s, kind].append((n, t, place))
    ended = min([x[2] - S * (x[1] == "kill") for x in faults if x[0] == name and x[1] != "pause"], default=FOREVER)
    for s in calls[call]:
        changes = [(t, True) for t, who in s.events["recorder"] if who == recorder] + [(t, False) for t, *f in s.events["peer"] if f == [recorder, "1"]]
        told, lags = spells(sorted(changes), FOREVER), collections.defaultdict(lambda: ([], []))
        away = [(x[2], x[4] + 5 * S) for x in faults if x[0] in (name, s.name)] + no_relay
        for kind in 0, 1:
            frames, text = kept[s, kind], f"{s.name} > {name} {KINDS[kind]}"
            counts["frames recorded"] += len(frames)
            hold("N6 a recording is in order, once", all(a[0] < b[0] and a[2] < b[2] for a, b in zip(frames, frames[1:])), text)
            for n, t, place in frames:
                hold("N6 a party is told before it is recorded", any(a <= t + 400_000 and t <= b for a, b in told), lambda: f"{text} {n} at {at(t)}")
                counts["frames recorded that were captured just before their party was told"] += not any(a <= t <= b for a, b in told)
                lags[t // (2 * S)][kind].append(place - t)
            played = sum(l["played"] for l in ledgers(s) if (l["to"], kind_of(l), l["confirmed"]) == (recorder, kind, True))
            counts["frames that ledgers say a recorder played"] += played
            parting = sum(ended - 400_000 < t < ended + S for t, _ in s.caps[kind].values())  # it hangs up only once its file is closed
            how = " (the picture had several layers, and a change waits for a key frame)" * (len({layer for _, layers in s.caps[kind].values() for layer in layers}) > 1)
            hold("N6 a recording has all that its ledger says was played" + how, len(frames) + parting >= played, f"{text}: {len(frames)} of {played}")
            begin, end = max(began, s.joined) + 5 * S, min(ended, s.stopped)
            times = [t for _, t, _ in frames if begin < t < end]
            for a, b in zip([begin] + times, times + [end]):
                a = max([a] + [y for x, y in away if x < b])
                hold("N6 B5 a recording has no gap over 1.5 s", b - a <= 1.5 * S, lambda: f"{text}: {(b - a) / S:.2f} s from {at(a)}{stalled(a, b)}")
        for i, (sound, picture) in lags.items():
            if min(len(sound), len(picture)) >= 10:
                late = statistics.median(sound) - statistics.median(picture)
                hold("N6 sound and picture are in step", -45_000 <= late <= 125_000, f"{s.name} > {name}: sound is {late // 1000} ms late at {at(i * 2 * S)}")


def pairs(call, ledger):
    """Each stay of a ledger's sender with each of its receiver, and the kind."""
    return [(a, b, kind_of(ledger)) for a in calls[call] for b in calls[call] if (a.who, b.who) == (ledger["from"], ledger["to"])]


def truly_played(call, ledger):
    return [len(b.played.get((a, kind), [])) for a, b, kind in pairs(call, ledger)]


def conclude():
    hold("the record has something to check", counts["frames played"], "no frame was played")
    print(", ".join(f"{name}: {n}" for name, n in sorted(counts.items()) if n and not name.startswith("checks")))
    print("checks:", ", ".join(f"{name[10:]} {n}" for name, n in sorted(counts.items()) if name.startswith("checks")))
    spans["stall of the machine"] = [b - a for a, b in stalls]
    for name, values in sorted(spans.items()):
        if values := sorted(values):
            print(f"{len(values):7} {name}: median {values[len(values) // 2] / 1000:.0f} ms, most {values[-1] / 1000:.0f} ms")
    for promise, breaches in sorted(broken.items()):
        print(f"BROKEN {promise}: {len(breaches)}")
        for b in breaches[:examples]:
            print("   ", b[:420])
    print("no promise was broken" if not broken else f"{len(broken)} checks failed")
    sys.exit(bool(broken))


for s in stays.values():
    check_frames(s)
if rig["lab"]:  # such a record has only frames and ledgers: see lab.py
    for sender, to in itertools.permutations(stays.values(), 2):
        check_flow(sender, to), check_counts(sender, to)
    conclude()

listed = {node: [f[1:] for _, *f in clerk["listed"] if f[0] == node] for _, node in clerk["listing"]}
hold("B11 every coordinator lists", len(listed) == len(coordinators), f"only {list(listed)} did")
final = next(iter(listed.values()), [])
order, content = [f[0] for f in final], {f[0]: f[1] for f in final}
stored = collections.defaultdict(list)
for id, _, body in final:
    if body[0] == "{":
        report = json.loads(body)
        stored[report["call"], report["party"]].append(report)
same = lambda a, b: all((a.get(k) or None) == (b.get(k) or None) for k in ("seconds", "ledgers", "streams", "moves", "started"))
same_stream = lambda a, b: all(a.get(k) == b.get(k) for k in ("from", "to", "kind", "track", "meeting"))


def reason(error):
    return error.replace("context_deadline_exceeded", "").strip(":_")


def check_stay(s):
    for _, why in s.events["ended"][:1]:
        inside = {o.who for o in calls[s.call] if (o.accepted or FOREVER) < s.stopped < o.last}
        how = " (it never had a place, and others had taken them)" * (not s.accepted and {"in_use": s.who in inside, "full": len(inside) >= 4}.get(why, False))
        hold("C10 C12 nobody is put out or turned away" + how, why in s.expect, f"{s.name}: {why} at {at(s.stopped)}, {(s.stopped - s.joined) / S:.1f} s after dialling")
    counts["checks of C10"] += not s.events["ended"]
    hold("C11 a removal is acknowledged", "removed" not in s.expect or "stolen" in s.expect or (s.call, s.who) in removed, s.name)  # nobody asks to remove a thief
    if "removed" in s.expect and s.joined > removed.get((s.call, s.who), FOREVER):
        hold("C11 a removed token does not let it back" + " (the removal had not reached every coordinator)" * ((s.call, s.who) in partly), not s.accepted, f"{s.name} was accepted, and played {len(s.plays)} frames")
    for t, in rig["distrusted"] if "stolen" in s.expect else []:
        hold("X3 a key that is replaced lets nobody in", s.joined < t + S or not s.accepted, s.name)
    for report in stored[s.call, s.who] if all("stolen" in o.expect and not o.accepted for o in calls[s.call] if o.who == s.who) else []:
        hold("X3 a key that is replaced files no report", False, f"{s.name}: {report}")
    answered = min(s.accepted or FOREVER, s.stopped)
    uncontested = len({o.who for o in calls[s.call]}) == len(calls[s.call]) <= 4
    if uncontested and not s.expect and not harmed(s.name, s.joined, answered):
        edges = sorted([s.joined, answered] + [t for span in no_majority for t in span if s.joined < t < answered])
        wait = max([y - x for x, y in zip(edges, edges[1:]) if not any(a < y and b > x for a, b in no_majority)], default=0)
        hold("C17 a place within 5 s of a majority", wait <= 5 * S, f"{s.name}: it waited {wait / S:.1f} s more, having dialled at {at(s.joined)}{stalled(s.joined, answered)}")
        hold("C17 Join says why it waits", wait <= 10 * S or any(reason(why) for _, why in s.events["waiting"]), s.name)
    for t, why in s.events["waiting"]:
        if any(x < s.joined + S and t < y for x, y in no_majority):
            hold("C17 Join says why it waits", reason(why), f"{s.name}: {why}")
    for _, relay, ms in s.events["refused"]:
        hold("B8 a refusal has a retry hint", int(ms) > 0, f"{s.name} at {relay}")
    for t, who, run, n, total in s.events["message"]:
        sender = by_run.get(int(run), s)
        written = (sender.call, sender.who) == (s.call, who) and any(f[1:3] == (n, total) for f in sender.events["sending"])
        hold("C9 a message is one that was sent", written, f"{s.name} < {who} at {at(t)}")
    if not s.report:
        hold("B12 a party that lives hangs up", not unhurried or s.put_out and not s.accepted or harmed(s.name, s.joined, s.last + S), s.name)
        return
    limit = min(int(s.events["hangup"][0][1]) * 1000, FOREVER if harmed(s.name, s.hung_up, s.reported, "link") else 65 * S) + S
    hold("C13 Hangup returns in time", s.reported - s.hung_up <= limit or harmed(s.name, s.hung_up, s.reported, "pause"), f"{s.name}: {(s.reported - s.hung_up) / S:.1f} s")
    hold("B12 the report is stored or waits", s.error == "-" or s.in_outbox == "1" and not unhurried, f"{s.name}: {s.error}")
    copies = [r for r in stored[s.call, s.who] if same(r, s.report)]
    if "stolen" in s.expect and any(t < s.hung_up for t, in rig["distrusted"]):
        hold("X3 a key that is replaced files no report (of a stay that it had let in before)", not copies, s.name)
    else:
        hold("B12 B13 a stay's report is stored once", len(copies) == 1, f"{s.name}: {len(copies)} times")
    hold("C13 it is stored under the id that Hangup gave", s.error != "-" or [r.get("stay") for r in copies] == [s.report.get("stay")], s.name)
    for copy in copies if s.error == "-" else []:
        differ = [k for k in {*copy, *s.report} if (copy.get(k) or None) != (s.report.get(k) or None)]
        hold("B10 a report is stored as Hangup returned it", not differ, f"{s.name}: {differ}")
    spans["hang-up"].append(s.reported - s.hung_up)
    for t, what in s.events["event"]:
        if "Acked:true" in what and not harmed(s.name, t, s.reported, "pause"):
            hold("C13 Hangup returns when the report is stored", s.reported - t < 3 * S, f"{s.name}: {(s.reported - t) / S:.1f} s later")
    for l in s.report["ledgers"]:
        others = [x for o in calls[s.call] if o.who != s.who for x in ledgers(o) if same_stream(x, l)]
        hold("C4 two confirmed ledgers are the same", not l["confirmed"] or all(x == l for x in others if x["confirmed"]), f"{s.name}: {l} and {others}")
        counts["ledgers confirmed by one end alone"] += l["confirmed"] and l not in others
        hold("C4 both ends wrote what one confirms", not (unhurried and l["confirmed"]) or l in others, f"{s.name}: {l}")
        if l["confirmed"] and l["captured"] and (s.call, l["to"]) not in recorders:  # check_recording has those
            truly = truly_played(s.call, l)
            hold("C4 a confirmed ledger is right", l["played"] in truly, f"{s.name}: {l}, but {truly} played")
        hold("C4 a confirmed ledger adds up", not l["confirmed"] or l["captured"] == l["played"] + l["lost"], f"{s.name}: {l}")


def bears_out(ledger, account):
    """A receiver that could not confirm may not have heard of the first or the last frames."""
    (first, played, lost), (begin, *settled) = ([x.get(k, 0) for k in ("first", "played", "lost")] for x in (ledger, account))
    if ledger["confirmed"]:
        return [first, played, lost] == [begin, *settled]
    return played == settled[0] and (not played + lost or begin <= first and first + played + lost <= begin + account["captured"])


def check_account(node, call, body):
    answer, name = json.loads(body), f"{call} at c{node}"
    played = collections.defaultdict(list)
    for to in calls[call]:
        for (sender, kind), ps in to.played.items():
            played[sender.who, to.who, kind].append(len(ps))
    left = {k: sum(v) for k, v in played.items()}
    for a in answer["accounts"]:
        key = a["from"], a["to"], kind_of(a)
        counts["accounts " + a["state"]] += 1
        hold("B4 no account is disputed", a["state"] != "disputed", f"{name}: {a}")
        if a["confirmed"] and (call, a["to"]) not in recorders:
            hold("C5 a confirmed account is right", a["played"] in truly_played(call, a) or a["played"] == a["captured"] == 0, f"{name}: {a}, but {played[key]} played")
            owed = max([sum(t <= to.last + S for t, _ in sender.caps[kind].values()) for sender, to, kind in pairs(call, a)], default=0)
            hold("C5 a confirmed account loses only frames that were owed", a.get("first", 0) + a["captured"] <= owed or not a["captured"], f"{name}: {a}, but its receiver was gone after {owed}")
            hold("C5 a confirmed account adds up", a["captured"] == a["played"] + a["lost"], f"{name}: {a}")
            wrote = [l for s in calls[call] if s.who == a["to"] for l in ledgers(s) if same_stream(a, l)]
            hold("C5 a confirmed account has the frames of its receiver's ledger", not wrote or any(bears_out(l, a) for l in wrote), f"{name}: {a} and {wrote}")
            hold("C5 a confirmed account is one that its receiver wrote", wrote or not unhurried or (a["state"], a["played"]) == ("settled", 0), f"{name}: {a}")
            left[key] = left.get(key, 0) - a["played"]
    hold("C5 a reconciled call leaves out no played frame", not answer["reconciled"] or not any(left.values()), f"{name} is reconciled without {sum(left.values())} frames")
    whole = all(s.report and "stolen" not in s.expect or not s.accepted for s in calls[call])
    whole &= not any(harmed(f"{call}.{who}", 0, FOREVER, "kill") for _, who in recorders)
    in_gap = answer.get("partial") and answer.get("gaps") and any(f[1] == "events.lost" for f in clerk["webhook"])
    losses = [x[4] for x in faults if x[1] in ("wipe", "old", "away")] + [end for _, end in no_majority] + [f[0] for f in rig["restored"] + rig["size"]]
    in_gap = in_gap and any(s.joined < t + 15 * S for s in calls[call] for t in losses)  # by when C17 has the roster open again
    counts["calls in a gap"] += bool(in_gap)
    hold("B4 a call in which all lived reconciles in the store", answer["reconciled"] or in_gap or not whole, lambda: f"{name}: {[a for a in answer['accounts'] if not a['confirmed']][:1]}")


for call, ss in calls.items():
    for to in ss:
        check_stay(to), check_files(to)
        for sender in ss:
            if sender.who != to.who and sender.joined < to.last and to.joined < sender.last:
                check_flow(sender, to)
                if "stolen" not in sender.expect + to.expect:
                    check_counts(sender, to), check_messages(sender, to), check_score(sender, to)
                for kind in range(2, len(KINDS)) if sender.events["publish"] else []:
                    check_track(sender, to, kind)
    for who in {s.who for s in ss}:
        hold("B13 no more reports than stays", len(stored[call, who]) <= sum(s.who == who and (s.hung_up < FOREVER) for s in ss), f"{call}/{who}")


def check_tool(to):
    """What a tool was given by its gateway. The deadline is the gateways', so 20 ms more is allowed for the two hops on their hosts."""
    sender = next(name for _, name in rig["tool"] if name != to and name.split(".")[0] == to.split(".")[0])
    sent, got = (list(lines(f"{folder}/tools/{name}")) for name in (sender, to))
    caps = {(f[0], int(f[1])): (t, f[2] == "1", f[3]) for t, what, f in sent if what == "cap"}
    begin, end = (pick(t for t, what, _ in sent + got if what == word) for pick, word in ((max, "join"), (min, "stopping")))
    asleep = lambda name, a, b: harmed(name + ".tool", a, b) or harmed(name + ".gateway", a, b)
    for kind in "01":
        plays, last = [(t, int(f[1]), f[2]) for t, what, f in got if what == "play" and f[0] == kind], -1
        # A reference that is late must still be decoded. It is not shown if it lacks VP8's show_frame.
        hidden = [f[4:] == ["1"] for _, what, f in got if what == "play" and f[0] == kind]
        for (t, n, total), unseen in zip(plays, hidden):
            name, (captured, key, sum_sent) = f"{sender} > {to} {KINDS[int(kind)]} {n} at {at(t)}", caps.get((kind, n), (t, True, None))
            counts["frames played"] += 1
            hold("X5 a tool is given what was sent, in order, once", total == sum_sent and n > last, name)
            hold("X5 a tool is given each reference first", key or n == last + 1, name)
            late = t - captured > 420_000 and not unseen and not harmed(to + ".tool", captured, t)
            hold(f"X5 a tool is given nothing late ({KINDS[int(kind)]})", not late, f"{name}: {(t - captured) // 1000} ms")
            last = n
        times = [begin] + [t for (t, *_), unseen in zip(plays, hidden) if t < end and not unseen] + [end]
        for a, b in zip(times, times[1:]):
            slept = lambda x: asleep(sender, x, b) or asleep(to, x, b)
            kept = b - a <= (5 if a == begin else 1.5) * S or slept(max(a, b - 5 * S))
            hold("X5 a tool's media resumes", kept, f"{sender} > {to} {KINDS[int(kind)]}: nothing for {(b - a) / S:.2f} s from {at(a)}{stalled(a, b)}")
    hold("X5 a tool's report is stored once", len(stored[tuple(to.split("."))]) == 1, to)


for t, name in rig["recorder"]:
    check_recording(t, name)
for _, name in rig["tool"]:
    check_tool(name)
for call, ss in calls.items():
    answers = sum(f[2] == call for f in clerk["call"])
    hold("B4 a call in which all lived reconciles in the store", answers or not any(s.report for s in ss), f"{call} cannot be read")
    hold("S2 every coordinator gives the same account", answers in (0, len(coordinators)), f"only {answers} gave {call}")
for _, node, call, body in clerk["call"]:
    if node == "0":
        check_account(node, call, body)
    hold("S2 every coordinator gives the same account", body == next(f[3] for f in clerk["call"] if f[2] == call), call)

# Capacity, by each relay's own record and by the calls that parties saw it carry at once.
for relay, capacity in relays.items():
    seated = set()
    for e in map(json.loads, open(f"{folder}/relays/relay-{relay}.jsonl")):
        if e["ev"] == "up":
            seated = set()
        elif e["ev"] == "admit":
            seated.add(e["call"])
            hold("B7 capacity", len(seated) <= capacity, f"{relay} held {len(seated)}")
            counts["fullest relay, in percent"] = max(counts["fullest relay, in percent"], 100 * len(seated) // capacity)
        elif e["ev"] == "release":
            seated.discard(e["call"])
        elif e["ev"] == "refuse":
            hold("B8 a refusal has a retry hint", e.get("retry_after_ms", 0) > 0, f"{relay}: {e}")
carried = collections.defaultdict(set)
for s in stays.values():
    for p in s.plays:
        if p.path != "direct" and p.run in by_run and not p.kind and p.n in by_run[p.run].caps[0]:
            carried[p.path[6:], by_run[p.run].caps[0][p.n][0] // 20_000].add(s.call)
for (relay, t), those in carried.items():  # a seat may change hands while a frame is on its way, so twenty ticks in a row must agree
    over = lambda t: len(carried.get((relay, t), ())) > relays[relay]
    hold("B7 capacity, as parties saw it", not all(over(t + i) for i in range(20)), lambda: f"{relay} carried {len(those)} calls at {at(t * 20_000)}")
for _, relay, seats in rig["seats"]:
    hold("C20 no seat is held at rest", seats == "0", f"{relay}: {seats}")

for _, attack, sent, remark, error in rig["attack"]:
    print(f"attack: {attack} ({sent}) {remark.strip('-')}".replace("_", " "))
    hold("X1 X2 X4 an attack fails", error == "-", f"{attack}: {error}".replace("_", " "))

for call, who in removed if unhurried else []:
    hold("C11 a party that is removed had been playing", any(s.plays for s in calls[call] if s.who == who), f"{call}/{who}")

# What an operator, or the user of an old build, is told.
for t, label, code, said in rig["ran"]:
    text = f"{label} at {at(t)} gave {code}: {said[-300:]}"
    if label == "sound":
        hold("N4 status passes a sound cluster", code == "0", text)
    elif label == "bad-edit":
        hold("N4 status names an edit that does not count", int(code) > 0 and "backends.pem" in said, text)
    else:
        hold("N3 a relay or party of another version is said to be so", int(code) > 0 and {"older-relay": "protocol", "older-party": "outdated"}[label] in said, text)

# Leaks. The leader has goroutines that the others lack, so if the lead has passed, each of the two is held to what the other began with.
gauges = {(label, name): list(map(int, f)) for _, label, name, *f in rig["gauges"]}
leaders = [name for (_, name), (*_, leads) in gauges.items() if leads]
swapped = dict(zip(leaders, reversed(leaders)))
for name in [name for label, name in gauges if label == "after"]:
    before, after = [gauges["before", swapped.get(name, name)][0], *gauges["before", name][1:]], gauges["after", name]
    hold("C20 a process says what it holds", after[0] > 0, name)
    for what, spare, a, b in zip(["goroutines", "files", "heap goal"], [5, 10, 16 << 20], before, after):
        hold("C20 no leak", b <= a + spare, f"{name}: {what} went from {a} to {b}")

# Of two like links, the one that loses at random has its packets protected. The limits are the audit's own.
overflow = {(link, protected): 100 * int(lost) / int(offered) for _, link, protected, offered, lost in rig["queue"]}
for (link, protected), percent in overflow.items():
    bare = overflow[link, "0"]
    hold("B16 redundancy does not feed congestion", percent <= min(5, bare + 2), f"{link}: {percent:.1f}% overflowed{f', and {bare:.1f}% with no random loss' * int(protected)}")

# A party's limits, and its own count of its bytes, against what its link was offered, less requests to coordinators.
for name in {f[1] for f in rig["bytes"]}:
    samples = [(t, *map(int, f)) for t, who, *f in rig["bytes"] if who == name]
    for way, verb in enumerate(["sent", "was sent"]):
        for (a, kbps, *before), (b, _, *after) in zip(samples, samples[10:]):
            rate = (after[way] - before[way]) * 8000 / (b - a)
            hold("N5 a limit is kept", rate <= 1.05 * kbps, f"{name} {verb} {rate:.0f} kbit/s of {kbps}, from {at(a)}")
            counts["fullest limit, in percent"] = max(counts["fullest limit, in percent"], round(100 * rate / kbps))
        for _, *used in stays[name].events["used"]:
            truly = samples[-1][2 + way]
            hold("N5 Stats has the bytes used", abs(int(used[way]) - truly) <= .05 * truly, f"{name} {verb} {truly} bytes, and counted {used[way]}")

# The store.
for node, listing in listed.items():
    hold("S2 the same listing everywhere", listing == final, f"c{node}")
hold("B13 listed once", len(content) == len(final), "an id is listed twice")
known = {}
for t, id, node, began, status, total, hint in sorted(clerk["put"] + clerk["get"]):
    if status in ("200", "204", "409"):
        known.setdefault(id, t)
for verb in "put", "get":
    for t, id, node, began, status, total, hint in clerk[verb]:
        name = f"{verb} {id} at c{node}, {at(int(began))} to {at(t)}: {status}"
        counts[f"{verb} {status}"] += 1
        if status in ("200", "204"):
            hold("B10 G3 kept" if verb == "put" else "B11 read as it was written", content.get(id) == total, name)
        elif status == "409":
            hold("S3 409 only for other content", content.get(id) not in (None, total), name)
        elif status != "0" and not (verb == "get" and status == "401" and misdated("c" + node, int(began), t)):
            hold("B11 G2 an error with a retry hint, never not found", status in ("503", "429") and int(hint) > 0 or (verb, status) == ("get", "404") and known.get(id, FOREVER) > int(began), name)
        if verb == "get" and status == "200" and harmed("c" + node, int(began), int(began)):
            counts["reads begun at a harmed coordinator that gave the report"] += 1
for id in {f[1] for f in clerk["put"]}:
    hold("S5 acknowledged in the end", id in known, id)
soonest = [FOREVER] * (len(order) + 1)
for i in reversed(range(len(order))):
    soonest[i] = min(soonest[i + 1], known.get(order[i], FOREVER))
places = collections.Counter()
for t, lister, node, began, status, more, ids in clerk["page"]:
    if status in ("400", "409", "410"):
        hold("S2 a listing can go on", any(reopened < t for reopened, in rig["reopened"]), f"c{node} at {at(t)}: {status}")
        places[lister] = 0
    elif status == "200":
        ids, i = ids.split(",")[1:], places[lister]
        places[lister] += len(ids)
        hold("S2 a page is in its place", order[i:i + len(ids)] == ids, f"c{node} at {at(t)}")
        hold("G2 a listing that ends is whole", more == "1" or soonest[min(places[lister], len(order))] > int(began), f"c{node} at {at(t)}")
acks = sorted(f[0] for f in clerk["put"] if f[4] == "204")
spans["between acknowledgements"] = [b - a for a, b in zip(acks, acks[1:])]


def too_few(a, b):
    """Whether no majority could have taken a report at any time in a span."""
    size = int(([len(coordinators)] + [n for t, n in rig["size"] if t < b])[-1])
    out = {x[0] for x in faults if x[0] in coordinators[:size] and x[1] in ("kill", "wipe", "old", "pause", "cut", "away") and x[3] < a and b + S < x[4]}
    return 2 * (size - len(out)) < size


first_try = {}
for t, id, node, began, status, *_ in sorted(clerk["put"], key=lambda f: int(f[3])):
    if first_try.setdefault(id, int(began)) and status == "204":
        hold("B10 S4 only a majority acknowledges", not too_few(first_try[id], t), f"{id} at c{node}, {at(t)}")
for t, node, began, status in clerk["ready"]:
    hold("S6 not ready while no report can be acknowledged", status != "200" or not too_few(int(began) - 2.5 * S, t), f"c{node} at {at(t)}")
for a, b in zip(acks, acks[1:]):  # 10 s is the audit's own limit, from the last change to any coordinator
    hit = [x for x in faults if x[0] in coordinators and x[2] < b and x[4] > a]
    edges = sorted([a, b] + [t for x in hit for t in (x[2], x[4]) if a < t < b])
    for x, y in zip(edges, edges[1:]):
        down = {f[0] for f in hit if f[2] < y and f[4] > x}
        restarted = any(f[1] in ("kill", "wipe", "old", "term") and a < f[4] <= x for f in hit)  # it waits for all its peers
        sound = not down or 2 * len(down) < len(coordinators) and not restarted
        any_put = y - x > 10 * S and any(x < int(f[3]) < y - 10 * S for f in clerk["put"])
        hold("S5 a sound majority acknowledges", not (sound and any_put), f"nothing for {(y - x) / S:.1f} s from {at(x)}")

# The bucket.
if clerk["bucket"]:
    rows = [(int(position), id, file) for _, position, id, file in clerk["row"]]
    counts["rows in the bucket"] = len(rows)
    positions = collections.Counter(position for position, _, _ in rows)
    hold("S7 no sealed report is missing", rows and set(positions) == set(range(1, len(positions) + 1)), f"{len(positions)} rows, the last at {max(positions, default=0)}")
    for position, id, file in rows if not rig["reopened"] else []:  # files sealed after a backup stay, and their reports are sealed again
        hold("S7 each row is in its place, once", order[position - 1:][:1] == [id] and positions[position] == 1, f"{file} has {id} at {position}")

# Webhooks, and the list of live calls.
told = collections.defaultdict(set)
for t, kind, id, call, who, stay, report, total, error in clerk["webhook"]:
    if error != "-" and any(misdated(c, t - S, t) for c in coordinators):
        continue  # it was refused for its date, and must come again
    hold("S8 webhooks are signed and right", error == "-" and (kind != "report.stored" or content.get(report) == total), f"{kind} {id} {error}")
    told[kind, report if kind == "report.stored" else (call, who)].add(stay)
    if kind == "events.lost":
        hold("G1 only a lost disk loses events", rig["restored"] or rig["size"] or any(x[1] in ("wipe", "old", "away") for x in faults), f"{id} at {at(t)}")
for id in order:
    hold("S8 each stored report is told", told["report.stored", id], id)
for call, ss in calls.items():
    for who in {s.who for s in ss}:
        mine = [s for s in ss if s.who == who and s.accepted]
        joined, left = told["party.joined", (call, who)], told["party.left", (call, who)]
        hold("S8 each join is told", len(joined) >= len(mine), f"{call}/{who}: {len(joined)} of {len(mine)}")
        gone = [s for s in mine if s.report and s.error == "-"]
        hold("S8 each hang-up is told", len(left) >= len(gone), f"{call}/{who}: {len(left)} of {len(gone)}")
        hold("S8 a leave pairs with a join", left <= joined, f"{call}/{who}: {left - joined}")

# The history of places, as the webhooks tell it. A place is a call, a name, a stay and how often that has returned.
joins, leaves, asserted = {}, {}, {}
for _, kind, *place, why, when in clerk["history"]:
    (joins if kind == "party.joined" else leaves).setdefault(tuple(place), (int(when), why.rstrip("?")))  # a presumed reason must be true too
    if why.endswith("?") or why == "unknown":
        hold("S8 a reason is unknown only after the majority was lost", no_majority or rig["restored"] or rig["size"], f"{place}: {why}")
    elif kind == "party.left":
        first = asserted.setdefault(tuple(place), why)
        hold("S8 copies of a leave give one reason", first == why, f"{place}: {first} and {why}")
by_name = {(s.call, s.who): [o for o in calls[s.call] if o.who == s.who] for s in stays.values()}
by_id = {(s.call, s.who, s.report.get("stay")): s for s in stays.values() if s.report}
for place, (t, _) in joins.items():
    call, who, stay, returns = place
    name, s = f"{'/'.join(place)} at {at(t)}", by_id.get(place[:3])
    hold("S8 a stay leaves before it returns", returns == "0" or (call, who, stay, str(int(returns) - 1)) in leaves, name)
    hold("S8 a stay whose report is stored has left", not s or s.error != "-" or place in leaves, name)
    if rig["misdated"]:
        continue
    inside = [p[1] for p, (since, _) in joins.items() if p[0] == call and since <= t < leaves.get(p, (FOREVER,))[0]]
    hold("C10 the history has at most four in a call, and no name twice", len(set(inside)) == len(inside) <= 4, f"{name}: {inside}")
    void = all("removed" in o.expect for o in calls[call] if o.who == who and o.last > t)
    hold("C11 the history has no join by a removed token", not void or t < removed.get((call, who), FOREVER), name)
for place, (t, why) in leaves.items():
    name, s = f"{'/'.join(place)} left at {at(t)}: {why}", by_id.get(place[:3])
    hold("S8 a leave pairs with a join", place in joins, name)
    counts["leaves: " + why] += 1
    if s and not rig["misdated"]:
        unheard = harmed(s.name, t - 15 * S, t, "pause", "link")
        redialled = any(o.who == s.who and s.joined < o.joined < t + S and "in_use" not in o.expect for o in calls[s.call])
        true = {"hung_up": s.stopped < t + S, "filed": s.stopped < t + S, "removed": place[:2] in asked, "call_ended": (s.call, "-") in asked, "revoked": "stolen" in s.expect,
                "timeout": unheard or s.stopped < t, "unknown": unheard or s.stopped < t, "replaced": unheard or s.stopped < t or redialled}
        hold("C10 S8 a leave's reason is true", true.get(why), name)
for t, node, began, body, wall in clerk["live"]:
    page = json.loads(body)
    since = t - int(wall) + datetime.datetime.fromisoformat(page["complete_since"]).timestamp() * S
    live = {(c["call"], p["party"]) for c in page["calls"] or [] for p in c["parties"]}
    for c in page["calls"] or []:
        names = [p["party"] for p in c["parties"]]
        hold("C10 /v1/live has at most four in a call, and no name twice", len(set(names)) == len(names) <= 4, f"{c} at c{node} at {at(t)}")
    for call, who in live:
        void = all("removed" in s.expect for s in calls.get(call, []) if s.who == who)
        hold("C11 /v1/live omits who was removed", not void or int(began) < removed.get((call, who), FOREVER), f"{call}/{who} is listed at c{node} at {at(t)}")
    for (call, who), mine in by_name.items():
        if any(s.accepted and since < s.joined and s.accepted < int(began) and t < s.stopped and not s.expect for s in mine):
            on_a_later_page = page.get("next") and call > page["calls"][-1]["call"]
            hold("G1 /v1/live lists who is in a call", (call, who) in live or on_a_later_page, f"{call}/{who} is missing at c{node} at {at(t)}")
        elif all(s.joined > t or s.report and s.error == "-" and s.reported + 3 * S < int(began) for s in mine) and any(s.joined < t for s in mine):
            hold("G1 /v1/live omits who hung up", (call, who) not in live, f"{call}/{who} is listed at c{node} at {at(t)}")
conclude()
