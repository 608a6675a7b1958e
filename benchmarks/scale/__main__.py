"""Measures the costs that grow with the cluster, at 16 ranks a worker. Prints a table, and draws it.

events    The production scheduler and ONE production worker, among scripted peers and ranks. A run forms,
          jobs are compiled and submitted, workers crash, and the scheduler is replaced. On another cluster
          the jobs come as recipes, all at once. Times are CPU seconds of the state machines and their
          messages' encoding, without sockets or TLS. What a thread does is no block. No step is put.
status    The production client and dashboard on real sockets, against scripted workers. It needs `events`.
resuming  One production helper finds its chunks in the index of a saved state. It reads no values.
staggering  Three analyses are compiled for blocks that line up, and for blocks that do not.
fan-in    A whole cluster of production state machines in the simulator, with one rank a worker.

Each size runs in a process of its own, and its figures replace its earlier ones in the results file.
`python -m benchmarks.scale.steps` measures calm steps on real processes.
"""

import argparse
import json
import multiprocessing
import resource
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

from benchmarks.scale import parts, workload

ROOT = Path(__file__).parents[2]
ROLES = ("scheduler", "worker")


def submits(events: dict[str, Any]) -> list[dict[str, Any]]:
    return [costs for event, costs in events.items() if event.startswith("submit")]


def longest_block_s(role: str) -> Callable[[dict[str, Any]], float]:
    return lambda events: max(costs[role]["block_s"] for costs in events.values())


def staggering_factor(job: str) -> Callable[[dict[str, Any]], float]:
    return lambda figures: figures[job]["staggered"] / figures[job]["uneven"]


ROWS: dict[str, tuple[str, Callable[[dict[str, Any]], float]]] = {
    "Forming a run: the scheduler's CPU, s": ("events", lambda f: f["forming"]["scheduler"]["cpu_s"]),
    "Forming a run: its longest block, s": ("events", lambda f: f["forming"]["scheduler"]["block_s"]),
    "Compiling the first job, s": ("events", lambda f: f["submit 0"]["compile_s"]),
    "Compiling all jobs, s": ("events", lambda f: sum(costs["compile_s"] for costs in submits(f))),
    "Staggered over aligned: an alert": ("staggering", staggering_factor("alert")),
    "Staggered over aligned: a stencil": ("staggering", staggering_factor("stencil")),
    "Staggered over aligned: a profile": ("staggering", staggering_factor("profile")),
    "What a worker keeps of a job, MB": ("events", lambda f: f["submit 0"]["kept_bytes"] / 1e6),
    "The last submit: the scheduler's CPU, s": ("events", lambda f: submits(f)[-1]["scheduler"]["cpu_s"]),
    "An idle tick: the scheduler's CPU, s": ("events", lambda f: f["idle tick"]["scheduler"]["cpu_s"]),
    "A failover: placements sent, MB": ("events", lambda f: f["failover"]["placement_bytes"] / 1e6),
    "A failover: scheduler + worker, s": ("events", lambda f: sum(f["failover"][r]["cpu_s"] for r in ROLES)),
    "A new scheduler: CPU, s": ("events", lambda f: f["new scheduler"]["scheduler"]["cpu_s"]),
    "A new scheduler: in and out, MB": ("events", lambda f: f["new scheduler"]["scheduler"]["bytes"] / 1e6),
    "The scheduler's longest block, s": ("events", longest_block_s("scheduler")),
    "A worker's longest block, s": ("events", longest_block_s("worker")),
    "A coordinator's links to workers": ("fan-in", lambda f: f["coordinator"]),
    "Resuming: a worker's CPU, s": ("resuming", lambda f: f["cpu_s"]),
    "Resuming: index read by a worker, MB": ("resuming", lambda f: f["read_bytes"] / 1e6),
    "A client's first status, s": ("status", lambda f: f["first_of_client_s"]),
    "A later status, s": ("status", lambda f: f["later_s"]),
    "Dashboard: share of time shown up": ("status", lambda f: f["dashboard_up_share"]),
}
"""By title: the part that a row belongs to, and how to read it from that part's figures."""


def curves_of(runs: dict[str, Any]) -> dict[str, dict[int, float]]:
    """By title and by the number of ranks, every figure that has been measured."""
    sizes = sorted(runs, key=int)
    curves = {
        title: {int(ranks): read(runs[ranks][part]) for ranks in sizes if part in runs[ranks]}
        for title, (part, read) in ROWS.items()
    }
    return {title: curve for title, curve in curves.items() if curve}


def print_table(curves: dict[str, dict[int, float]]) -> None:
    sizes = sorted({ranks for curve in curves.values() for ranks in curve})
    print("| Ranks |", " | ".join(f"{ranks:,}" for ranks in sizes), "|")
    print("|---" * (1 + len(sizes)) + "|")
    for title, curve in curves.items():
        cells = (f"{float(f'{curve[ranks]:.3g}'):,g}" if ranks in curve else "" for ranks in sizes)
        print(f"| {title} |", " | ".join(cells), "|")


def plot(curves: dict[str, dict[int, float]], image: Path) -> None:
    from matplotlib.figure import Figure  # Here, so that the measuring processes do not load it.

    figure = Figure(figsize=(16, 11), layout="constrained")
    for place, (title, curve) in enumerate(curves.items(), 1):
        axes = figure.add_subplot(-(-len(curves) // 4), 4, place)
        axes.plot(list(curve), list(curve.values()), marker="o")
        axes.set_xscale("log", base=2)
        axes.set_xticks(list(curve), [f"{ranks:,}" for ranks in curve])
        axes.set(title=title, xlabel="ranks", ylim=(0, 1.2 * max(curve.values()) or 1))
        axes.grid(alpha=0.3)
    image.parent.mkdir(parents=True, exist_ok=True)
    figure.savefig(image, dpi=90)


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    sizes = [2**power for power in range(6, 18)]
    add("--ranks", type=int, nargs="*", choices=sizes, default=[4096, 16384, 65536], metavar="POWER_OF_TWO")
    add("--parts", nargs="+", choices=parts.PARTS, default=parts.PARTS)
    add("--job", choices=workload.JOBS, default="main")
    add("--jobs", type=int, default=10, help="how many such jobs are submitted")
    add("--arrays", type=int, default=1, help="how many arrays each rank declares")
    add("--layout", choices=workload.LAYOUTS, default="uneven")
    add("--watch", type=float, default=20, help="for how many seconds the dashboard is watched")
    add("--profile", action="store_true", help="print each event's profile to stderr, which slows it down")
    add("--cap-gb", type=float, default=20, help="the most memory that a measuring process may take")
    add("--results", type=Path, default=ROOT / "build/scale.json")
    add("--image", type=Path, default=ROOT / "build/scale.png")
    return parser.parse_args()


def main() -> None:
    options = parse()
    resource.setrlimit(resource.RLIMIT_DATA, (int(options.cap_gb * 1e9),) * 2)
    runs = json.loads(options.results.read_text()) if options.results.exists() else {}
    for ranks in options.ranks:
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as process:
            runs.setdefault(str(ranks), {}).update(process.submit(parts.measure, ranks, options).result())
        options.results.parent.mkdir(parents=True, exist_ok=True)
        options.results.write_text(json.dumps(runs, indent=1) + "\n")
    print_table(curves := curves_of(runs))
    plot(curves, options.image)


if __name__ == "__main__":
    main()
