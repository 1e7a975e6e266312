"""score.py RUN...: scores each run, keeps that in its score.json, and prints a table. docs/quality.md explains the columns."""

import json
import sys
from concurrent.futures import ProcessPoolExecutor
from itertools import pairwise
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray
from pesq import PesqError, pesq
from scipy import signal
from stages import STREAMS, av1_share, notes

Array = NDArray[Any]
Facts = dict[str, Any]
Scores = dict[str, float]

WIDTH, HEIGHT, FRAMES, TICK_MS = 1280, 720, 300, 1000 / 30
FREEZE_MS, HELD_MS = 200, 100
RATE, STEP, LONGEST_LAG = 16000, 160, 400  # sound is compared in steps of 10 ms
# Each column's digits after the point.
COLUMNS = {"psnr": 2, "live": 2, "lines": 0, "av1%": 0, "fps": 1, "frozen%": 2, "gap_ms": 0, "video_ms": 0, "first_s": 1,
           "pesq": 2, "lost%": 1, "sound_ms": 0, "sound_p95": 0, "kbps": 0, "cores": 2}


def open_film(path: Path) -> Array:
    with path.open("rb") as file:
        header = len(file.readline())
    return np.memmap(path, np.uint8, "r", header).reshape(FRAMES, -1)[:, len("FRAME\n"):][:, :WIDTH * HEIGHT]


def stretched(frame: Array) -> Array:
    """The sender may trim two columns before it scales. Nobody would see that, but PSNR would."""
    x = (np.arange(WIDTH) + 0.5) * (WIDTH - 2) / WIDTH - 0.5
    left = np.clip(x, 0, None).astype(int)
    part = (x - left).astype(np.float32)
    return np.asarray(frame[:, left] * (1 - part) + frame[:, left + 1] * part + 0.5, np.uint8)


def error(a: Array, b: Array) -> float:
    return float(np.mean(np.square(a.astype(np.float32) - b)))


def psnr(source: Array, seen: Array) -> float:
    source = source.reshape(HEIGHT, WIDTH)
    if error(stretched(source[::8]), seen[::8]) < error(source[::8], seen[::8]):
        source = stretched(source)
    return float(10 * np.log10(255**2 / error(source, seen)))


def picture(run: Path, facts: Facts, sender: str, receiver: str) -> Scores:
    start, end, film = facts["from"], facts["until"], open_film(Path(facts["media"], "film.y4m"))
    captures, lines = notes(run / f"{sender}.page", "capture"), notes(run / f"{receiver}.page", "lines")
    paints, samples = (notes(run / f"{receiver}.screen", what) for what in ("paint", "sample"))
    if not len(samples):
        return {"frozen%": 100}

    def captured(t: float, number: float) -> float:
        """The camera is regular, so a frame that the page did not note is dated by the next that it did."""
        recent = captures[(captures[:, 0] <= t) & (captures[:, 0] > t - 0.9 * FRAMES * TICK_MS)]
        ahead = (recent[:, 1] - number) % FRAMES
        return float(recent[ahead.argmin(), 0] - ahead.min() * TICK_MS)

    scored = paints[paints[:, 0] >= start]
    gaps = np.diff([start, *scored[:, 0], end])
    own, live = [], []
    for (t, number), seen in zip(samples, np.memmap(run / f"{receiver}.luma", np.uint8, "r").reshape(-1, HEIGHT, WIDTH), strict=True):
        own.append(psnr(film[int(number)], seen))
        held = t - paints[np.searchsorted(paints[:, 0], t, "right") - 1, 0]
        live.append(psnr(film[int(number + held / TICK_MS) % FRAMES], seen) if held > HELD_MS else own[-1])
    return {
        "psnr": float(np.mean(own)), "live": float(np.mean(live)), "lines": lines[lines[:, 0] >= start, 1].mean(),
        "av1%": 100 * av1_share(run, sender, start), "fps": len(scored) * 1000 / (end - start),
        "frozen%": 100 * gaps[gaps > FREEZE_MS].sum() / (end - start), "gap_ms": gaps.max(),
        "video_ms": float(np.median([t - captured(t, number) for t, number in scored])), "first_s": (paints[0, 0] - facts["start"]) / 1000,
    }


