"""The scheduler's traffic by the cluster's size, calm and overloaded: python -m tests.promises.traffic.

Overload lengthens the ledger at any size, so sizes are compared under the same load.
A broken promise exits with 1.
"""

import argparse
import sys
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

import tailrace
from tests.checker.field import Field
from tests.checker.judge import Load, judge_loads
from tests.promises.run import Run

PERIOD_S = 0.25
CALM = ("total", "alert")
LOADS = {"calm": CALM, "overloaded": (*CALM, "slow")}


def load_with(
    workers: int, out: Path, analyses: Sequence[str], seconds: float, settling_s: float = 0
) -> Load:
    field = Field(size=16 * workers, chunk_bytes=256, heavy=1 if "slow" in analyses else 8)
    with tailrace.LocalCluster(workers=workers) as cluster, Run(cluster.address, out) as run:
        run.start_analyst("--only", *analyses)
        run.start_ranks(field=field, period_s=PERIOD_S)
        run.repaired(workers)
        time.sleep(settling_s)
        with tailrace.Client(cluster.address) as client:
            first, before = run.steps_put(), client.scheduler_statistics()
            time.sleep(seconds)
            steps, after = run.steps_put() - first, client.scheduler_statistics()
        run.stop_ranks()
        run.analyst.process.wait()  # A backlog may take longer than a test's patience.
        run.finish()

    def per_step(unit):
        return (
            sum(getattr(after, name) - getattr(before, name) for name in (f"{unit}_in", f"{unit}_out"))
            / steps
        )

    return Load(field.size, workers, per_step("messages"), per_step("bytes"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, nargs="+", default=[4, 36], help="each has 16 ranks")
    options, violations = parser.parse_args(), []
    print("| Load | Ranks | Workers | Messages a step | Bytes a step |\n|---|---|---|---|---|")
    for name, analyses in LOADS.items():
        loads = []
        for workers in options.workers:
            with tempfile.TemporaryDirectory() as scratch:
                loads.append(load_with(workers, Path(scratch, "run"), analyses, seconds=15, settling_s=25))
            print("| {} | {} | {} | {:.1f} | {:.0f} |".format(name, *loads[-1]), flush=True)
        violations += judge_loads(loads)
    print(*(violation.what for violation in violations), sep="\n")
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
