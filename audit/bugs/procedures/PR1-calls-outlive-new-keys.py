#!/usr/bin/env python3
"""All the keys are replaced while two parties talk directly, and the call is then ended. With --control everything is only restarted."""
from prrig import *

hooks = Receiver()
k = Cluster(relays=2, flags=["--webhook", hooks.url])
parties = [k.party("visit", who) for who in "ab"]
assert until(lambda: all(plays(p) and "direct" in p.log(1) for p in parties), 30)
[p.stop() for p in k.nodes + k.relays] if CONTROL else new_keys(k)
for r in k.relays:
    r.start()
k.start()
time.sleep(5)
ended = k.ask(k.nodes[0], "DELETE", "/v1/live/visit?as_of=%d" % time.time())[0]
assert ended == 204, ended
time.sleep(360 if "--long" in sys.argv else 20)
talking = all(p.p.poll() is None and plays(p) for p in parties)
say("still talking:", talking, " untold:", k.ask(k.nodes[0], "GET", "/v1/live/visit?untold=true"), " live:", k.ask(k.nodes[0], "GET", "/v1/live")[1],
    " leaves:", [e["data"]["reason"] for e in hooks.events if e["type"] == "party.left"])
verdict(talking, "parties of the replaced keys talk on after party.left and a 204, and nothing lists them")
