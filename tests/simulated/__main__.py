"""Runs many seeds, or replays one: `python -m tests.simulated 0 20000`, `python -m tests.simulated 17`.

Seeds from `crowds.FIRST_SEED` on run jobs that compete for credits and memory, and those from
`priorities.FIRST_SEED` on run jobs below an alert. Those in `maintenance.SEEDS` replace workers amid faults.
"""

import argparse
import multiprocessing
import traceback

from tests.simulated import crowds, maintenance, priorities, scenario


def run(seed, trace=None):
    if seed in maintenance.SEEDS:
        return maintenance.run(seed, trace)
    if seed >= priorities.FIRST_SEED:
        return priorities.run(seed, trace)
    return (crowds if seed >= crowds.FIRST_SEED else scenario).run(seed, trace)


def attempt(seed):
    try:
        return seed, [str(each) for each in run(seed)]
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
    parser.add_argument("first", type=int)
    parser.add_argument("stop", type=int, nargs="?", help="without it, prints every message of the first")
    parser.add_argument("--processes", type=int)
    options = parser.parse_args()
    if options.stop is None:
        print(*run(options.first, show), sep="\n")
    else:
        with multiprocessing.Pool(options.processes) as pool:
            failures = 0
            for seed, found in pool.imap_unordered(attempt, range(options.first, options.stop), 10):
                if found:
                    failures += 1
                    print(f"seed {seed}: {len(found)} violations, first {found[0]}", flush=True)
        print(f"{failures} of {options.stop - options.first} seeds failed")
        raise SystemExit(failures > 0)
