"""Times `tailrace plan` for 48 MB on each rank, of which a tenth is read, and a worker for every 64 ranks.

The CPU time is that of all of the command's processes.
"""

import argparse
import ctypes
import os
import resource
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from math import isqrt
from pathlib import Path

PR_SET_CHILD_SUBREAPER = 36
RECIPE = """import numpy as np
import tailrace

def analyses(arrays):
    x, space = arrays["phi"][..., :102], (1, 2, 3)
    return {{"{name}": {analysis}}}
"""
ANALYSES = {
    "modes": "tailrace.incremental_pca(x, 8, feature_axes=3)",
    "alert": "tailrace.alert(arrays['phi'], above=3.0)",
    "growth": "abs(tailrace.derivative(x)).max(space)",
    "pod": "tailrace.incremental_pca(x, 8, thin=(200, 200, 4))",
    "average": "tailrace.time_average(x).sum(space)",
    "energy": "(x * x).sum(space)",
    "profile": "x.mean((1, 3))",
    "over": "(x > 1).sum(space)",
    "stencil": "abs(sum(np.roll(x, shift, axis) for shift in (1, -1) for axis in (1, 2)) - 4 * x).max(space)",
    "picture": "x[:, ::50, ::50, 0]",
}


def children_cpu_s() -> float:
    """Waits for all descendants, since the command's fork server ends only after the command."""
    with suppress(ChildProcessError):
        while True:
            os.wait()
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ranks", type=int, default=65536, help="a square of 4,096 or more")
    parser.add_argument("--recipes", type=int, default=len(ANALYSES))
    options = parser.parse_args()
    side, workers = isqrt(options.ranks), options.ranks // 64
    sizes = f"--array phi=float32:{125 * side}x{94 * side}x1024 --ranks {side}x{side}"
    cluster = f"--workers {workers} --machines {workers // 8} --racks 8"
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1)
    with tempfile.TemporaryDirectory() as folder:
        files = [Path(folder, f"{name}.py") for name in ANALYSES][: options.recipes]
        for file in files:
            file.write_text(RECIPE.format(name=file.stem, analysis=ANALYSES[file.stem]))
        command = [Path(sys.executable).with_name("tailrace"), "plan", *files]
        began = time.monotonic()
        subprocess.run([*command, *sizes.split(), *cluster.split()], check=True, stdout=subprocess.DEVNULL)
        print(f"{time.monotonic() - began:.1f} s, and {children_cpu_s():.1f} s of CPU")


if __name__ == "__main__":
    main()
