#!/usr/bin/env python3
"""Spoils a sound record in one way for each check of check.py, and wants that check to fail. A check with no spoiler fails this test."""
import contextlib, io, json, os, re, sys, tempfile, unittest

import lab

S, MS = 1_000_000, 1000
CHECK = os.path.join(os.path.dirname(os.path.abspath(__file__)), "check.py")
SOURCE = open(CHECK).read()
CODE = compile(SOURCE, CHECK, "exec")
A, B, FRAMES = "parties/c.a.1", "parties/c.b.2", 200  # ten a second, from 1 s
RIG, CLERK, FILM = "rig.log", "clerk.log", "recordings/c.r"


class Record(dict):
    """The lines of each file. At first it is a call of two and one more report, in which all goes well."""

    def __init__(self):
        self.seats, self.rows = [{"ev": "up"}, {"ev": "admit", "call": "c"}], None
        self[RIG] = [[1, "coordinator", f"c{i}"] for i in range(3)] + [[1, "relay", "east-0", 1], [1, "began"], [60 * S, "seats", "east-0", 0], [61 * S, "concluded"]]
        self[CLERK] = [[2 * S, "put", "made-0/p", 0, S, 204, 7, 0], [3 * S, "get", "made-0/p", 1, 2 * S + 1, 200, 7, 0], [4 * S, "page", 0, 0, 3 * S, 200, 0, "-,made-0/p"]]
        ledgers = [dict(zip(("from", "to"), pair), kind=kind, captured=FRAMES, played=FRAMES, lost=0, confirmed=True, meeting=9) for pair in ("ab", "ba") for kind in ("audio", "video")]
        self.account = {"reconciled": True, "accounts": [dict(l, state="agreed") for l in ledgers]}
        self.live = {"complete_since": "1970-01-01T00:00:00+00:00", "calls": [{"call": "c", "parties": [{"party": "a"}, {"party": "b"}]}]}
        self.reports = {who: {"call": "c", "party": who, "stay": "s", "seconds": 20, "ledgers": [dict(l) for l in ledgers]} for who in "ab"}
        for file, me, other, run in (A, "a", "b", 2), (B, "b", "a", 1):
            self[RIG].append([2, "dial", file[8:], "clean", "10.2.0.2", 0])
            self[file] = [[S - 9, "join"], [S - 5, "accepted"], [S - 4, "peer", other, 0], [21 * S, "stopping"], [21 * S, "hangup", 90000], [22 * S, "report", self.reports[me], "-", 0]]
            for n in range(FRAMES):
                t = S + n * 100 * MS
                for kind, ref in (0, -1), (1, n - 1):
                    self[file] += [[t, "cap", kind, n, 0, ref, 5], [t + 50 * MS, "play", other, run, 0, kind, n, 0, ref, 5, 0, "relay:east-0", t + 50 * MS, 60 * MS, 4000]]
            for n in range(3):
                self[file] += [[(5 + n) * S, "sending", n, 5, "-," + other], [(5 + n) * S, "sent", n], [(6 + n) * S, "message", other, run, n, 5]]
            self[CLERK] += [[9, "webhook", "party." + what, "id", "c", me, "s", "-", 0, "-"] for what in ("joined", "left")]
            self.place(me, "s", S - 6, 21 * S)
            self.reports[me]["streams"] = [{"from": other, "frozen_seconds": 17}]  # ten frames a second are too few
        for id, body in ("made-0/p", "-"), ("c/a", self.reports["a"]), ("c/b", self.reports["b"]):
            self[CLERK] += [[50 * S, "listed", node, id, 7, body] for node in range(3)] + [[9, "webhook", "report.stored", "id", "-", "-", "-", id, 7, "-"]]
        for node in range(3):
            self[CLERK] += [[50 * S, "listing", node], [50 * S, "call", node, "c", self.account]]
        self[CLERK].append([10 * S, "live", 0, 9 * S, self.live, 10 * S])

    def line(self, file, what, nth=0):
        return [l for l in self[file] if l[1] == what][nth]

    def place(self, who, stay, joined, left, returns=0):
        self[CLERK] += [[9, "history", "party.joined", "c", who, stay, returns, "-", joined], [9, "history", "party.left", "c", who, stay, returns, "hung_up", left]]

    def video(self, n):
        return self.line(A, "play", 2 * n + 1)

    def add(self, file, *line):
        self[file].append(list(line))

    def drop(self, file, what, nth=0):
        line = self.line(file, what, nth)
        self[file] = [l for l in self[file] if l is not line]

    def blank(self, begin, end, kind=1):
        """What A would have played between two times, in seconds, is not shown."""
        for l in self[A]:
            if l[1] == "play" and l[5] == kind and begin * S <= l[0] < end * S:
                l[10] = 1

    def fault(self, node, kind, begin, end):
        self[RIG] += [[int(begin * S), "fault", node, kind, int(begin * S)], [int(end * S), "mended", node, kind]]

    def second_relay(self):
        self.add(RIG, 1, "relay", "west-1", 1)

    def remove_b(self, t):
        self.add(RIG, 3, "expect", "c.b.2", "removed")
        self.add(CLERK, t, "remove", "c", "b", 0, 1, 204)

    def earlier_a(self):
        """A's name has been in the call before."""
        self.add(RIG, 2, "dial", "c.a.0", "clean", "10.2.0.2", 0)
        self["parties/c.a.0"] = [[3, "join"], [4, "stopping"]]

    def meet_late(self, first):
        """A's name has been in the call before, and A has no verdict on B's pictures before one."""
        self.earlier_a()
        self[A] = [l for l in self[A] if not (l[1] == "play" and l[5] == 1 and l[6] < first)]

    def crowd(self):
        """Another call plays on the same relay at the same time, at the audio's true rate."""
        for run, call in (3, "d"), (5, "e"):
            self[f"parties/{call}.a.{run}"] = [[S + n * 20 * MS, "cap", 0, n, 0, -1, 5] for n in range(30)]
            self[f"parties/{call}.b.{run + 1}"] = [[S + n * 20 * MS, "play", "a", run, 0, 0, n, 0, -1, 5, 0, "relay:east-0", S, 0, 80] for n in range(30)]
            self[RIG] += [[2, "dial", name, "clean", "-", 0] for name in (f"{call}.a.{run}", f"{call}.b.{run + 1}")]

    def five(self):
        for run, who in enumerate("xyz", 3):
            self.add(RIG, 2, "dial", f"c.{who}.{run}", "clean", "-", 0)
            self[f"parties/c.{who}.{run}"] = [[S, "join"], [S, "cap", 0, 0, 0, -1, 5]]
            self.add(A, S + 60 * MS, "play", who, run, 0, 0, 0, 0, -1, 5, 0, "direct", S, S, 80)

    def swap(self, x_stops=S + 20 * MS):
        """Of the five, x is heard first and has stopped when z is."""
        self.five()
        self.add("parties/c.x.3", x_stops, "stopping")
        for who in "yz":
            self.add(f"parties/c.{who}.{'xyz'.index(who) + 3}", 2 * S, "stopping")
        put(next(l for l in self[A] if l[1:3] == ["play", "x"]), 0, S + 55 * MS)

    def tools(self):
        """Two tools make the call too. It returns the second's video."""
        for who in "ab":
            self.add(RIG, 2, "tool", "c." + who)
            self["tools/c." + who] = [[S, "join"], [4 * S, "stopping"]]
            for kind, n in [(kind, n) for kind in (0, 1) for n in range(30)]:
                self["tools/c." + who] += [[S + n * 100 * MS, "cap", kind, n, int(not kind or not n), 5], [S + n * 100 * MS + 50 * MS, "play", kind, n, 5, 9000 * n]]
        return [l for l in self["tools/c.b"] if l[1:3] == ["play", 1]]

    def screen(self):
        """B shares its screen with A throughout. It returns what A played of it."""
        self.add(B, S - 3, "publish", 3, 1)
        self[A] += [[S - 2, "track", "b", 3, 1], [S - 1, "want", "b", 3, 1]]
        self[B] += [[l[0], "cap", 3, *l[3:]] for l in self[B] if l[1:3] == ["cap", 1]]
        self[A] += [[*l[:5], 3, *l[6:]] for l in self[A] if l[1] == "play" and l[5] == 1]
        for who in "ab":
            self.reports[who]["ledgers"].append(dict(ledger(self, who), track="screen"))
        self.account["accounts"].append(dict(ledger(self, "a"), track="screen", state="agreed"))
        self.score = {"from": "b", "track": "screen", "seconds": 18}
        self.reports["a"]["streams"].append(self.score)
        return self[A][-FRAMES:]

    def capped(self, kbps):
        """A sends and is sent so much, under a limit of 100 kbit/s."""
        self[RIG] += [[n * S, "bytes", "c.a.1", 100, n * kbps * 125, n * kbps * 125] for n in range(21)]
        self.add(A, 22 * S, "used", 250_000, 250_000)

    def file(self):
        """B sends A a file. It returns the lines: offer, take, taken and offered."""
        lines = [[2 * S, "offer", "2-0", "a", 9, "sum", "plain"], [3 * S, "take", "2-0", "b", 9], [4 * S, "taken", "2-0", "whole", 9, "sum"], [5 * S, "offered", "2-0", "whole"]]
        for file, line in zip((B, A, A, B), lines):
            self[file].append(line)
        return lines

    def recording(self):
        """A recorder has all of the call, whose frames now differ. It returns B's pictures in the file."""
        self.add(RIG, S, "recorder", "c.r")
        self[FILM] = []
        for file, who in (A, "a"), (B, "b"):
            self.add(file, S, "recorder", "r")
            for l in self[file]:
                if l[1] == "cap":
                    l[6] = l[3]
                    self.add(FILM, l[0], "kept", who, ["microphone", "camera"][l[2]], l[6])
                elif l[1] == "play":
                    l[9] = l[6]
        self.reports["b"]["ledgers"].append({"from": "b", "to": "r", "kind": "video", "captured": FRAMES, "played": FRAMES, "lost": 0, "confirmed": True})
        return [l for l in self[FILM] if l[2:4] == ["b", "camera"]]

    def unhurried(self):
        self.add(RIG, 1, "unhurried")

    def goroutines(self, before, after):
        """Of three coordinators, and negative for the leader."""
        for t, label, counts in (1, "before", before), (2, "after", after):
            self[RIG] += [[t, "gauges", label, f"c{i}", abs(n), 9, 9, int(n < 0)] for i, n in enumerate(counts)]

    def broken(self):
        word = lambda v: json.dumps(v, separators=(",", ":")) if isinstance(v, dict) else str(v)
        if self.rows is not None:
            self[CLERK] += [[60 * S, "bucket"]] + [[60 * S, "row", *row, "file"] for row in self.rows]
        files = {name: [" ".join(map(word, l)) for l in sorted(lines, key=lambda l: l[0])] for name, lines in self.items()}
        files["relays/relay-east-0.jsonl"], files["relays/relay-west-1.jsonl"] = map(word, self.seats), []
        with tempfile.TemporaryDirectory() as folder:
            for name, lines in files.items():
                os.makedirs(os.path.dirname(f"{folder}/{name}"), exist_ok=True)
                with open(f"{folder}/{name}", "w") as f:
                    f.writelines(l + "\n" for l in lines)
            return broken(folder)


