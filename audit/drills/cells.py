"""A cluster of the last release is upgraded under calls, gains two cells, has members killed and paused, and loses and restores a cell.

All along, parties join, are removed and report through coordinators that are drawn at random, and a reader follows the listing.
Real parties of both releases are then removed through the wrong cell, with and without relays that could tell them.
"""
import cluster
from cluster import *

OLD, NEW = os.environ["OLD"], os.environ["BIN"]
# A party prints its ledgers once it has hung up.
TOLD_WITHIN = 2


class Cell:
    """Has what a Node needs of a Cluster."""

    def __init__(self, first, name):
        self.__dict__.update(first.__dict__)
        self.name, self.dir, self.flags = name, tempfile.mkdtemp(dir=cluster.DIR), ["--cell", name]
        self.nodes = [Node(self, id) for id in range(3)]
        self.url = ",".join(n.addr for n in self.nodes)


class Work:
    def __init__(self, first):
        self.first, self.nodes, self.labels, self.running = first, list(first.nodes), [""], True
        self.stored, self.removed, self.followed, self.wrong, self.after = {}, {}, [], [], ""
        self.threads = [threading.Thread(target=f, daemon=True) for f in [self.visit] * 4 + [self.follow]]
        for t in self.threads:
            t.start()

    def any(self):
        return random.choice(self.nodes)

    def visit(self):
        while self.running:
            call = "v%x%s" % (random.getrandbits(40), random.choice(self.labels))
            p = Party(self.first, call, "tech", issued=int(time.time()) - 5)
            if not p.join(self.any(), 1):
                continue
            if random.random() < 0.3 and self.any().ask("DELETE", f"/v1/live/{call}/tech?as_of={p.issued}")[0] == 204:
                self.removed[call] = time.monotonic()
                if Party(self.first, call, "tech", issued=p.issued).hello(self.any())[1].get("place"):
                    self.wrong.append(f"{call} let a removed party in")
            if until(lambda: p.file(self.any()) == 204, 2):
                self.stored[p.id] = time.monotonic()
                if self.any().ask("GET", "/v1/reports/" + p.id)[0] == 404:
                    self.wrong.append(f"{p.id} was not found")
            time.sleep(0.05)

    def read_on(self):
        status, page = self.any().ask("GET", "/v1/reports?after=" + self.after)
        if status == 200:
            self.followed, self.after = self.followed + [r["id"] for r in page["reports"]], page["next"]
        return status == 200 and not page["more"]

    def follow(self):
        while self.running:
            self.read_on()
            time.sleep(0.2)

    def stop(self):
        self.running = False
        for t in self.threads:
            t.join()


def relay(first, program, name, port, url):
    folder = f"{first.keys}/relays/{name}"
    if not os.path.exists(folder):
        need(cli("keys", "relay", name, "--keys", first.keys, "--advertise", f"127.0.0.1:{port}")[0] == 0, "keys relay")
    return spawn([program, "relay", "--id", name, "--listen", f"127.0.0.1:{port}", "--url", url, "--keys", folder, "--clock-within", "1ms"], f"{first.dir}/{name}.log")


def dial(first, program, url, call, name, *more):
    token = first.backend.token(call=call, sub=name, iat=int(time.time()) - 5)
    return spawn([program, "call", token, "--url", url, "--outbox", tempfile.mkdtemp(dir=first.dir), *more], f"{first.dir}/{call}-{name}.log")


def remove_through_the_wrong_cells(first, one, two, relays, mute):
    """The call is in cell 1, the parties know only cell 0, and the backend asks cell 2."""
    calls = {f"{name}-{int(mute)}@@1": program for name, program in (("old", OLD), ("new", NEW))}
    pairs = {call: [dial(first, program, first.url, call, name) for name in ("out", "stays")] for call, program in calls.items()}
    for call in calls:
        need(until(lambda: len(two.nodes[0].ask("GET", "/v1/live/" + call)[1].get("parties", [])) == 2, 20), call + " did not begin")
    time.sleep(8)
    for r in relays if mute else ():
        r.send_signal(signal.SIGSTOP)
    slow = []
    for call, (out, stays) in pairs.items():
        need(out.poll() is None, call + " ended by itself")
        need(until(lambda: two.nodes[1].ask("DELETE", f"/v1/live/{call}/out?as_of={int(time.time()) - 1}")[0] == 204, 10), "no 204")
        began = time.monotonic()
        told = until(lambda: "Ledgers" in open(f"{first.dir}/{call}-out.log").read(), TOLD_WITHIN, 0.01)
        say(f"{call}: hung up {time.monotonic() - began:.2f} s after the 204" if told else f"{call}: NOT TOLD")
        slow += [] if told and stays.poll() is None else [call]
        stays.send_signal(signal.SIGINT)
    for r in relays:
        r.send_signal(signal.SIGCONT)
    return slow


