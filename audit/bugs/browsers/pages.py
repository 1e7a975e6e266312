"""Plays a call between two Chromiums in the lab. A script exits with 1 if its bug shows, 0 if not, and 2 if it could not run."""
import json, os, subprocess, sys, tempfile, traceback

CONTROL = "--control" in sys.argv


def run(shows):
    try:
        sys.exit(int(shows()))
    except Exception:
        traceback.print_exc()
        sys.exit(2)


def longest_stand(networks, seconds, trace=""):
    """The most seconds between two pictures at either end, after the first five. The nurse has those networks, which may name trace.csv."""
    wire = {"kbps": 25000, "delay": "4ms"}
    scenario = {
        "name": "pages", "duration": f"{seconds}s", "relays": [{"id": "a", "region": "eu", "capacity": 10}],
        "parties": [{"id": "nurse", "region": "eu", "networks": networks}, {"id": "doctor", "region": "eu", "networks": [{"name": "wire", "up": wire, "down": wire}]}],
        "core": [{"between": ["nurse", "doctor"], "blocked": True}],
    }
    with tempfile.TemporaryDirectory() as folder:
        for name, text in {"call.yaml": json.dumps(scenario), "trace.csv": trace}.items():
            with open(f"{folder}/{name}", "w") as file:
                file.write(text)
        # Its verdict is on other promises too, so it is not used.
        subprocess.run([os.environ["BIN"], "lab", f"{folder}/call.yaml", "--out", f"{folder}/out", "--browsers", "chromium,chromium"])
        stands = []
        for party in "nurse", "doctor":
            with open(f"{folder}/out/{party}.jsonl") as file:
                times = [line["t_us"] / 1e6 for line in map(json.loads, file) if line["ev"] == "paint"]
            stands.append(max(b - a for a, b in zip(times, times[1:]) if a > times[0] + 5))
    print("the longest stands, in seconds:", stands)
    return max(stands)
