"""The scheduler's traffic by the cluster's size, calm and overloaded: python -m tests.promises.traffic.

Overload lengthens the run state at any size, so sizes are compared under the same load.
A submit and a failover are compared between few ranks and many.
A broken promise exits with 1.
"""

import argparse
import math
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import tailrace
from tests.checker.field import Field
from tests.checker.judge import Load, Violation, judge_loads
from tests.promises.harness.company import Company
from tests.promises.harness.run import Run

PERIOD_S = 0.25
MOST_STRETCHES = 5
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
            steps, traffic = _count_in_pace(run, client, seconds)
        run.stop_ranks()
        run.analyst.process.wait()  # A backlog may take longer than a test's patience.
        run.finish()
    return Load(field.size, workers, *(count / steps for count in traffic))


def _count_in_pace(run: Run, client: tailrace.Client, seconds: float) -> tuple[int, tuple[int, int]]:
    """The steps and the traffic of the first stretch in which the ranks keep their pace, or of the last.

    Heartbeats go by the clock, so ranks that fall behind or catch up distort the traffic of a step.
    """
    for _ in range(MOST_STRETCHES):
        began, first, before = time.monotonic(), run.steps_put(), client.scheduler_statistics()
        time.sleep(seconds)
        steps, after = run.steps_put() - first, client.scheduler_statistics()
        if math.isclose(steps * PERIOD_S, time.monotonic() - began, rel_tol=0.15):
            break
    return steps, _traffic(before, after)


def costs_of_events(ranks: int, out: Path) -> dict[str, Load]:
    """The traffic of a whole submit and of a whole failover, with one step after each."""
    with tailrace.LocalCluster(workers=4) as cluster, Company(cluster.address, out, Field(ranks, 256)) as run:

        def cost(event: Callable[[], object]) -> Load:
            before = run.client.scheduler_statistics()
            event()
            run.step(*run.jobs)
            return Load(ranks, 4, *_traffic(before, run.client.scheduler_statistics()))

        run.submit_total("first")
        run.step("first")
        costs = {
            "submit": cost(lambda: run.submit_total("second")),
            "failover": cost(cluster.workers[1].kill),
        }
        run.finish()
    return costs


def _traffic(before, after) -> tuple[int, int]:
    """The messages and the bytes, in and out, between two of the scheduler's statistics."""
    return tuple(
        sum(getattr(after, name) - getattr(before, name) for name in (f"{unit}_in", f"{unit}_out"))
        for unit in ("messages", "bytes")
    )


def judge_events(directory: Path) -> Iterator[Violation]:
    """Heartbeats add to the messages of a slow event, but far less than one for each further rank would."""
    few, many = (costs_of_events(ranks, directory / str(ranks)) for ranks in (32, 512))
    for event, (small, large) in ((event, (few[event], many[event])) for event in few):
        print(f"a {event}: {small}, {large}", flush=True)
        if (
            large.messages - small.messages > (large.ranks - small.ranks) / 2
            or large.bytes / large.ranks > small.bytes / small.ranks
        ):
            yield Violation("quiet", None, f"a {event} grew from {small} to {large}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, nargs="+", default=[4, 36], help="each has 16 ranks")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        violations = list(judge_events(Path(scratch)))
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
