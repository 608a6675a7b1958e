"""Three velocity moments of a float64 field, with 48 MiB on each rank, and an alert on the first.

The ranks sum their own blocks, so the links carry little. `report` exits with 1 on a wrong answer.
A block counts from 1 to 7 through its memory, and its first element is drawn for each rank and step.
"""

import argparse
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import tailrace
from benchmarks.machines import notes
from benchmarks.moments import PLANE, VELOCITIES, weights
from benchmarks.rig import milliseconds

SHAPE = (*PLANE, 16, *VELOCITIES)
BURST = 990.5
"""The alert fires where the density exceeds what a first element of this size gives."""
PATIENCE_S = 180.0


def pattern() -> np.ndarray:
    return np.resize(np.arange(1.0, 8), SHAPE)


def first_elements(step: int, size: int) -> np.ndarray:
    return np.random.default_rng(step).integers(1, 1000, size)


def ranks(options: argparse.Namespace) -> None:
    """The ranks of one process take turns with one array."""
    f, path = pattern(), options.out / f"moment-puts-{options.first}.notes"
    bridges = {}
    for rank in range(options.first, options.first + options.count):
        whole, start = (SHAPE[0] * options.size, *SHAPE[1:]), (SHAPE[0] * rank, 0, 0, 0, 0)
        arrays = {"f": tailrace.Block(whole, start, SHAPE, "float64")}
        bridges[rank] = tailrace.Bridge(
            options.address, rank=rank, size=options.size, arrays=arrays, launch="moments"
        )
    for step in range(options.steps):
        drawn, stalls_s = first_elements(step, options.size), []
        time.sleep(max(0.0, options.start_at + step * options.period - time.time()))
        for rank, bridge in bridges.items():
            f.flat[0] = drawn[rank]
            began = time.perf_counter()
            bridge.put({"f": f}, time=step)
            stalls_s.append(time.perf_counter() - began)
        notes.write(path, step=step, stalls_s=stalls_s)
    with ThreadPoolExecutor(options.count) as pool:
        list(pool.map(tailrace.Bridge.close, bridges.values()))
    sent_bytes = max(bridge.statistics().sent_bytes for bridge in bridges.values()) / options.steps
    notes.write(options.out / f"moment-sent-{options.first}.notes", sent_bytes=sent_bytes)


def analyst(options: argparse.Namespace) -> None:
    """Each moment is a profile along the first axis."""
    moments = {str(n): weight for n, weight in enumerate(weights())}
    profiles = {name: np.tensordot(pattern(), weight).sum(axis=(1, 2)) for name, weight in moments.items()}
    threshold = profiles["0"][0] + (BURST - 1) * moments["0"].flat[0]

    def is_right(name: str, result: tailrace.Result, size: int) -> bool:
        moment = "0" if name == "alert" else name
        right = np.tile(profiles[moment], (size, 1))
        right[:, 0] += (first_elements(result.step, size) - 1) * moments[moment].flat[0]
        if name == "alert":
            has_peak = np.isclose(result.value.peak, right.max(), 1e-11)
            return has_peak and result.value.count == (right > threshold).sum()
        return np.allclose(result.value, right.ravel(), 1e-11, 1e-9)

    with tailrace.Client(options.address, timeout=PATIENCE_S) as client:
        f = client.array("f", timeout=PATIENCE_S)
        analyses = {name: (f * weight).sum(axis=(2, 3, 4, 5)) for name, weight in moments.items()}
        job = client.submit(analyses | {"alert": tailrace.alert(analyses["0"], above=threshold)})
        notes.write(options.out / "moment-contract.notes", contract=str(job.contract)[:2000])

        def follow(name: str) -> None:
            for result in job.results(name, timeout=PATIENCE_S):
                came_at, status = time.time(), result.status
                if status == "ok" and not is_right(name, result, f.shape[1] // SHAPE[0]):
                    status = "wrong"
                path = options.out / f"moment-results-{name}.notes"
                notes.write(path, name=name, step=result.step, status=status, came_at=came_at)

        with ThreadPoolExecutor(len(job.analyses)) as pool:
            list(pool.map(follow, job.analyses))


def report(options: argparse.Namespace) -> None:
    puts = notes.read(options.directories, "moment-puts-*.notes")
    last_put_at = np.max([[note["at"] for note in own] for own in puts], axis=0)
    stalls_s = np.concatenate([[note["stalls_s"] for note in own] for own in puts], axis=1)
    print(f"{stalls_s.shape[1]} ranks, {len(stalls_s)} steps")
    print(f"every put, ms: {milliseconds(stalls_s.ravel())}")
    print(f"each step's slowest put, ms: {milliseconds(stalls_s.max(axis=1))}")
    sent = notes.read(options.directories, "moment-sent-*.notes")
    print(f"a rank sent {max(note['sent_bytes'] for (note,) in sent) / pattern().nbytes:.4%} of its block")
    statuses: Counter[str] = Counter()
    for results in notes.read(options.directories, "moment-results-*.notes"):
        statuses.update(note["status"] for note in results)
        delays_s = [note["came_at"] - last_put_at[note["step"]] for note in results if note["status"] == "ok"]
        print(f"last put to {results[0]['name']}, ms: {milliseconds(np.array(delays_s))}")
    print(f"results: {dict(statuses)}")
    sys.exit(bool(statuses["wrong"]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    playing, analysing, reporting = parsers = [
        commands.add_parser(run.__name__) for run in (ranks, analyst, report)
    ]
    for command, run in zip(parsers, (ranks, analyst, report), strict=True):
        command.set_defaults(run=run)
    for command in (playing, analysing):
        command.add_argument("address")
        command.add_argument("--out", type=Path, required=True)
    playing.add_argument("--size", type=int, required=True, help="ranks in the whole simulation")
    playing.add_argument("--first", type=int, required=True, help="the first rank that this process plays")
    playing.add_argument("--count", type=int, required=True, help="how many it plays")
    playing.add_argument("--start-at", type=float, required=True, help="Unix time of step 0")
    playing.add_argument("--steps", type=int, default=20)
    playing.add_argument("--period", type=float, default=5, help="seconds between steps")
    reporting.add_argument("directories", type=Path, nargs="+")
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
