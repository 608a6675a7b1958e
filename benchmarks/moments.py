"""What three velocity moments of a 48 MB block with five axes cost a rank, in Python, C and Fortran.

Each rank puts f[x, y, z, v, mu], and an analyst sums it over v and mu with three weights. Python and C have
the velocities side by side in memory, and Fortran has x there. Every result is checked. It uses only public
names, so an earlier release's Python can run this file too.

  stall      the slowest rank's time in a default put: the median over the steps after the first 5, and that
             of the first step
  CPU        the whole process' time for a step, with all threads: the median over ranks and steps
  sent       what a rank sends for a step, as a share of its block
  buffers    the bridge's at the end, and how much the resident set has grown since the rank made its array
"""

import argparse
import os
import shlex
import subprocess
import sys
import time
from itertools import cycle
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

import tailrace
from tailrace.native import build

RANKS = Path(__file__).parent / "moment_ranks"
TYPES = {
    "float32": ("float", "real(4)"),
    "float64": ("double", "real(8)"),
    "complex64": ("float _Complex", "complex(4)"),
    "complex128": ("double _Complex", "complex(8)"),
}
PLANE, VELOCITIES = (32, 24), (32, 16)
WARM_UP = 5


def command_for(language: str, dtype: str, folder: str) -> list:
    if language == "Python":
        return [sys.executable, RANKS / "rank.py", dtype]
    c_type, fortran_type = TYPES[dtype]
    compile_it = ["cc", f"-DVALUE={c_type}", f"-DDTYPE=TAILRACE_{dtype.upper()}", RANKS / "rank.c"]
    if language == "Fortran":
        compile_it = [
            "gfortran",
            "-cpp",
            f"-DVALUE={fortran_type}",
            build.fortran_module(),
            RANKS / "rank.f90",
        ]
    flags = shlex.split(f"-O2 {build.cflags()} {build.libs()}")
    subprocess.run([*compile_it, *flags, "-o", language], cwd=folder, check=True)
    return [f"{folder}/{language}"]


def weights() -> list[np.ndarray]:
    """Those of the density, the flow and the energy."""
    v, mu = np.meshgrid(np.linspace(-3, 3.5, VELOCITIES[0]), np.linspace(0, 9, VELOCITIES[1]), indexing="ij")
    return [np.exp(-mu) * factor for factor in (1, v, v**2 / 2 + mu)]


def check(results: list, weight: np.ndarray, shape: tuple[int, ...], order: str, ranks: int) -> None:
    """A block counts from 1 to 7 through its memory, and then has the step's number as its first element."""
    block = (1.0 + np.arange(np.prod(shape)) % 7).reshape(shape, order=order)
    expected = np.tensordot(block, weight)
    for result in results:
        own = expected.copy()
        own.flat[0] += (result.step - 1) * weight.flat[0]
        if result.status != "ok" or not np.allclose(result.value, np.tile(own, (ranks, 1, 1)), 1e-12, 1e-12):
            sys.exit(f"step {result.step} is {result.status} or wrong: {result.reason}")


def measure(command: list, order: str, dtype: str, options: argparse.Namespace) -> str:
    depth = (options.megabytes << 20) // np.dtype(dtype).itemsize // np.prod([*PLANE, *VELOCITIES])
    environment = os.environ | {"OPENBLAS_NUM_THREADS": "1", "TAILRACE_LAUNCH": str(time.time())}
    with tailrace.LocalCluster(workers=2) as cluster, tailrace.Client(cluster.address) as client:
        shared = options.ranks, depth, options.steps, round(options.period * 1e6)
        ranks = [
            subprocess.Popen(
                [*command, *map(str, (cluster.address, rank, *shared))],
                stdout=subprocess.PIPE,
                env=environment,
            )
            for rank in range(options.ranks)
        ]
        for rank, core in zip(ranks, cycle(sorted(os.sched_getaffinity(0))), strict=False):
            os.sched_setaffinity(rank.pid, [core])
        f = client.array("f", timeout=120)
        job = client.submit({str(n): (f * weight).sum(axis=(4, 5)) for n, weight in enumerate(weights())})
        outputs = [rank.communicate()[0].splitlines() for rank in ranks]
        for n, weight in enumerate(weights()):
            results = list(job.results(str(n), start=0, timeout=60))
            check(results, weight, (*PLANE, depth, *VELOCITIES), order, options.ranks)
            if len(results) != options.steps:
                sys.exit(f"only {len(results)} steps have results")
    steps = np.array([[line.split() for line in lines[:-1]] for lines in outputs], float)
    stalls_ms, cpu_ms = 1e3 * steps[..., 0].max(axis=0), 1e3 * steps[:, WARM_UP:, 1]
    sent, buffers, grown_kib = np.array([lines[-1].split() for lines in outputs], float).max(axis=0)
    return (
        f"stall {np.median(stalls_ms[WARM_UP:]):.2f} ms (first {stalls_ms[0]:.1f}), "
        f"CPU {np.median(cpu_ms):.2f} ms, sent {sent / options.steps / (options.megabytes << 20):.2%}, "
        f"buffers {buffers / 1e6:.1f} MB (resident {grown_kib * 1024 / 1e6:+.0f})"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--languages", nargs="+", default=["Python", "C", "Fortran"])
    parser.add_argument("--dtypes", nargs="+", default=["float64"], choices=TYPES)
    parser.add_argument("--ranks", type=int, default=4)
    parser.add_argument("--megabytes", type=int, default=48, help="of a block: a multiple of 6")
    parser.add_argument("--steps", type=int, default=25)
    parser.add_argument("--period", type=float, default=0.5, help="the seconds from one step to the next")
    options = parser.parse_args()
    with TemporaryDirectory() as folder:
        for dtype in options.dtypes:
            for language in options.languages:
                command, order = command_for(language, dtype, folder), "F" if language == "Fortran" else "C"
                print(f"{dtype:11}{language:8}{measure(command, order, dtype, options)}", flush=True)


if __name__ == "__main__":
    main()
