#!/usr/bin/env python3
"""With the only backend key retired, every join is refused and the coordinator says so, yet /readyz is 200. With --control it is not retired."""
from evrig import *


def test() -> bool:
    k = Cluster()
    if not CONTROL:
        shutil.copy(k.keys + "/coordinator/backends.pem", k.keys + "/coordinator/retired.pem")
    time.sleep(4)
    n = k.nodes[0]
    joins, ready = Party(k, "visit", "a").join(n, 3), n.ask("GET", "/readyz")[0]
    say("joins:", joins, "/readyz:", ready, "roster_ready:", n.metric("roster_ready"), n.ask("GET", "/v1/status")[1].get("troubles"))
    return ready == 200 and not joins


run(test)
