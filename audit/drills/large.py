"""large [REMOVALS REPORTS]: upgrades a large store from the release $OLD, refills a disk, restores the old release's backup, and goes back."""
from concurrent.futures import ThreadPoolExecutor
from faults import *

REMOVALS, REPORTS = map(int, sys.argv[1:] or (1_000_000, 100_000))


def drill():
    new, cluster.BIN = cluster.BIN, os.path.abspath(os.environ["OLD"])
    c, now, wrong = Cluster(), int(time.time()), []
    with ThreadPoolExecutor(50) as pool:
        ids = sorted(p.id for some in pool.map(lambda i: fill(c, f"r{i}-", REPORTS // 50, c.nodes[i % 3]), range(50)) for p in some)
    say(len(ids), "reports")
    delete_all(c, (f"/v1/live/visit-{i}?as_of={now - REMOVALS + i}" for i in range(REMOVALS)))
    say(REMOVALS, "removals")
    need(c.tool("reports", "backup", "old.bak", timeout=600)[0] == 0, "the backup failed")
    cluster.BIN = new

    def start(what, *nodes):
        began = time.monotonic()
        for n in nodes:
            n.stop().start()
        need(until(lambda: Party(c, f"new-{random.random()}", "p").join(nodes[-1], 1), 300), "no new token joins")
        joined = time.monotonic() - began
        c.wait_ready(seconds=300)
        say(f"{what}: a new token joins after {joined:.1f} s, and all are ready after {time.monotonic() - began:.1f} s")

    def check():
        for n in c.nodes:
            if sorted(e["id"] for e in until(n.listing, 60) or []) != ids:
                wrong.append(f"the listing of {n.id}")
            for i in {0, REMOVALS - 1, *random.sample(range(REMOVALS), 100)}:
                p = Party(c, f"visit-{i}", "p", issued=now - REMOVALS + i)
                if p.hello(n) and p.place:
                    wrong.append(f"{p.id} joins at {n.id}")
            if not Party(c, f"new-{random.random()}", "p", issued=now - REMOVALS).join(n):
                wrong.append(f"a token as old, but not removed, does not join at {n.id}")
        say("wrong:", wrong[:10])

    for n in c.nodes:
        start(f"upgrade of {n.id}", n)
    check()
    start("refill", c.nodes[2].kill().wipe())
    start("restart after it", c.nodes[2])
    start("restart of all", *[n.kill() for n in c.nodes])
    check()
    restore(c, "old.bak")
    say("restored")
    start("restore", *c.nodes)
    start("restart after it", c.nodes[2])
    check()
    cluster.BIN = os.path.abspath(os.environ["OLD"])
    for n in c.nodes:
        start(f"going back on {n.id}", n)
    check()
    return wrong


run(drill)
