"""Ten diagnostics of turbulence on complex and float64 fields, with Fortran order, ghost cells and a metric.

By default 64 ranks put 7 MB each, for 4 workers on 8 cores. Small ranks are --ranks 256 --cells 8 8 64.
A run for four cores is --ranks 16 --workers 1 --processes 2. Every result is compared with NumPy's.
The figures are those of benchmarks.target.
"""

import argparse
from contextlib import ExitStack
from functools import partial
from typing import Any

import numpy as np

from benchmarks import rig, target
from benchmarks.simulation import Simulation
from benchmarks.wide import diagnostics
from benchmarks.wide.plasma import Plasma, PlasmaRanks
from benchmarks.workload import TOLERANCE, VARIANTS
from tailrace.net import loops


class WholeFieldChecker:
    """Compares each result with the same diagnostic of the whole fields."""

    def __init__(self, plasma: Plasma, names: list[str]) -> None:
        self.errors: list[str] = []
        self.checked, self.worst_error = 0, 0.0
        wholes = map(plasma.whole, range(VARIANTS))
        self._right = [{name: diagnostics.DIAGNOSTICS[name](whole) for name in names} for whole in wholes]

    def check(self, step: int, accepted: bool, results: dict[str, Any]) -> None:
        for name, result in results.items():
            self.checked += 1
            if result.status == "ok" and accepted:
                right = np.squeeze(self._right[step % VARIANTS][name])
                value = result.value.count if name == "alert" else result.value
                error = float(np.abs(value - right).max() / max(1e-300, np.abs(right).max()))
                self.worst_error = max(self.worst_error, error)
                if not error <= (TOLERANCE if right.dtype.kind == "f" else 0):
                    self.errors.append(f"{name}[{step}] is off by {error:.3g}")
            elif result.status != "skipped":
                self.errors.append(f"{name}[{step}] is {result.status} ({result.reason})")


def parse() -> argparse.Namespace:
    parser = rig.parser(__doc__)
    target.add_options(parser, list(diagnostics.DIAGNOSTICS))
    parser.add_argument("--cells", type=int, nargs=3, default=(48, 48, 64), metavar="N", help="of a rank")
    parser.set_defaults(ranks=64, workers=4, processes=16, steps=12, warm=3)
    return parser.parse_args()


def main() -> None:
    options = parse()
    loops.raise_file_limit()
    plasma = Plasma(options.ranks, tuple(options.cells), options.seed)
    checker = WholeFieldChecker(plasma, options.jobs)
    with ExitStack() as stack:
        simulation = partial(Simulation, plasma, player=PlasmaRanks)
        figures = target.measure(options, stack, simulation, lambda _: checker, diagnostics.recipe)
    rig.report(figures, options.json)


if __name__ == "__main__":
    main()
