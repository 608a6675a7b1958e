"""An alert beside a PCA of the same field, on workers whose links are capped. It needs root.

The ranks, the scheduler, the analyst and each machine of workers have a network namespace of their own. A
link's need is the rate of the pieces that cross it. The checker judges every result, and a broken promise
exits with 1. The scheduler logs each eviction. Other options, such as --alert-priority 1, --only alert, --pod
and --on-workers, go to `benchmarks.machines.analyst`.
"""

import argparse
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from benchmarks.machines.figures import delays_s, step_times
from tests.checker import logs, report
from tests.checker.__main__ import WAITS
from tests.checker.field import Field
from tests.checker.judge import judge
from tests.checker.models import models_of
from tests.promises.harness.network import Network
from tests.promises.harness.processes import Python
from tests.promises.harness.run import TOLERANT, Run
from tests.promises.harness.site import Site
from tests.promises.main_job import sent_bytes


def measure(options: argparse.Namespace, for_the_analyst: list[str], directory: Path) -> None:
    field, out = Field(options.ranks, options.chunk_bytes, heavy=1), directory / "run"
    machines = [f"w{number}" for number in range(len(options.shares))]
    need_mbit_s = 8e-6 * field.size * field.chunk_bytes / len(machines) / options.period
    with (
        Network() as network,
        Site(directory, machines * options.workers_each, network) as site,
        Run(site.address, out, site.on) as run,
    ):
        for machine, share in zip(machines, options.shares, strict=True):
            site.enter_context(network.capped(machine, share * need_mbit_s, queue_ms=options.queue_ms))
        if options.ranks_share:
            site.on("ranks")
            mbit_s = options.ranks_share * need_mbit_s * len(machines)
            site.enter_context(network.capped("ranks", mbit_s, queue_ms=options.queue_ms))
        out.mkdir()
        line = ("-m", "benchmarks.machines.analyst", site.address, "--out", out, "--only", "alert", "modes")
        analyst = run.enter_context(Python(*line, *for_the_analyst, prefix=site.on("analyst")))
        flags = ["--steps", options.steps, "--close-timeout", 600, *["--hold-gil"] * options.hold_gil]
        flags += ["--start-at", time.time() + options.lead, "--wait", options.wait]
        run.start_ranks(
            *flags, field=field, period_s=options.period, processes=options.processes or field.size
        )
        counted = []
        for step in (2, options.steps - 1):
            while run.steps_put() < step:
                assert all(program.pids for program in (*run.simulation, analyst)), "a user's process ended"
                time.sleep(0.1)
            if options.kill and not counted:
                site.workers[0].kill()
            counted.append(sent_bytes(network, ["ranks"]))
        assert not any(program.process.wait() for program in (*run.simulation, analyst)), "a user raised"
    _, record = logs.load([out])
    violations = judge(record, models_of(field), TOLERANT)
    print(*report.figures(record, gap_s=1e9), *report.verdicts(violations), sep="\n")
    last_put_at = step_times(record)[1]
    for name, delays in delays_s(record, range(options.steps), last_put_at).items():
        print(f"from the last put to each result of {name}, s:", *np.round(delays, 2))
    size_bytes = (counted[1] - counted[0]) / (options.steps - 3) / field.size
    print(f"on the wire for each rank and step, with heartbeats and TCP's headers: {size_bytes:,.0f} bytes")
    sys.exit(bool(violations))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add = parser.add_argument
    add("--shares", type=float, nargs="+", default=[2, 2], help="for each machine: its link over its need")
    add("--workers-each", type=int, default=1, help="workers on each machine")
    add("--ranks-share", type=float, help="the ranks' one link over its need; by default it has no cap")
    add("--queue-ms", type=float, default=50, help="how much a capped link queues before it drops packets")
    add("--ranks", type=int, default=4)
    add("--processes", type=int, help="processes that play the ranks; by default one for each")
    add("--wait", choices=WAITS, default="default", help="with `always`, every step gets a second copy")
    add("--chunk-bytes", type=int, default=48_000_000)
    add("--period", type=float, default=5, help="seconds between steps")
    add("--steps", type=int, default=12)
    add("--lead", type=float, default=15, help="seconds for all to start, before the first step")
    add("--kill", action="store_true", help="kill a worker while the second step is on its way")
    add("--hold-gil", action="store_true", help="the solver keeps the GIL from one put to the next")
    with tempfile.TemporaryDirectory() as scratch:
        measure(*parser.parse_known_args(), Path(scratch))
