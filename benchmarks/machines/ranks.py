"""Plays the checker's ranks, which all join at one moment. Other options are those of its `ranks`."""

import argparse
import time
from importlib import import_module

from benchmarks.machines import notes
from tests.checker.__main__ import parser as checker_parser


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--join-at", type=float, default=0, help="Unix time; by default at once")
    options, rest = parser.parse_known_args()
    played = checker_parser().parse_args(["ranks", *rest])
    import_module("tailrace.bridge.api")  # Loading the library is no part of joining.
    time.sleep(max(0.0, options.join_at - time.time()))
    notes.write(played.out / f"joining-{played.first}.notes")
    played.run(played)


if __name__ == "__main__":
    main()
