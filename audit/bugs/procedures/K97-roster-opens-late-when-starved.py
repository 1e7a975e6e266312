#!/usr/bin/env python3
"""Two disks of three are lost, and the third coordinator is dead. The two are stopped in turn for a second, as if short of CPU.
A new call then waits over 15 s for its place. With --control neither is stopped."""
import itertools, os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", "drills"))
from faults import *


def starve(nodes):
    for n in itertools.cycle(nodes):
        n.p.send_signal(signal.SIGSTOP)
        time.sleep(1)
        n.p.send_signal(signal.SIGCONT)
        time.sleep(0.25)


def test():
    c = Cluster()
    need(Party(c, "before", "p").join(c.nodes[0]), "the first call did not start")
    c.close()
    emptied, began = [n.wipe().start() for n in c.nodes[:2]], time.monotonic()
    if not CONTROL:
        threading.Thread(target=starve, args=[emptied], daemon=True).start()
    calls = itertools.count()  # each has a new token, since an old one waits for the store
    need(until(lambda: Party(c, f"after{next(calls)}", "p").hello(emptied[0])[1].get("place"), 120), "the roster never opened")
    took = time.monotonic() - began
    say(f"a place came after {took:.1f} s")
    return took > 15


run(test)