def load(path: Path, start: float, end: float) -> Array:
    first = int((start - float(Path(f"{path}.start").read_text())) * 48)
    return np.asarray(signal.resample_poly(np.fromfile(path, np.int16)[first:first + int((end - start) * 48)].astype(float), 1, 3))


def bands(sound: Array) -> Array:
    """Levels in 15 bands of a third of an octave, at each step."""
    hz, _, spectrum = signal.stft(sound, RATE, nperseg=2 * STEP, noverlap=STEP, nfft=512)
    edges = 150 * 2 ** ((np.arange(16) - 0.5) / 3)
    return np.array([np.sqrt((abs(spectrum[(hz >= low) & (hz < high)]) ** 2).sum(0)) for low, high in pairwise(edges)])


def align(said: Array, heard: Array) -> Array:
    """The delay of each step, in steps: the cheapest path, where a change has a price. From 20 dB under the speech, all levels are alike."""
    floor = np.sqrt(np.mean(said**2)) / 10
    a, b = np.log(said + floor), np.log(np.pad(heard, ((0, 0), (0, LONGEST_LAG + said.shape[1]))) + floor)
    lags = np.arange(LONGEST_LAG)
    price = 3 * (lags[:, None] != lags) + 0.3 * abs(lags[:, None] - lags)
    total, back = np.zeros(LONGEST_LAG), []
    for t in range(a.shape[1]):
        ways = total + price
        back.append(ways.argmin(1))
        total = ways.min(1) + abs(b[:, t:t + LONGEST_LAG] - a[:, t:t + 1]).mean(0) * 2
    path = [total.argmin()]
    for step in back[:0:-1]:
        path.append(step[path[-1]])
    return np.array(path[::-1])


def sound(run: Path, facts: Facts, sender: str, receiver: str) -> Scores:
    start, end = facts["from"], facts["until"] - 1000
    said, heard = load(run / f"{sender}-mouth.pcm", start, end), load(run / f"{receiver}-ear.pcm", start, end + 2000)
    a, b = bands(said), bands(heard)
    lag = align(a, b)
    place = np.arange(len(lag)) + lag
    loud, got = (a**2).sum(0), np.pad((b**2).sum(0), (0, LONGEST_LAG))[place]
    speech = loud > np.percentile(loud, 90) / 100
    # Speech is missing where it comes 15 dB too quiet, or is skipped to catch up.
    missing = speech & ((got < loud / 32) | (place <= np.maximum.accumulate(np.r_[-1, place[:-1]]) - 3))
    piece, scores = RATE * 22 // 3, []
    for at in range(0, len(said) - piece + 1, piece):
        shift = STEP * int(np.median(lag[at // STEP:(at + piece) // STEP]))
        score = pesq(RATE, said[at:at + piece], heard[at + shift:at + shift + piece], "wb", PesqError.RETURN_VALUES)
        scores.append(np.fmax(score, 1))  # silence has no score
    return {"pesq": float(np.mean(scores)), "lost%": 100 * missing.sum() / speech.sum(),
            "sound_ms": 10 * float(np.median(lag[speech])), "sound_p95": 10 * float(np.percentile(lag[speech], 95))}


def score(run: Path) -> dict[str, Scores]:
    kept = run / "score.json"
    if not kept.exists():
        facts = json.loads((run / "run.json").read_text())
        with ProcessPoolExecutor(4) as pool:
            work = {way: [pool.submit(part, run, facts, *ends) for part in (picture, sound)] for way, ends in STREAMS.items()}
        kept.write_text(json.dumps({way: facts[way] | seen.result() | heard.result() for way, (seen, heard) in work.items()}))
    return dict(json.loads(kept.read_text()))


def main(runs: list[Path]) -> None:
    print(" " * 26, *(f"{name:>7}" for name in COLUMNS))
    for run in runs:
        ways = score(run)
        ways["mean"] = {name: float(np.mean([way.get(name, np.nan) for way in ways.values()])) for name in COLUMNS}
        for way, scores in ways.items():
            print(f"{run.name[:21]:21} {way:4}", *(f"{scores.get(name, np.nan):{max(len(name), 7)}.{digits}f}" for name, digits in COLUMNS.items()))


if __name__ == "__main__":
    main([Path(run) for run in sys.argv[1:]])
