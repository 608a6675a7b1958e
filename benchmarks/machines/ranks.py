"""Plays the checker's ranks, which all join at one moment. Other options are those of its `ranks`."""

import argparse
import os
import time
from functools import partial
from pathlib import Path

import tailrace
from benchmarks.machines import notes
from benchmarks.simulation import compute
from tests.checker.__main__ import parser as checker_parser
from tests.checker.ranks import Ranks


def compute_between_puts(core: int, path: Path) -> None:
    """The rank shares its core with its bridge's threads, and notes for how long it is kept off it."""

    def idle(ranks: Ranks, until: float) -> None:
        began_at, began_cpu_s = time.time(), time.thread_time()
        while time.time() < until:
            compute(1)
        notes.write(path, off_core_s=time.time() - began_at - (time.thread_time() - began_cpu_s))
        ranks.log_changes()

    os.sched_setaffinity(0, {core})
    Ranks.idle = idle


def idle_before_closing(seconds: float) -> None:
    """A rank that closes has its steps copied to the standbys, which would slow the last one."""
    close = Ranks.close

    def close_later(ranks: Ranks, timeout_s: float | None) -> None:
        ranks.idle(time.time() + seconds)
        close(ranks, timeout_s)

    Ranks.close = close_later


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--join-at", type=float, default=0, help="Unix time; by default at once")
    parser.add_argument("--compute-on", type=int, metavar="CORE", help="for one rank, with one BLAS thread")
    parser.add_argument("--buffer-bytes", type=int, help="as for a bridge")
    parser.add_argument("--close-after", type=float, default=0, help="seconds after the last put")
    options, rest = parser.parse_known_args()
    played = checker_parser().parse_args(["ranks", *rest])
    if options.compute_on is not None:
        compute_between_puts(options.compute_on, played.out / f"computing-{played.first}.notes")
    idle_before_closing(options.close_after)
    # This also loads the library, which is no part of joining.
    tailrace.Bridge = partial(tailrace.Bridge, buffer_bytes=options.buffer_bytes)
    time.sleep(max(0.0, options.join_at - time.time()))
    notes.write(played.out / f"joining-{played.first}.notes")
    played.run(played)


if __name__ == "__main__":
    main()
