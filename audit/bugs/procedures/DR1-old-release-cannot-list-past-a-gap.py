#!/usr/bin/env python3
"""A restore goes on past a lost file, which is then put back. After going back to d32179ec, the listing gets 503 there.
With --control no file is lost."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", "drills"))
from faults import *


def test():
    old = os.environ.get("OLD") or cluster.DIR + "/old"
    if not os.path.exists(old):
        subprocess.run(["sh", "-c", 'mkdir "$0.src" && git archive d32179ec | tar -x -C "$0.src" && go build -C "$0.src" -o "$0" ./cmd/harborline', old], check=True)
    storage = Storage()
    c = Cluster(1, flags=["--bucket", storage.url, "--seal-after", "1s"])
    [n] = c.nodes
    need(c.tool("reports", "backup", "empty.bak")[0] == 0, "the backup failed")
    for name in "ab":
        fill(c, name, 1)
        wait_sealed(c)
    first = storage.files()[0]
    lost = {} if CONTROL else {first: storage.objects.pop(first)}
    restore(c, "empty.bak")
    c.wait_ready([n.start()])
    storage.objects.update(lost)
    whole = lambda: len(n.listing() or []) == 2
    need(until(whole, 90), "the file was not taken in")
    cluster.BIN = os.path.abspath(old)
    c.wait_ready([n.stop().start()])
    if not until(whole, 15):
        say(n.refusal)
        return True


run(test)
