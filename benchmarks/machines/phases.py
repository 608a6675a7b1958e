"""Where the time of a step goes, from the timelines of all machines and the checker's logs.

The run's period must be long enough for each step to end before the next. Times count from a step's first
put. With `--sockets`, the last machines are listed beside plain sockets' time on the same links. The
replay's steps may lie between the run's, so that both meet the same slow machines.
"""

import argparse
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from benchmarks.machines import notes
from benchmarks.machines.figures import delays_s, step_times
from tests.checker import logs

GRID_S = 0.1
DONE = {"link_kb": 0.99, "executors_s": 0.9}
"""The share of a step's bytes or CPU time at which a machine counts as finished. The rest is upkeep."""
MOVING_KB = 100
"""A link counts as moving in an interval of the grid in which it has carried this much."""
LAST = 0.1


@dataclass
class Machine:
    host: str
    counters: dict[str, np.ndarray]

    @classmethod
    def all(cls, directories: list[Path], role: str) -> list["Machine"]:
        timelines = notes.read(directories, f"timeline-{role}.notes")
        return [
            cls(peers[0]["host"], {key: np.array([note[key] for note in samples]) for key in samples[0]})
            for samples, peers in zip(timelines, notes.read(directories, f"peers-{role}.notes"), strict=True)
        ]

    def gains(self, counter: str, grid: np.ndarray) -> np.ndarray:
        return np.diff(np.interp(grid, self.counters["at"], self.counters[counter]))

    def finished_s(self, counter: str, grid: np.ndarray) -> float:
        totals = np.cumsum(self.gains(counter, grid))
        return GRID_S * (1 + int(np.argmax(totals >= DONE[counter] * totals[-1])))

    def shares(self, grid: np.ndarray, done_s: float) -> dict[str, float]:
        """Of its cores' time, and then of the time itself. Its link's work for the step ends at `done_s`."""
        cpu_s = {key: self.gains(key, grid).sum() for key in self.counters if key.endswith("_s")}
        whole_s = sum(cpu_s[key] for key in ("busy_s", "idle_s", "disk_s", "stolen_s"))
        cpu_s["others_s"] = cpu_s.pop("busy_s") - cpu_s["own_s"] - cpu_s["executors_s"]
        is_due, moves = grid[1:] - grid[0] <= done_s, self.gains("link_kb", grid) >= MOVING_KB
        return {f"cores, {key[:-2]}": value / whole_s for key, value in cpu_s.items()} | {
            "link, moving": (is_due & moves).mean(),
            "link, waiting for the other end": (is_due & ~moves).mean(),
            "link, done and waiting for other machines": (~is_due).mean(),
        }


def row(name: str, by_step: list) -> str:
    """Each cell is the median of the steps, with their range."""
    marks = np.array([np.percentile(times_s, [50, 90, 100]) for times_s in by_step]).T
    cells = (f"{np.median(mark):.2f} ({mark.min():.2f} to {mark.max():.2f})" for mark in marks)
    return f"| {name} | {' | '.join(cells)} |"


def sockets_s(directories: list[Path]) -> list[dict[str, float]]:
    """For each step of a replay whose steps do not overlap: when each sink had all of it."""
    by_step = defaultdict(lambda: defaultdict(float))
    for pieces in notes.read(directories, "replay-*.notes"):
        for piece in pieces:
            sinks = by_step[piece["step"]]
            sinks[piece["sink"]] = max(sinks[piece["sink"]], piece["at"] - piece["due_at"])
    return list(by_step.values())


def last_ones(workers: list[Machine], grids: list, done_s: np.ndarray, plain_s: list) -> Iterator[str]:
    yield "| Worker machine | Received, s | Plain sockets, s | MB | Cores in use | Cores stolen |"
    typical_s = np.median(done_s, axis=0)
    order = np.argsort(-typical_s)
    for n in [*order[: max(1, round(LAST * len(order)))], order[len(order) // 2]]:
        spans = [grid[: 2 + round(step_s[n] / GRID_S)] for grid, step_s in zip(grids, done_s, strict=True)]
        size_kb, busy_s, stolen_s = (
            np.median([workers[n].gains(key, span).sum() for span in spans])
            for key in ("link_kb", "busy_s", "stolen_s")
        )
        own_plain_s = ", ".join(f"{sinks[workers[n].host]:.1f}" for sinks in plain_s)
        yield (
            f"| {workers[n].host} | {typical_s[n]:.1f} | {own_plain_s} | "
            f"{size_kb / 1e3:.0f} | {busy_s / typical_s[n]:.2f} | {stolen_s / typical_s[n]:.2f} |"
        )
    yield "The last row is the median machine."


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+")
    parser.add_argument("--steps", type=int, nargs=2, metavar=("START", "STOP"), required=True)
    parser.add_argument("--sockets", type=Path, nargs="+", default=[], help="the folders of a replay")
    options = parser.parse_args()
    _, record = logs.load(options.directories)
    steps, (first_put_at, _) = range(*options.steps), step_times(record)
    period_s = np.median(np.diff(first_put_at))
    replays_at = {piece["due_at"] for own in notes.read(options.sockets, "replay-*.notes") for piece in own}

    def grid_from(began_at: float) -> np.ndarray:
        ended_at = min([began_at + period_s, *(at for at in replays_at if at > began_at)])
        return np.arange(began_at, ended_at - GRID_S, GRID_S)

    grids = [grid_from(first_put_at[step]) for step in steps]
    ranks, workers = (Machine.all(options.directories, role) for role in ("ranks", "workers"))

    def finished_s(machines: list[Machine], counter: str) -> np.ndarray:
        return np.array([[machine.finished_s(counter, grid) for machine in machines] for grid in grids])

    ended_at = np.array([[put.started_at + put.stall_s for put in log.puts] for log in record.ranks])
    put_s = (ended_at - first_put_at).reshape(len(ranks), -1, len(first_put_at)).max(axis=1).T[steps]
    sent_s, received_s = finished_s(ranks, "link_kb"), finished_s(workers, "link_kb")
    plain_s = sockets_s(options.sockets)
    print("| Seconds | Half of the machines | 90% | The last |")
    print(row("Put", put_s), row("Sent", sent_s), row("Received", received_s), sep="\n")
    print(row("Computed", finished_s(workers, "executors_s")))
    for name, came_s in delays_s(record, steps, first_put_at).items():
        print(row(f"Result {name}", came_s))
    if plain_s:
        print(row("Plain sockets", [list(sinks.values()) for sinks in plain_s]))
    for role, machines, done_s in (("ranks", ranks, sent_s), ("workers", workers, received_s)):
        shares = [
            machine.shares(grid[: 2 + round(np.percentile(all_s, 90) / GRID_S)], own_s)
            for grid, all_s, step_s in zip(grids, received_s, done_s, strict=True)
            for machine, own_s in zip(machines, step_s, strict=True)
        ]
        print(f"\nThe machines of {role}, until 90% have received the step:")
        print(*(f"  {key}: {np.mean([one[key] for one in shares]):.1%}" for key in shares[0]), sep="\n")
    print("", *last_ones(workers, grids, received_s, plain_s), sep="\n")


if __name__ == "__main__":
    main()