def drill():
    cluster.BIN = OLD
    first, ports = Cluster(), [free_port(), free_port()]
    relays = [relay(first, OLD, name, port, first.url) for name, port in zip("ab", ports)]
    talking, work = [dial(first, OLD, first.url, "long", name) for name in ("tech", "clinic")], Work(first)
    time.sleep(5)

    cluster.BIN = NEW
    for n in first.nodes:
        n.stop().start()
        first.wait_ready()
    relays[0].terminate(), relays[0].wait()
    relays[0] = relay(first, NEW, "a", ports[0], first.url)
    say("upgraded, but for one relay:", len(work.stored), "reports")

    one, two = Cell(first, "1"), Cell(first, "2")
    everyone = first.nodes + one.nodes + two.nodes
    with open(first.keys + "/coordinator/cells.yaml", "w") as f:
        json.dump({"cells": {name: {"peers": c.url.split(",")} for name, c in (("0", first), ("1", one), ("2", two))}, "labels": {"1": ["1"], "new": ["1", "2"]}}, f)
    for n in one.nodes + two.nodes:
        n.start("--bootstrap")
    relays[1].terminate(), relays[1].wait()
    relays[1] = relay(first, OLD, "b", ports[1], ",".join(n.addr for n in everyone))
    need(until(lambda: first.tool("status")[0] == 0, 60, 1), first.tool("status")[1])
    work.nodes, work.labels = everyone, ["", "@@1", "@@new"]
    say("it has three cells:", len(work.stored), "reports")

    wrong = remove_through_the_wrong_cells(first, one, two, relays, False) + remove_through_the_wrong_cells(first, one, two, relays, True)
    for n in random.sample(everyone, 6):
        if random.random() < 0.5:
            n.kill()
            time.sleep(3)
            n.start()
        else:
            n.p.send_signal(signal.SIGSTOP)
            time.sleep(3)
            n.p.send_signal(signal.SIGCONT)
        first.wait_ready(everyone)
    work.stop()
    need(until(work.read_on, 30), "the listing has no end")
    say("after the faults:", len(work.stored), "reports,", len(work.removed), "removals,", len(work.followed), "followed")
    wrong += work.wrong + [id + " was not listed" for id in set(work.stored) - set(work.followed)]
    wrong += ["some were listed twice"] * (len(set(work.followed)) < len(work.followed))

    need(first.tool("reports", "backup", first.dir + "/backup")[0] == 0, "backup")
    for n in one.nodes:
        n.kill().wipe()
    meanwhile = Work(first)
    meanwhile.nodes = first.nodes + two.nodes
    time.sleep(10)
    need(cli("reports", "restore", first.dir + "/backup.cell-1", "--data", one.nodes[0].data)[0] == 0, "restore")
    served = len(meanwhile.stored)
    for n in one.nodes:
        n.start()
    need(until(lambda: first.tool("status")[0] == 0, 60, 1), first.tool("status")[1])
    meanwhile.stop()
    listed = {r["id"] for r in need(until(two.nodes[0].listing, 30), "no listing")}
    say("restored cell 1; meanwhile the others stored", served, "reports;", len(listed), "are listed")
    wrong += meanwhile.wrong + [id + " is lost" for id in {*work.stored, *meanwhile.stored} - listed] + ["the others did not serve"] * (not served)
    for call in work.removed:
        again = Party(first, call, "tech", issued=int(time.time()) - 3600)
        if until(lambda: again.hello(random.choice(everyone))[1].get("refused") or again.place, 20) != "removed":
            wrong.append(call + " has forgotten its removal")
    wrong += ["the long call ended"] * any(p.poll() is not None for p in talking)
    say("wrong:", wrong[:10])
    return wrong


run(drill)
