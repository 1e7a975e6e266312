"""stages.py RUN...: where a frame's time went, and where the CPU did. Both ways and all the runs are pooled. See docs/quality.md."""

import json
import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

Record = dict[str, Any]

STREAMS = {"up": ("field", "desk"), "down": ("desk", "field")}
PICTURE = ["camera to its stamp", "encode", "sender's queue and link", "buffer", "decode", "wait for sound", "draw, and to the screen"]
SOUND = ["to the Worker, and encode", "sender's queue and link", "wait for an earlier frame", "decode", "buffer"]
# A thread belongs to the first part whose pattern is in its name.
PARTS = {"Worker": "DedicatedWorker", "codecs": "renderer/ThreadPool(Foreg|Prese)|CodecWorker|dav1d", "compositor": "^gpu|Compositor|VideoFrameCompo",
         "WebRTC": "WebRTC_|ThreadPoolAudio", "sockets and messages": "^network|renderer/Chrome_ChildIOT", "worklet": "Realtime_Audio",
         "sound card": "^audio|Audio(In|Out)put", "camera": "^video_capture|^browser", "page": "renderer/chromium", "the rest": ""}


def values(path: Path, what: str) -> list[list[str]]:
    """The time and the value of each line of one kind."""
    return [line.split(" ", 2)[1:] for line in path.read_text().splitlines() if line.startswith(what + " ")]


def notes(path: Path, what: str) -> NDArray[Any]:
    return np.array(values(path, what), float).reshape(-1, 2)


def records(run: Path, party: str, start: float) -> list[Record]:
    return [record for _, line in values(run / f"{party}.page", "record") if (record := json.loads(line))["t_us"] >= 1000 * start]


def av1_share(run: Path, sender: str, start: float) -> float:
    return float(np.mean([record["codec"] == "av1" for record in records(run, sender, start) if "codec" in record] or [0]))


def journeys(run: Path, sender: str, receiver: str, start: float) -> Iterator[tuple[str, list[str], list[float]]]:
    """For each frame that was played: its kind, its stages, and when each began and the last ended, in ms."""
    sent = {(r["kind"], r["frame"]): r for r in records(run, sender, start) if r["ev"] == "capture"}
    got = [r for r in records(run, receiver, start) if r.get("from") == sender]
    painted = {r["frame"]: r["t_us"] for r in got if r["ev"] == "paint"}
    filmed, shown = notes(run / f"{sender}.page", "capture"), notes(run / f"{receiver}.screen", "paint")
    for play in (r for r in got if r["ev"] == "play" and (r["kind"], r["frame"]) in sent):
        capture = sent[play["kind"], play["frame"]]
        times = [us / 1000 for us in (capture["t_us"], capture["encoded_us"], play["whole_us"], play["t_us"], play["decoded_us"])]
        if play["kind"] == "audio":
            yield "sound", SOUND, [*times, play["begun_us"] / 1000]
        elif play["frame"] in painted:
            at, number = filmed[abs(filmed[:, 0] - times[0]).argmin()]
            for seen in shown[(shown[:, 1] == number) & (shown[:, 0] > at) & (shown[:, 0] < at + 1000), 0][:1]:
                yield "picture", PICTURE, [at, *times, painted[play["frame"]] / 1000, seen]


def stage_times(runs: list[Path]) -> dict[str, list[float]]:
    spans = defaultdict(list)
    for run in runs:
        start = json.loads((run / "run.json").read_text())["from"]
        for sender, receiver in STREAMS.values():
            for kind, stages, times in journeys(run, sender, receiver, start):
                for stage, ms in zip([*stages, "all"], [*np.diff(times), times[-1] - times[0]], strict=True):
                    spans[f"{kind}: {stage}"].append(ms)
    return dict(sorted(spans.items(), key=lambda span: span[0].split(":")[0]))


def cores_by_part(runs: list[Path]) -> dict[str, NDArray[Any]]:
    """The cores that the field party's browser used, and those that it waited for."""
    cores = {part: np.zeros(2) for part in PARTS}
    for run in runs:
        for name, ran, waited, _ in map(str.split, (run / "field.threads").read_text().splitlines()):
            cores[next(part for part, pattern in PARTS.items() if re.search(pattern, name))] += np.array([ran, waited], float) / len(runs)
    return cores | {"all": np.sum(list(cores.values()), 0)}


def main(runs: list[Path]) -> None:
    print(f"{'ms':36} frames  median     99%")
    for stage, ms in stage_times(runs).items():
        print(f"{stage:36}{len(ms):7}", *(f"{x:7.1f}" for x in np.percentile(ms, [50, 99])))
    print(f"\n{'cores':43}    used  waited")
    for part, cores in cores_by_part(runs).items():
        print(f"{part:43}", *(f"{x:7.2f}" for x in cores))


if __name__ == "__main__":
    main([Path(run) for run in sys.argv[1:]])
