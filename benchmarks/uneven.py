"""One slow link or core in a cluster on this machine: python -m benchmarks.uneven CASE DIRECTORY.

Each worker and each process of ranks has a network namespace, so it needs root. The run is calm, then
has the trouble, and is then calm again. It is judged by the checker, and a broken promise exits with 1.
"""

import argparse
import os
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from itertools import count, groupby
from pathlib import Path

import numpy as np
import psutil

from benchmarks.machines.figures import delays_s, step_times
from tests.checker import logs, report
from tests.checker.field import Field
from tests.promises.harness.network import Network
from tests.promises.harness.processes import Python
from tests.promises.harness.run import Run
from tests.promises.harness.site import Site
from tests.system import eventually

WORKERS, RANKS_A_WORKER = 6, 8
FIELD = Field(WORKERS * RANKS_A_WORKER, 6_000_000, heavy=1)
PERIOD_S = 2.0
NEED_MBIT_S = RANKS_A_WORKER * FIELD.chunk_bytes * 8 / PERIOD_S / 1e6
HEADROOM = 2.0
"""Each worker's link carries this many times what it needs."""
CASES = {
    "link": "one worker's link carries half of what it needs",
    "cores": "one worker shares its core with busy processes",
    "sender": "the link of one machine of ranks carries half of what it needs",
    "links": "every worker's link carries three quarters of what it needs",
}
HOGS = 12


@contextmanager
def crowded(worker: Python) -> Iterator[None]:
    cores = os.sched_getaffinity(0)

    def confine(pids: list[int], allowed: set[int]) -> None:
        for thread in (thread for pid in pids for thread in psutil.Process(pid).threads()):
            os.sched_setaffinity(thread.id, allowed)

    with ExitStack() as hogs:
        for _ in range(HOGS):
            confine(hogs.enter_context(Python("-c", "while True: pass")).pids, {max(cores)})
        confine(worker.pids[1:], {max(cores)})
        yield
    confine(worker.pids, cores)


def run_case(case: str, directory: Path, phase_s: float) -> None:
    machines, numbers = [f"w{number}" for number in range(WORKERS)], count()
    with (
        Network() as network,
        Site(directory, machines, network) as site,
        Run(site.address, directory, lambda role: site.on(f"{role}{next(numbers)}")) as run,
    ):
        caps = {machine: site.enter_context(ExitStack()) for machine in machines}

        def cap(machine: str, share: float) -> None:
            caps.setdefault(machine, site.enter_context(ExitStack())).close()
            caps[machine].enter_context(network.capped(machine, share * NEED_MBIT_S))

        @contextmanager
        def slowed(hosts: list[str], share: float) -> Iterator[None]:
            for host in hosts:
                cap(host, share)
            yield
            for host in hosts:
                cap(host, HEADROOM)

        for machine in machines:
            cap(machine, HEADROOM)
        run.start_analyst("--only", "total", "carried", "rate", "alert")
        run.serving(WORKERS)
        run.start_ranks("--default-close", field=FIELD, period_s=PERIOD_S, processes=WORKERS)
        eventually(run.steps_put, "the first put")
        troubles: dict[str, AbstractContextManager] = {
            "link": slowed(machines[2:3], 0.5),
            "cores": crowded(site.workers[2]),
            "sender": slowed(["ranks3"], 0.5),
            "links": slowed(machines, 0.75),
        }
        time.sleep(phase_s / 2)
        with troubles[case]:
            time.sleep(phase_s)
        time.sleep(phase_s)
        record = run.finish()
    first_put_at, last_put_at = step_times(record)
    results = report.live(record)["alert"].results
    print("| From (s) | Steps | Skipped | Alert's delay: median, worst (s) |\n|---|---|---|---|")
    for quarter, group in groupby(range(len(first_put_at)), lambda step: int(step * PERIOD_S / phase_s * 2)):
        steps = list(group)
        delays = delays_s(record, range(steps[0], steps[-1] + 1), last_put_at)["alert"]
        skipped = sum(got.status == "skipped" and got.step in steps for got in results)
        spread = "{:.2f}, {:.2f}".format(*np.percentile(delays, [50, 100])) if len(delays) else ""
        print(f"| {quarter * phase_s / 2:.0f} | {len(steps)} | {skipped} | {spread} |")
    polls = (poll for poll in logs.entries(directory / "status.jsonl") if poll.asked_at > first_put_at[0])
    for (ranks, bottleneck), alike in groupby(
        polls, lambda poll: ([worker.ranks for worker in poll.status.workers], poll.status.bottleneck)
    ):
        print(f"at {next(alike).asked_at - first_put_at[0]:.0f} s: ranks {ranks} {bottleneck}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=CASES, help="; ".join(f"{k}: {text}" for k, text in CASES.items()))
    parser.add_argument("directory", type=Path, help="a new one, for the record")
    parser.add_argument("--phase", type=float, default=40, help="seconds of trouble, and of calm after it")
    options = parser.parse_args()
    options.directory.mkdir(parents=True)
    run_case(options.case, options.directory.absolute(), options.phase)
