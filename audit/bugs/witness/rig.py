"""GA1's beginning, and its check."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "disks"))
from faults import *


def on_two_disks(c: Cluster) -> tuple[Node, Node, Node, list[Party]]:
    """The leader and one other acknowledge 50 reports. All are then down, and that other's disk is from before them."""
    witness = c.leader("store")
    old, away = [n for n in c.nodes if n is not witness]
    away.stop()
    old.pause(), time.sleep(0.1), shutil.copytree(old.data, c.dir + "/image"), old.resume()
    parties = fill(c, "kept", 50, witness)
    witness.kill(), old.kill()
    if "--no-rollback" not in sys.argv:
        shutil.copytree(c.dir + "/image", old.wipe().data)
    return witness, old, away, parties


def lost(c: Cluster, parties: list[Party]) -> bool:
    until(lambda: all(n.ready() for n in c.nodes), 30)
    seen = [reads(n, parties) for n in c.nodes]
    say("in the end the three give", seen, "; reports status exits", c.tool("reports", "status")[0])
    return any(404 in counts for counts in seen)
