"""Records a run on links that cannot keep up, and judges it: python -m tests.promises.congested DIRECTORY.

Each worker's link is capped both ways. One worker is killed, and the ranks close with a backlog, straight
after their last put. It needs root. A broken promise exits with 1.
"""

import argparse
import time
from pathlib import Path

from tests.checker.__main__ import parser as checker_parser
from tests.checker.field import Field
from tests.promises.harness.network import Network
from tests.promises.harness.run import Run
from tests.promises.harness.site import Site
from tests.system import eventually

PROCESSES = 12


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to the checker's judge.")
    parser.add_argument("directory", type=Path, help="a new one, for the record")
    parser.add_argument("--ranks", type=int, default=12)
    parser.add_argument("--workers", type=int, default=6)
    parser.add_argument("--chunk-bytes", type=int, default=48_000_000)
    parser.add_argument("--period", type=float, default=5, help="seconds between steps")
    parser.add_argument("--steps", type=int, default=25)
    parser.add_argument("--mbit", type=float, default=150, help="each worker's link, in Mbit/s")
    parser.add_argument("--kill-after", type=float, default=85, help="seconds from the first put")
    parser.add_argument("--victim", type=int, default=3, help="the worker to kill")
    parser.add_argument("--default-close", action="store_true", help="in place of a timeout of 30 s")
    parser.add_argument("--only", nargs="+", default=["total", "carried", "rate", "alert"])
    options, for_the_judge = parser.parse_known_args()
    judging = checker_parser().parse_args(["judge", str(options.directory), *for_the_judge])
    directory = options.directory.absolute()
    directory.mkdir(parents=True)
    machines = [f"w{number}" for number in range(options.workers)]
    field = Field(options.ranks, options.chunk_bytes, heavy=1)
    with (
        Network() as network,
        Site(directory, machines, network) as site,
        Run(site.address, directory, site.on) as run,
    ):
        for machine in machines:
            site.enter_context(network.capped(machine, options.mbit))
        run.start_analyst("--only", *options.only)
        run.serving(len(machines))
        processes = min(field.size, PROCESSES)
        flags = ["--steps", options.steps, *["--default-close"] * options.default_close]
        run.start_ranks(*flags, field=field, period_s=options.period, processes=processes)
        eventually(run.steps_put, "the first put")
        time.sleep(options.kill_after)
        site.workers[options.victim].kill()
        assert not any(program.process.wait() for program in (*run.simulation, run.analyst)), "a user raised"
    judging.run(judging)


if __name__ == "__main__":
    main()
