"""Runs benchmarks.live from 64 ranks to 4,096, at 16 ranks a worker, and draws the curves.

All processes share this machine. Chunks are 4 KiB, a step takes 1 s, 16 processes play the ranks, and
put does not wait, so that the ranks of one process do not queue behind each other's round trips.
Each size's figures replace its earlier ones in the results file. Other options go to benchmarks.live.
"""

import argparse
import json
import os
import platform
from pathlib import Path
from typing import Any

import psutil

from benchmarks import live, rig

ROOT = Path(__file__).parents[2]
SIZES = [64, 128, 256, 512, 1024, 2048, 4096]
SMALL = ["--chunk", "8", "8", "16", "--processes", "16", "--steps", "30"]


def record(sizes: list[int], extra: list[str], results: Path) -> None:
    runs = json.loads(results.read_text()) if results.exists() else {}
    memory_gib = round(psutil.virtual_memory().total / 2**30)
    machine = f"{platform.machine()}, {len(os.sched_getaffinity(0))} cores, {memory_gib} GiB"
    for ranks in sizes:
        figures = live.measure(live.parse([*SMALL, "--ranks", str(ranks), *extra]))
        rig.report(figures, as_json=True)
        runs[str(ranks)] = figures | {"machine": machine}
        results.parent.mkdir(parents=True, exist_ok=True)
        results.write_text(json.dumps(runs, indent=1) + "\n")


def plot(results: Path, image: Path) -> None:
    from matplotlib.figure import Figure  # Here, so that the ranks' processes do not load it.

    runs = sorted(json.loads(results.read_text()).values(), key=lambda run: run["setup"]["ranks"])
    ranks = [run["setup"]["ranks"] for run in runs]

    def curve(group: str, name: str, per: str = "") -> list[Any]:
        return [run[group][name] / run["setup"].get(per, 1) for run in runs]

    panels = {
        "Scheduler: messages a step": {"in and out": curve("scheduler", "messages_a_step")},
        "Scheduler: bytes a step": {"in and out": curve("scheduler", "bytes_a_step")},
        "Last put to result, ms": {
            "alert, median": curve("alert_ms", "median"),
            "alert, p99": curve("alert_ms", "p99"),
            "all three, median": curve("results_ms", "median"),
        },
        "Peak memory (PSS), MB": {
            "scheduler": curve("memory_mb", "scheduler"),
            "a worker": curve("memory_mb", "workers", per="workers"),
            "a rank's bridge": curve("memory_mb", "ranks", per="ranks"),
        },
    }
    figure = Figure(figsize=(9, 6), layout="constrained")
    figure.suptitle(f"The main job at 16 ranks a worker, on one machine ({runs[-1]['machine']})")
    for axes, (title, curves) in zip(figure.subplots(2, 2).flat, panels.items(), strict=True):
        for label, values in curves.items():
            axes.plot(ranks, values, marker="o", label=label)
        axes.set_xscale("log", base=2)
        axes.set_xticks(ranks, [f"{count:,}" for count in ranks])
        axes.set(title=title, xlabel="ranks", ylim=(0, 1.2 * max(map(max, curves.values()))))
        axes.grid(alpha=0.3)
        axes.legend(frameon=False)
    image.parent.mkdir(parents=True, exist_ok=True)
    figure.savefig(image, dpi=110)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False
    )
    add = parser.add_argument
    add("--ranks", type=int, nargs="+", default=SIZES, help="the sizes to run")
    add("--plot", action="store_true", help="run nothing, and redraw the image from the results file")
    add("--results", type=Path, default=ROOT / "build/steps.json")
    add("--image", type=Path, default=ROOT / "build/steps.png")
    options, extra = parser.parse_known_args()
    if not options.plot:
        record(options.ranks, extra, options.results)
    plot(options.results, options.image)


if __name__ == "__main__":
    main()
