#!/usr/bin/env python3
"""GA5, where the leader saved no witness. All three are killed under load, the leader 0.3 s later; or with OLD=binary, that release is stopped cleanly.
The leader's disk is filled and all start. In the control a follower's is."""
import sys
sys.dont_write_bytecode = True
from rig import *


def play(node) -> bool:
    new, old = cluster.BIN, os.environ.get("OLD")
    cluster.BIN = old or new
    c = Cluster(node=node)
    leader = c.leader("store")
    followers = [n for n in c.nodes if n is not leader]
    end = Node.stop if old else Node.kill
    [end(n) for n in followers]
    threading.Thread(target=Party(c, "late", "p").file, args=(leader,), daemon=True).start()
    time.sleep(0.3)
    end(leader)
    full = followers[0] if CONTROL else leader
    fill_disk(full)
    cluster.BIN = new
    for n in c.nodes:
        n.start()
    p = Party(c, "call", "p")
    taken = until(lambda: any(p.file(n) == 204 for n in c.nodes), 30, 1)
    say("acknowledged within 30 s:", taken, why(followers[1]))
    os.remove(full.disk + "/other")
    say("with room:", until(lambda: p.file(followers[1]) == 204, 30))
    return not taken


with_small_disks(play)
