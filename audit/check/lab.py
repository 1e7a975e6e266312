#!/usr/bin/env python3
"""lab.py RECORDS FOLDER: rewrites the frames and ledgers of `harborline lab` (docs/testing-formats.md) as a record for check.py.

It is how the audit reads browsers, whose pages write that format. Each party must join once, and live to hang up.
"""
import glob, json, os, sys, zlib

KINDS = ["audio", "video"]
NO_AGE = 1 << 40  # the lab does not note Frame.Age


def checksum(line):
    return zlib.crc32(line.get("sum", "").encode())


def captures(lines):
    """Each frame's time, and the reference and checksum of each of its layers."""
    found = {}
    for l in lines:
        if l["ev"] == "capture":
            ref = -1 if l.get("key") or l["kind"] == "audio" else l.get("ref", 0)
            found.setdefault((KINDS.index(l["kind"]), l["frame"]), (l["t_us"], {}))[1][l.get("layer", 0)] = ref, checksum(l)
    return found


def stay(who, lines, runs, captured):
    joined, stopped = lines[0]["t_us"], max([t for t, _ in captured[who].values()], default=lines[0]["t_us"])
    ledgers = [{k: v for k, v in l.items() if k not in ("t_us", "ev", "meeting")} for l in lines if l["ev"] == "ledger"]  # only browsers add the meeting
    yield from [(joined, "join"), (joined, "accepted"), (stopped, "stopping"), (stopped, "hangup", 90000)]
    yield stopped, "report", json.dumps({"ledgers": ledgers}, separators=(",", ":")), "-", 0
    for (kind, n), (t, layers) in captured[who].items():
        yield t, "cap", kind, n, *[word for layer, rest in layers.items() for word in (layer, *rest)]
    for l in lines:
        if l["ev"] == "lost":
            yield l["t_us"], "lost", l["from"], 0, KINDS.index(l["kind"]), l["frame"]
        elif l["ev"] in ("play", "decode"):
            t, frame, layer = l["t_us"], (KINDS.index(l["kind"]), l["frame"]), l.get("layer", 0)
            ref, _ = captured[l["from"]].get(frame, (0, {}))[1].get(layer, (-1, 0))  # only its sender notes that
            yield t, "play", l["from"], runs[l["from"]], 0, *frame, layer, ref, checksum(l), int(l["ev"] == "decode"), l.get("path") or "-", t, NO_AGE, l.get("bytes", 0)


def convert(source, folder):
    parties = {}
    for path in sorted(glob.glob(source + "/*.jsonl")):
        lines = list(map(json.loads, open(path)))
        for i in [i for i, l in enumerate(lines) if l.get("ev") == "join"][:1]:
            parties[lines[i]["party"]] = lines[i:]
    runs, captured = {who: run for run, who in enumerate(parties, 1)}, {who: captures(lines) for who, lines in parties.items()}
    began = min([lines[0]["t_us"] for lines in parties.values()], default=0)
    files = {"rig.log": [(began, word) for word in ("lab", "began", "concluded")], "clerk.log": []}
    for who, lines in parties.items():
        files["rig.log"].append((began, "dial", f"lab.{who}.{runs[who]}", "lab", "-", 0))
        files[f"parties/lab.{who}.{runs[who]}"] = stay(who, lines, runs, captured)
    os.makedirs(folder + "/parties", exist_ok=True)
    for name, lines in files.items():
        with open(f"{folder}/{name}", "w") as f:
            f.writelines(" ".join(map(str, l)) + "\n" for l in lines)


if __name__ == "__main__":
    convert(*sys.argv[1:])