def broken(folder):
    argv, sys.argv, names = sys.argv, [CHECK, folder], {}
    try:
        with contextlib.redirect_stdout(io.StringIO()):
            exec(CODE, names)
    except SystemExit as exit:
        assert bool(exit.code) == bool(names["broken"])
    finally:
        sys.argv = argv
    return list(names["broken"])


def broken_in_the_lab(spoil):
    """A call of two in the lab's format, with A's last picture replaced by what spoil makes of it."""
    with tempfile.TemporaryDirectory() as folder:
        for me, other in "ab", "ba":
            lines = [dict(t_us=1, ev="join", party=me)]
            for kind, n in [(kind, n) for kind in ("audio", "video") for n in range(30)]:
                frame = dict(t_us=(n + 1) * 100 * MS, ev="capture", kind=kind, frame=n, key=True, sum="s")
                lines += [frame, {**frame, "t_us": frame["t_us"] + 50 * MS, "ev": "play", "from": other}]
            lines += spoil(lines.pop()) if me == "a" else []
            for kind, (sender, to) in [(kind, way) for kind in ("audio", "video") for way in ("ab", "ba")]:
                lines.append({"t_us": 4 * S, "ev": "ledger", "from": sender, "to": to, "kind": kind, "captured": 30, "played": 30, "lost": 0, "confirmed": True})
            with open(f"{folder}/{me}.jsonl", "w") as f:
                f.writelines(json.dumps(l) + "\n" for l in lines)
        lab.convert(folder, folder + "/audit")
        return broken(folder + "/audit")


