"""Records a run under random faults, and judges it: python -m tests.promises.soak DIRECTORY.

Uneven ranks, each in a process of its own, feed one lasting job while others are submitted and cancelled.
Each fault strikes after the repair of the last. The cuts need root. A broken promise exits with 1.
"""

import argparse
import json
import random
import time
from contextlib import ExitStack
from pathlib import Path

from tests.checker.__main__ import WAITS
from tests.checker.__main__ import parser as checker_parser
from tests.checker.analyst import analyses_of
from tests.checker.field import Field
from tests.promises.harness.company import Company
from tests.promises.harness.faults import FAULTS, NETWORKED
from tests.promises.harness.network import Network
from tests.promises.harness.run import Run
from tests.promises.harness.site import Site
from tests.promises.harness.sizing import least_limit

MACHINES = "aabcd"
FAULT_S = (0.2, 5.0)
"""From too short to be noticed to well past an eviction."""
CALM_S = (0.0, 2.0)
KINDS = [*FAULTS, "rank-paused"]


def strike(site: Site, run: Run, options: argparse.Namespace) -> None:
    """Deals the kinds like a deck of cards. `benchmarks.machines.figures --faults` reads their list."""
    chance, kinds = random.Random(options.seed), options.faults
    site.chance.seed(options.seed)
    until, deck, struck = time.time() + options.seconds, [], []
    while deck or time.time() < until:
        deck = deck or chance.sample(kinds, len(kinds))
        kind, victim = deck.pop(), chance.randrange(len(site.workers))
        time.sleep(chance.uniform(*CALM_S))
        began_at = time.time()
        print(f"{began_at:.3f} fault {len(struck) + 1}: {kind}, worker {victim}", flush=True)
        with FAULTS[kind](site, victim) if kind in FAULTS else run.asleep(victim % len(run.simulation)):
            time.sleep(chance.uniform(*options.lasting))
        struck.append((kind, began_at, time.time()))
        (run.out / "faults.json").write_text(json.dumps(struck))
        run.repaired(len(site.workers))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to the checker's judge.")
    parser.add_argument("directory", type=Path, help="a new one, for the record")
    parser.add_argument("--seconds", type=float, default=300, help="no new round of faults starts after this")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--faults", nargs="+", choices=KINDS, default=KINDS)
    parser.add_argument(
        "--lasting", type=float, nargs=2, default=FAULT_S, help="a fault's least and most seconds"
    )
    parser.add_argument("--ranks", type=int, default=10)
    parser.add_argument("--chunk-bytes", type=int, default=1_000_000)
    parser.add_argument(
        "--heavy", type=int, default=24, help="ranks 1, 9 and so on are this many times as big"
    )
    parser.add_argument("--period", type=float, default=0.3, help="seconds between steps")
    parser.add_argument("--visitors", type=int, default=2, help="jobs that come and go at a time")
    parser.add_argument("--priorities", type=int, nargs="+", default=[-1, 0, 1], help="the visitors' choice")
    parser.add_argument("--wait", choices=WAITS, default="default", help="whether put waits for its verdict")
    parser.add_argument("--hold-gil", action="store_true", help="the ranks keep the GIL between puts")
    parser.add_argument("--lend", action="store_true", help="the ranks use `buffer` and `wants`")
    parser.add_argument("--only", nargs="+", default=[], help="the lasting job's analyses")
    parser.add_argument("--memory-limit", type=int, help="each worker's, in bytes")
    parser.add_argument(
        "--least-memory", type=int, metavar="MB", help="the limit that a refusal of --only names, up to this"
    )
    parser.add_argument("--machines", default=MACHINES, help="a letter for each worker's machine")
    options, for_the_judge = parser.parse_known_args()
    judging = checker_parser().parse_args(["judge", str(options.directory), "--gap", "3", *for_the_judge])
    directory = options.directory.absolute()
    directory.mkdir(parents=True)
    field = Field(options.ranks, options.chunk_bytes, options.heavy, options.seed, extras=True)

    def submit(run: Company) -> None:
        run.client.submit({name: analyses_of(run.phi)[name] for name in options.only})

    if options.least_memory:
        options.memory_limit = least_limit(options.machines, field, submit, 10**6 * options.least_memory)
    with ExitStack() as stack:
        network = stack.enter_context(Network()) if NETWORKED & {*options.faults} else None
        site = stack.enter_context(
            Site(directory, options.machines, network, memory_limit_bytes=options.memory_limit)
        )
        run = stack.enter_context(Run(site.address, directory, site.on))
        only = ["--only", *options.only] if options.only else []
        run.start_analyst("--visitors", options.visitors, "--priorities", *options.priorities, *only)
        # The job is submitted when the ranks join, and needs more memory if some workers are late.
        run.shows(lambda status: len(status.workers) == len(site.workers), "all workers")
        habits = ["--wait", options.wait, *["--hold-gil"] * options.hold_gil, *["--lend"] * options.lend]
        run.start_ranks("--small-pages", *habits, field=field, period_s=options.period, processes=field.size)
        run.repaired(len(site.workers))
        strike(site, run, options)
        run.stop()
    judging.run(judging)


if __name__ == "__main__":
    main()
