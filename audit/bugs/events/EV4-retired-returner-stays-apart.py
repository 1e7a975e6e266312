#!/usr/bin/env python3
"""A party of a retired key sleeps, loses its place to a namesake, and comes back. It never meets one who joined meanwhile with the visit's `since`."""
import os, sys
sys.dont_write_bytecode = True
sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "core"))
from corerig import *
k = Cluster()
cli("keys", "new", "--keys", "other")
old, new = Signer("keys/backend"), Signer("other/backend")

def add(file: str, folder: str) -> None:
    for n in k.nodes: sh(f"cat {folder}/coordinator/backends.pem >> {n.name}-keys/{file}")

def case(call: str, retire: bool) -> bool:
    since = int(time.time())
    dial = lambda who, key: k.party(call, who, token=key.token(call=call, sub=who, since=since, ca=old.ca), NoVideo=True, MsgMs=0)
    a, x = dial("a", old), dial("x", old)
    a.met(), sleep(2)
    if retire: add("retired.pem", "keys")
    a.pause(), sleep(7)
    dial("a", new).met().hangup(3000).wait()
    b = dial("b", new).met()
    a.resume(), sleep(20)
    say(f"{call}: b played {len(b.played('a', 'audio'))} of a's sounds; /v1/live has {live(k, call)}; told:", {p.who: told(p, "Apart") for p in (a, b, x)})
    return not b.played("a", "audio")

add("backends.pem", "other")
control, found = case("control", False), case("retired", True)
sys.exit(2 if control else int(found))