def put(container, key, value):
    container[key] = value


def ledger(r, who):
    """The ledger of the video that A receives."""
    return r.reports[who]["ledgers"][3]


def rivals(r, **change):
    r.add(CLERK, *dict(dict(t=5 * S, verb="put", id="made-0/p", node=0, began=4 * S, status=204, sum=7, hint=0), **change).values())


SPOILERS = [
    ("B1 stays in order", lambda r: put(r.video(5), 4, 1)),
    ("B1 a layer in order", lambda r: r.add(A, *r.video(5)[:10], 1, *r.video(5)[11:])),
    ("B1 B6 in order, once", lambda r: r.add(A, *r.line(A, "play"))),
    ("B2 deadline", lambda r: put(r.video(FRAMES - 1), 0, r.video(FRAMES - 1)[0] + 351 * MS)),
    ("B2 deadline", lambda r: r.video(5).append(r.video(5)[0] + 351 * MS)),
    ("B3 never two verdicts", lambda r: r.add(A, 9 * S, "lost", "b", 0, 1, 5)),
    ("B3 never two verdicts", lambda r: (r.drop(B, "report"), r.add(A, 9 * S, "lost", "b", 0, 1, 5))),
    ("B3 no verdict on what was not captured", lambda r: r.add(A, 9 * S, "lost", "b", 0, 1, FRAMES)),
    ("B3 every frame has a verdict", lambda r: r.drop(A, "play", 10)),
    ("B3 every frame has a verdict", lambda r: r.meet_late(60)),
    ("B4 both lived, and reconcile", lambda r: ledger(r, "a").update(confirmed=False)),
    ("B4 no account is disputed", lambda r: r.account["accounts"][0].update(state="disputed")),
    ("B4 a call in which all lived reconciles in the store", lambda r: r.account.update(reconciled=False)),
    ("B4 a call in which all lived reconciles in the store", lambda r: [r.drop(CLERK, "call") for _ in range(3)]),
    ("B5 no gap over 1.5 s", lambda r: r.blank(5, 6.5)),
    ("B5 a fresh frame within 1.5 s", lambda r: (r.second_relay(), r.fault("east-0", "kill", 5, 9), r.blank(5, 6.6))),
    ("B5 resumes within 1.5 s of a relay's return", lambda r: (r.fault("east-0", "kill", 5, 6), r.blank(5, 7.6))),
    ("B7 capacity", lambda r: r.seats.append({"ev": "admit", "call": "d"})),
    ("B7 capacity, as parties saw it", Record.crowd),
    ("B8 a refusal has a retry hint", lambda r: r.add(A, 2 * S, "refused", "east-0", 0)),
    ("B8 a refusal has a retry hint", lambda r: r.seats.append({"ev": "refuse", "call": "d"})),
    ("B10 G3 kept", lambda r: rivals(r, id="made-1/p")),
    ("B10 G3 kept", lambda r: rivals(r, sum=8)),
    ("B10 G3 kept", lambda r: (r.add(RIG, 6 * S, "backup", 6 * S), r.add(RIG, 7 * S, "restored"), rivals(r, id="made-1/p"))),
    ("B10 a report is stored as Hangup returned it", lambda r: put(r.line(A, "report"), 2, dict(r.reports["a"], region="west"))),
    ("B11 G2 an error with a retry hint, never not found", lambda r: rivals(r, began=S, status=404)),
    ("B10 S4 only a majority acknowledges", lambda r: (r.fault("c1", "kill", 0.5, 9), r.fault("c2", "pause", 0.5, 9))),
    ("B11 read as it was written", lambda r: rivals(r, verb="get", sum=8)),
    ("B11 G2 an error with a retry hint, never not found", lambda r: rivals(r, verb="get", status=404)),
    ("B11 G2 an error with a retry hint, never not found", lambda r: rivals(r, verb="get", status=503)),
    ("B11 G2 an error with a retry hint, never not found", lambda r: rivals(r, verb="get", status=401)),
    ("B11 every coordinator lists", lambda r: r.drop(CLERK, "listing", 2)),
    ("B11 G2 an error with a retry hint, never not found", lambda r: (r.add(RIG, 2, "misdated", "c0", 1, 9), r.add(RIG, 3, "redated", "c0"), rivals(r, verb="get", status=401))),
    ("B12 a party that lives hangs up", lambda r: (r.unhurried(), r.drop(B, "report"))),
    ("B12 the report is stored or waits", lambda r: (r.unhurried(), put(r.line(A, "report"), slice(3, 5), ["failed", 1]))),
    ("B12 the report is stored or waits", lambda r: put(r.line(A, "report"), 3, "failed")),
    ("B12 B13 a stay's report is stored once", lambda r: put(r.line(A, "report"), 2, dict(r.reports["a"], seconds=9))),
    ("B12 B13 a stay's report is stored once", lambda r: r.add(CLERK, 50 * S, "listed", 0, "c/a.2", 7, r.reports["a"])),
    ("B13 no more reports than stays", lambda r: r.add(CLERK, 50 * S, "listed", 0, "c/a.2", 7, dict(r.reports["a"], seconds=9))),
    ("B13 listed once", lambda r: r.add(CLERK, *r.line(CLERK, "listed"))),
    ("B14 no stall under severe loss", lambda r: (r.fault("c.a.1", "severe", 3, 18), r.blank(5, 6))),
    ("B14 135 kbit/s and 95% of audio", lambda r: (r.fault("c.a.1", "severe", 3, 18), r.blank(5, 6, kind=0))),
    ("B14 135 kbit/s and 95% of audio", lambda r: (r.fault("c.a.1", "severe", 3, 18), [put(r.video(n), 14, 1600) for n in range(FRAMES)])),
    ("B15 a region's loss spares the other calls", lambda r: (r.add(RIG, 4 * S, "region", "west", 8), r.blank(5, 6))),
    ("B15 a region's loss spares the other calls", lambda r: (r.add(RIG, 4 * S, "region", "west", 8), r.add(A, 5 * S, "refused", "east-0", 100))),
    ("B16 redundancy does not feed congestion", lambda r: (r.add(RIG, 9 * S, "queue", "up", 0, 1000, 0), r.add(RIG, 9 * S, "queue", "up", 1, 1000, 21))),
    ("B16 redundancy does not feed congestion", lambda r: r.add(RIG, 9 * S, "queue", "up", 0, 1000, 51)),
    ("B17 late feedback and a handover cause no stall", lambda r: (r.fault("c.a.1", "handover", 5, 9), r.blank(5, 6))),
    ("C1 real", lambda r: put(r.video(5), 9, 6)),
    ("C1 reference first", lambda r: r.drop(A, "play", 11)),
    ("C3 Age is the most", lambda r: put(r.video(5), 13, 49 * MS)),
    ("C4 a confirmed ledger is right", lambda r: [ledger(r, who).update(captured=FRAMES + 1, lost=1) for who in "ab"]),
    ("C4 a confirmed ledger is right", lambda r: (r.drop(B, "report"), ledger(r, "a").update(played=FRAMES - 1, lost=1))),
    ("C4 a confirmed ledger is right", lambda r: (r.drop(B, "report"), ledger(r, "a").update(played=0, lost=FRAMES))),
    ("C4 a confirmed ledger adds up", lambda r: (r.drop(B, "report"), ledger(r, "a").update(lost=1))),
    ("C4 two confirmed ledgers are the same", lambda r: ledger(r, "b").update(lost=1)),
    ("C5 a confirmed account is right", lambda r: r.account["accounts"][0].update(played=FRAMES - 1)),
    ("C5 a confirmed account is right", lambda r: (r.account.update(reconciled=False), r.account["accounts"][0].update(played=0, lost=FRAMES))),
    ("C5 a confirmed account is right", lambda r: r.account["accounts"][0].update(played=1, captured=0)),
    ("C4 both ends wrote what one confirms", lambda r: (r.unhurried(), r.drop(B, "report"))),
    ("C5 a confirmed account adds up", lambda r: r.account["accounts"][0].update(lost=1)),
    ("C5 a confirmed account is one that its receiver wrote", lambda r: (r.unhurried(), r.account["accounts"].append(dict(r.account["accounts"][0], captured=0, played=0, meeting=0)))),
    ("C5 a confirmed account has the frames of its receiver's ledger", lambda r: r.account["accounts"][3].update(first=1)),
    ("C5 a confirmed account has the frames of its receiver's ledger", lambda r: r.account["accounts"][3].update(captured=FRAMES + 1, lost=1)),
    ("C5 a confirmed account has the frames of its receiver's ledger", lambda r: (ledger(r, "a").update(confirmed=False), r.account["accounts"][3].update(first=1))),
    ("C5 a confirmed account loses only frames that were owed", lambda r: r.account["accounts"][0].update(captured=FRAMES + 40, lost=40)),
    ("C5 a reconciled call leaves out no played frame", lambda r: r.account["accounts"].pop()),
    ("C6 steady within 1.5 s", lambda r: (r.second_relay(), r.fault("east-0", "kill", 5, 9), r.blank(5, 5.8), r.blank(6.2, 6.6))),
    ("C6 steady within 1.5 s", lambda r: (r.unhurried(), r.fault("east-0", "kill", 5, 5.5), r.blank(5, 6.3), r.blank(6.7, 7.1))),
    ("C7 resumes within 5 s", lambda r: (r.fault("c.b.2", "pause", 5, 6), r.blank(5, 11.1))),
    ("C9 messages once, in order, unaltered", lambda r: r.add(A, *r.line(A, "message", 2))),
    ("C9 messages once, in order, unaltered", lambda r: put(r.line(A, "message"), 5, 6)),
    ("C9 a message is one that was sent", lambda r: r.add(A, 9 * S, "message", "b", 7, 0, 5)),
    ("C9 no message is skipped", lambda r: r.drop(A, "message", 1)),
    ("C9 messages arrive", lambda r: r.drop(A, "message", 2)),
    ("C9 messages arrive", lambda r: (r.drop(A, "message", 2), r.earlier_a(), r.drop(B, "peer"))),
    ("C10 C12 nobody is put out or turned away", lambda r: r.add(A, 20 * S, "ended", "replaced")),
    ("C10 no fifth party is heard", Record.five),
    ("C10 no fifth party is heard", lambda r: r.swap(x_stops=2 * S)),
    ("C10 no fifth party is heard", lambda r: (r.swap(), r.add(A, S + 70 * MS, "play", "x", 3, 0, 0, 0, 0, -1, 5, 0, "direct", S, S, 80))),
    ("C10 the history has at most four in a call, and no name twice", lambda r: r.place("a", "t", 2 * S, 3 * S)),
    ("C10 the history has at most four in a call, and no name twice", lambda r: [r.place(who, "t", 2 * S, 3 * S) for who in "xyz"]),
    ("C10 /v1/live has at most four in a call, and no name twice", lambda r: r.live["calls"][0]["parties"].append({"party": "a"})),
    ("C10 /v1/live has at most four in a call, and no name twice", lambda r: r.live["calls"][0]["parties"].extend({"party": who} for who in "xyz")),
    ("C10 S8 a leave's reason is true", lambda r: put(r.line(CLERK, "history", 1), 7, "removed")),
    ("C10 S8 a leave's reason is true", lambda r: put(r.line(CLERK, "history", 1), slice(7, 9), ["timeout", 9 * S])),
    ("C11 the history has no join by a removed token", lambda r: r.remove_b(5)),
    ("C11 /v1/live omits who was removed", lambda r: r.remove_b(8 * S)),
    ("C11 a removal is acknowledged", lambda r: (r.remove_b(18 * S), put(r.line(CLERK, "remove"), 6, 503))),
    ("C11 a party that is removed had been playing", lambda r: (r.unhurried(), r.add(CLERK, S, "remove", "c", "x", 0, 1, 204))),
    ("C11 removal", lambda r: r.remove_b(18 * S)),
    ("C11 a removed token does not let it back", lambda r: r.remove_b(5)),
    ("C13 Hangup returns in time", lambda r: put(r.line(A, "report"), 0, 88 * S)),
    ("C13 Hangup returns when the report is stored", lambda r: (put(r.line(A, "report"), 0, 26 * S), r.add(A, 22 * S, "event", "event.Report{Acked:true}"))),
    ("C13 it is stored under the id that Hangup gave", lambda r: put(r.line(A, "report"), 2, dict(r.reports["a"], stay=2))),
    ("C15 a state is told once", lambda r: (r.add(B, 3 * S, "setstate", 1), r.add(A, 4 * S, "state", "b", 1), r.add(A, 5 * S, "state", "b", 1))),
    ("C15 a party that stays is not said to have left", lambda r: r.add(A, 9 * S, "peer", "b", 1)),
    ("C15 a state arrives", lambda r: r.add(B, 9 * S, "setstate", 1)),
    ("C17 set-up within 5 s", lambda r: r.blank(0, 6.1)),
    ("C17 set-up within 5 s", lambda r: r.blank(0, 99)),
    ("C17 set-up within 5 s", lambda r: (r.fault("c0", "kill", 0.5, 9), r.blank(0, 6.1))),
    ("C17 set-up within 5 s", lambda r: (r.fault("c0", "kill", 0.5, 9), r.fault("c1", "kill", 0.5, 3), r.blank(0, 8.1))),
    ("C17 set-up within 5 s", lambda r: (r.fault("c0", "wipe", 0.5, 2), r.fault("c1", "wipe", 0.5, 2), r.blank(0, 17.1))),
    ("C17 a place within 5 s of a majority", lambda r: (put(r.line(A, "accepted"), 0, 9 * S), r.fault("c0", "kill", 7, 8), r.fault("c1", "kill", 7, 8))),
    ("C17 Join says why it waits", lambda r: (r.fault("c0", "kill", 0.5, 9), r.fault("c1", "kill", 0.5, 9), r.add(A, 6 * S, "waiting", "context_deadline_exceeded"))),
    ("C18 a drain causes no freeze", lambda r: (r.second_relay(), r.fault("east-0", "term", 5, 9), r.blank(6, 6.2))),
    ("C20 a process says what it holds", lambda r: r.goroutines([95], [0])),
    *[("C20 no leak", lambda r, after=after: r.goroutines([-101, 95, 95], after)) for after in ([95, -107, 95], [101, -101, 95], [-101, 95, 101])],
    *[("C20 no leak", lambda r, i=i, n=n: (r.goroutines([95], [95]), put(r.line(RIG, "gauges", 1), i, n))) for i, n in ((5, 20), (6, 17 << 20))],
    ("C20 no seat is held at rest", lambda r: put(r.line(RIG, "seats"), 3, 1)),
    ("G1 no crash or hang", lambda r: r.add(RIG, S, "crash", "c0", "exit")),
    ("G1 no crash or hang", lambda r: r.add(RIG, S, "hung")),
    ("G1 no crash or hang", lambda r: r.drop(RIG, "concluded")),
    ("G1 /v1/live lists who is in a call", lambda r: r.live["calls"][0]["parties"].pop()),
    ("G1 /v1/live omits who hung up", lambda r: r.add(CLERK, 30 * S, "live", 0, 29 * S, r.live, 30 * S)),
    ("G1 only a lost disk loses events", lambda r: (r.fault("c0", "kill", 5, 6), r.add(CLERK, 9 * S, "webhook", "events.lost", "id", "-", "-", "-", "-", 0, "-"))),
    ("G2 a listing that ends is whole", lambda r: put(r.line(CLERK, "page"), 7, "-")),
    ("G3 no report is left in an outbox", lambda r: r.add(RIG, 50 * S, "unsent", "refused")),
    ("N1 a report leaves out no bad second", lambda r: r.reports["a"]["streams"].pop()),
    ("N1 a report adds no bad second", lambda r: r.reports["a"]["streams"][0].update(broken_audio_seconds=2)),
    *[("N3 a relay or party of another version is said to be so", lambda r, ran=ran: r.add(RIG, S, "ran", *ran)) for ran in (["older-relay", 0, "protocol"], ["older-party", 1, "timeout"])],
    ("N4 status passes a sound cluster", lambda r: r.add(RIG, S, "ran", "sound", 1, "-")),
    ("N4 status names an edit that does not count", lambda r: r.add(RIG, S, "ran", "bad-edit", 0, "backends.pem")),
    ("N5 a track's change is told once", lambda r: (r.screen(), r.add(A, 9 * S, "track", "b", 3, 1))),
    ("N5 a track's change arrives", lambda r: (r.screen(), r.drop(A, "track"))),
    ("N5 a track's change arrives", lambda r: (r.screen(), r.add(B, 5 * S, "publish", 3, 0), r.add(B, 12 * S, "publish", 3, 1))),
    ("N5 only what is wanted plays", lambda r: (r.screen(), r.add(A, 9 * S, "want", "b", 3, 0))),
    ("N5 B5 a wanted track has no gap over 1.5 s", lambda r: [put(l, 10, 1) for l in r.screen()[100:115]]),
    ("N5 N1 a track's score leaves out no second", lambda r: (r.screen(), r.score.update(seconds=12))),
    ("N5 N1 a track's score leaves out no second", lambda r: [put(l, 10, 1) for l in r.screen()[100:150]]),
    ("N5 N1 a track's score adds no second", lambda r: (r.screen(), r.score.update(bad_seconds=2))),
    ("N5 N1 a track has no camera to be off", lambda r: (r.screen(), r.score.update(camera_off_seconds=18))),
    ("N5 a limit is kept", lambda r: r.capped(106)),
    ("N5 Stats has the bytes used", lambda r: r.capped(90)),
    ("B1 B6 in order, once", lambda r: r.add(A, *r.screen()[5])),
    ("B2 deadline", lambda r: put(last := r.screen()[-1], 0, last[0] + 351 * MS)),
    ("B3 every frame has a verdict", lambda r: put(r.screen()[5], 10, 1)),
    ("C1 real", lambda r: put(r.screen()[5], 9, 6)),
    ("C1 reference first", lambda r: put(r.screen()[5], 1, "unread")),
    ("C4 a confirmed ledger is right", lambda r: (put(r.screen()[5], 10, 1), r.add(A, 9 * S, "lost", "b", 0, 3, 5))),
    ("C5 a reconciled call leaves out no played frame", lambda r: (r.screen(), r.account["accounts"].pop())),
    ("S2 a page is in its place", lambda r: put(r.line(CLERK, "page"), 7, "-,c/a")),
    ("S2 a listing can go on", lambda r: put(r.line(CLERK, "page"), 5, 410)),
    ("S2 the same listing everywhere", lambda r: r.drop(CLERK, "listed", 2)),
    ("S2 every coordinator gives the same account", lambda r: put(r.line(CLERK, "call", 2), 4, dict(r.account, reconciled=False))),
    ("S2 every coordinator gives the same account", lambda r: r.drop(CLERK, "call", 2)),
    ("S3 409 only for other content", lambda r: rivals(r, status=409)),
    ("S5 back by itself", lambda r: r.add(RIG, S, "neverready", "c0")),
    ("S5 acknowledged in the end", lambda r: rivals(r, id="made-1/p", status=503, hint=9)),
    ("S5 a sound majority acknowledges", lambda r: (r.fault("c1", "kill", 3, 30), rivals(r, t=15 * S))),
    ("S6 not ready while no report can be acknowledged", lambda r: (r.fault("c1", "kill", 6, 19), r.fault("c2", "cut", 6, 19), r.add(CLERK, 9 * S, "ready", 0, 9 * S, 200))),
    ("S7 no sealed report is missing", lambda r: setattr(r, "rows", [(2, "c/a")])),
    ("S7 each row is in its place, once", lambda r: setattr(r, "rows", [(1, "made-0/p")] * 2)),
    ("S7 each row is in its place, once", lambda r: setattr(r, "rows", [(1, "c/a")])),
    ("S8 webhooks are signed and right", lambda r: put(r.line(CLERK, "webhook"), 9, "unsigned")),
    ("S7 no sealed report is missing", lambda r: setattr(r, "rows", [])),
    ("S8 webhooks are signed and right", lambda r: put(r.line(CLERK, "webhook", 4), 8, 8)),
    ("S8 each join is told", lambda r: r.drop(CLERK, "webhook", 0)),
    ("S8 each hang-up is told", lambda r: r.drop(CLERK, "webhook", 1)),
    ("S8 a leave pairs with a join", lambda r: put(r.line(CLERK, "webhook", 1), 6, "other")),
    ("S8 a leave pairs with a join", lambda r: put(r.line(CLERK, "history", 1), 6, 1)),
    ("S8 a reason is unknown only after the majority was lost", lambda r: put(r.line(CLERK, "history", 1), 7, "hung_up?")),
    ("S8 copies of a leave give one reason", lambda r: r.add(CLERK, *r.line(CLERK, "history", 1)[:7], "filed", 21 * S)),
    ("S8 a stay leaves before it returns", lambda r: r.place("x", "t", 2 * S, 3 * S, returns=1)),
    ("S8 a stay whose report is stored has left", lambda r: r.drop(CLERK, "history", 1)),
    ("S8 each stored report is told", lambda r: r.drop(CLERK, "webhook", 4)),
    ("X5 a tool is given what was sent, in order, once", lambda r: put(r.tools()[5], 4, 6)),
    ("X5 a tool is given what was sent, in order, once", lambda r: r.add("tools/c.b", *r.tools()[5])),
    ("X1 X2 X4 an attack fails", lambda r: r.add(RIG, S, "attack", "forgery", 1, "-", "it_played")),
    ("X3 a key that is replaced keeps nobody in a call", lambda r: (r.add(RIG, 3, "expect", "c.b.2", "stolen"), r.add(RIG, 9 * S, "distrusted"))),
    ("X3 a key that is replaced lets nobody in", lambda r: (r.add(RIG, 3, "expect", "c.b.2", "stolen"), r.add(RIG, -S, "distrusted"))),
    ("X3 a key that is replaced files no report", lambda r: (r.add(RIG, 3, "expect", "c.b.2", "stolen"), r.add(RIG, 9 * S, "distrusted"))),
    ("X3 a key that is replaced files no report", lambda r: (r.add(RIG, 3, "expect", "c.b.2", "stolen"), r.drop(B, "accepted"))),
    ("X5 a tool is given each reference first", lambda r: put(r.tools()[5], 1, "hidden")),
    ("X5 a tool is given nothing late", lambda r: put(r.tools()[29], 0, 4321 * MS)),
    ("X5 a tool's media resumes", lambda r: [put(l, 1, "hidden") for l in r.tools()[10:]]),
    ("X5 a tool's media resumes", lambda r: [l.append(1) for l in r.tools()[10:]]),
    ("X5 a tool's report is stored once", lambda r: (r.tools(), r.drop(CLERK, "listed", 3))),
    ("N5 each end is told how a file ended", lambda r: (r.file(), r.drop(B, "offered"))),
    ("N5 each end is told how a file ended", lambda r: (r.file(), r.drop(A, "taken"))),
    *[("N5 a file fails only for a true reason", lambda r, how=how: put(r.file()[3], 3, how)) for how in ("left", "refused", "cancelled", "checksum")],
    ("N5 a file does not stall", lambda r: put(r.file()[0], 0, -60 * S)),
    ("N5 a file is offered once, as it was sent", lambda r: r.add(A, *r.file()[1])),
    ("N5 a file is offered once, as it was sent", lambda r: put(r.file()[0], 3, "x")),
    ("N5 a file is offered once, as it was sent", lambda r: put(r.file()[1], 3, "x")),
    ("N5 a file is whole, or short and failed", lambda r: put(r.file()[2], 4, 8)),
    ("N5 a file is whole, or short and failed", lambda r: put(r.file()[2], 5, "other")),
    ("N5 a file is whole, or short and failed", lambda r: put(r.file()[2], 3, "left")),
    ("N5 a file that is said to be sent was read", lambda r: put(r.file()[2], slice(3, 5), ["cancelled", 4])),
    ("N6 a recording has only what its party captured", lambda r: put(r.recording()[5], 4, 999)),
    ("N6 a recording has only what its party captured", lambda r: put(r.recording()[5], 2, "x")),
    ("N6 a recording is in order, once", lambda r: put(r.recording()[5], 4, 4)),
    ("N6 a party is told before it is recorded", lambda r: (r.recording(), put(r.line(B, "recorder"), 0, S + 401 * MS))),
    ("N6 a party is told before it is recorded", lambda r: (r.recording(), r.add(B, 20 * S, "peer", "r", 1))),
    ("N6 a recording has all that its ledger says was played", lambda r: (r.recording(), r[FILM].pop())),
    ("N6 B5 a recording has no gap over 1.5 s", lambda r: (r.recording(), put(r, FILM, r[FILM][:-32]))),
    *[("N6 sound and picture are in step", lambda r, ms=ms: [put(l, 0, l[0] + ms * MS) for l in r.recording()]) for ms in (46, -126)],
    ("the record has something to check", lambda r: [put(r, file, [l for l in r[file] if l[1] not in ("cap", "play")]) for file in (A, B)]),
]


