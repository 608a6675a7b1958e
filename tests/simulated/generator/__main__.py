"""Plays many seeds of the generator, tells one seed's story, or shrinks it.

`python -m tests.simulated.generator 0 1000` prints the seeds that fail. With one number it replays that seed.
"""

import argparse
import multiprocessing
import traceback
from functools import partial

from tests.simulated.__main__ import show
from tests.simulated.generator import planted
from tests.simulated.generator.features import CHANCES, features_of
from tests.simulated.generator.story import play


def attempt(seed, features, bug):
    try:
        with planted.plant(bug):
            return [str(violation) for violation in play(seed, features)]
    except Exception:
        return [" | ".join(traceback.format_exc().splitlines()[-5:])]


def features_for(options, seed):
    drawn = features_of(seed) if options.only is None else frozenset(options.only)
    return drawn.union(options.on).difference(options.off)


def attempt_seed(options, seed):
    return seed, attempt(seed, features_for(options, seed), options.plant)


def shrink(options, seed):
    """Switches off each feature without which the seed still breaks the same promise."""
    features = features_for(options, seed)
    found = attempt(seed, features, options.plant)
    for feature in sorted(features) if found else ():
        without = attempt(seed, features - {feature}, options.plant)
        if without and without[0].split()[0] == found[0].split()[0]:
            features, found = features - {feature}, without
    print(f"{seed} --only", *sorted(features), *(f"\n{line}" for line in found[:1]))
    return found


def replay(options, seed):
    features = features_for(options, seed)
    print("features:", *sorted(features))
    with planted.plant(options.plant):
        found = play(seed, features, lambda now, what: show(now, None, what), options.messages and show)
    print(*found, sep="\n")
    return found


def play_all(options, seeds):
    failures = 0
    with multiprocessing.Pool(options.processes, maxtasksperchild=20) as pool:
        for seed, found in pool.imap_unordered(partial(attempt_seed, options), seeds):
            if found:
                failures += 1
                print(f"seed {seed}: {len(found)} violations, first {found[0]}", flush=True)
    print(f"{failures} of {len(seeds)} seeds failed")
    return failures


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first", type=int)
    parser.add_argument("stop", type=int, nargs="?")
    features = {"nargs": "*", "choices": CHANCES, "metavar": "FEATURE"}
    parser.add_argument("--on", **features, default=[], help="features to have, whatever the seed draws")
    parser.add_argument("--off", **features, default=[], help="features to leave out")
    parser.add_argument("--only", **features, help="features to have in place of the seed's own")
    parser.add_argument("--shrink", action="store_true", help="find the features that one seed needs to fail")
    parser.add_argument("--messages", action="store_true", help="print every message of one seed")
    parser.add_argument("--plant", choices=planted.BUGS, help="a bug to plant in the product")
    parser.add_argument("--processes", type=int)
    options = parser.parse_args()
    if options.stop is not None:
        return play_all(options, range(options.first, options.stop))
    return (shrink if options.shrink else replay)(options, options.first)


if __name__ == "__main__":
    raise SystemExit(bool(main()))
