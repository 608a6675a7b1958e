"""Runs many seeds of a scenario, or replays one.

For example, `python -m tests.simulated basic 0 20000` or `python -m tests.simulated racks 17`.
tests/README.md describes the scenarios.
"""

import argparse
import multiprocessing
import traceback
from functools import partial

from tests.simulated import crowds, maintenance, priorities, scenario

SCENARIOS = {
    "basic": scenario.BASIC.run,
    "extended": scenario.EXTENDED.run,
    "summaries": scenario.SUMMARIES.run,
    "particles": scenario.PARTICLES.run,
    "successions": scenario.SUCCESSIONS.run,
    "stand-ins": scenario.STAND_INS.run,
    "racks": scenario.RACKS.run,
    "late": scenario.LATE.run,
    "maintenance": maintenance.run,
    "crowds": crowds.run,
    "crowds-on-two-machines": partial(crowds.run, machines=2),
    "priorities": priorities.run,
}


def attempt(run, seed):
    try:
        return seed, [str(violation) for violation in run(seed)]
    except Exception:
        return seed, [" | ".join(traceback.format_exc().splitlines()[-4:])]


def show(now, end, item):
    if end is None:
        print(f"{now:8.3f} *** {item}")
    else:
        print(
            f"{now:8.3f} {end.other.node} > {end.node}: {item[0] if isinstance(item, tuple) else item}"[:600]
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("first", type=int)
    parser.add_argument("stop", type=int, nargs="?", help="without it, prints every message of the first")
    parser.add_argument("--processes", type=int)
    options = parser.parse_args()
    run = SCENARIOS[options.scenario]
    if options.stop is None:
        print(*run(options.first, show), sep="\n")
    else:
        with multiprocessing.Pool(options.processes) as pool:
            failures, seeds = 0, range(options.first, options.stop)
            for seed, found in pool.imap_unordered(partial(attempt, run), seeds, 10):
                if found:
                    failures += 1
                    print(f"seed {seed}: {len(found)} violations, first {found[0]}", flush=True)
        print(f"{failures} of {options.stop - options.first} seeds failed")
        raise SystemExit(failures > 0)