class TestCheck(unittest.TestCase):
    def test_a_sound_record_breaks_nothing(self):
        (r := Record()).tools()
        r.screen()
        r.capped(104)
        self.assertEqual(r.broken(), [])

    def test_a_sound_file_and_recording_break_nothing(self):
        (r := Record()).file()
        r.recording()
        self.assertEqual(r.broken(), [])

    def test_one_that_takes_the_slot_of_one_that_has_ended_is_no_fifth(self):
        (r := Record()).swap()
        self.assertNotIn("C10 no fifth party is heard", r.broken())

    def test_a_lead_that_passes_is_no_leak(self):
        (r := Record()).goroutines([-101, 95, 94], [93, -101, 93])
        r.unhurried()
        self.assertEqual(r.broken(), [])

    def test_the_time_with_no_relay_is_added_to_a_failover(self):
        (r := Record()).unhurried()
        r.fault("east-0", "kill", 5, 5.5)
        r.blank(5, 6.9)
        self.assertEqual([name for name in r.broken() if name[:3] in ("B5 ", "C6 ")], [])

    def test_a_name_that_rejoins_has_five_seconds_to_meet(self):
        (r := Record()).meet_late(40)
        self.assertEqual([name for name in r.broken() if name.startswith("B3 ")], [])

    def test_a_gap_excuses_only_a_call_that_a_loss_could_have_touched(self):
        for lost in True, False:
            (r := Record()).account.update(reconciled=False, partial=True, gaps=[{}])
            r.add(CLERK, 9, "webhook", "events.lost", "id", "-", "-", "-", "-", 0, "-")
            if lost:
                r.fault("c0", "wipe", 5, 6)
            self.assertEqual("B4 a call in which all lived reconciles in the store" in r.broken(), not lost)

    def test_an_empty_record_of_the_lab_is_caught(self):
        with tempfile.TemporaryDirectory() as folder:
            lab.convert(folder, folder + "/audit")
            self.assertEqual(broken(folder + "/audit"), ["the record has something to check"])

    def test_the_labs_spoiled_records_are_caught(self):
        self.assertEqual(broken_in_the_lab(lambda play: [play]), [])
        for check, spoil in [
            ("B2 deadline", lambda play: [dict(play, t_us=3401 * MS)]),
            ("B1 B6 in order, once", lambda play: [play, play]),
            ("C1 real", lambda play: [dict(play, sum="t")]),
            ("B3 never two verdicts", lambda play: [play, dict(play, ev="lost")]),
            ("C4 a confirmed ledger is right", lambda play: [dict(play, ev="lost")]),
        ]:
            self.assertIn(check, broken_in_the_lab(spoil))

    def test_each_spoiled_record_is_caught(self):
        for i, (check, spoil) in enumerate(SPOILERS):
            with self.subTest(check, i=i):
                spoil(r := Record())
                self.assertIn(check, [name.split(" (")[0] for name in r.broken()])

    def test_every_check_has_a_spoiler(self):
        checks = {name.split(" (")[0] for name in re.findall(r'hold\(f?"([^"]+)"', SOURCE)}
        self.assertEqual(checks - {check for check, _ in SPOILERS}, set())


if __name__ == "__main__":
    unittest.main(warnings="ignore")
