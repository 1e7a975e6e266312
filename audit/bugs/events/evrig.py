"""../store/cluster.py, with a little more."""
import os, sys
sys.dont_write_bytecode = True
sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "store"))
from cluster import *

CONTROL = "--control" in sys.argv


def traffic(k: Cluster, node: Node, every: float, joined: dict[str, float] | None = None) -> None:
    """Keeps parties joining, in the background."""
    def work() -> None:
        while True:
            p = Party(k, f"busy-{random.getrandbits(40)}", "a")
            if p.join(node, reuse=True) and joined is not None:
                joined[p.call] = time.time()
            time.sleep(every)
    threading.Thread(target=work, daemon=True).start()


def refuse_once(k: Cluster, r: Receiver) -> None:
    """After 4 s of quiet, the receiver answers one request with 500. In a control it takes it."""
    time.sleep(4)
    answers = iter([] if CONTROL else [500])
    r.answer = lambda event: next(answers, 204)
    need(Party(k, "first", "a").join(k.nodes[0]) and until(lambda: r.of("party.joined", call="first"), 10), "no webhook came")
