"""What one rank pays in Python, C and Fortran: its stall in put, its start-up time and its memory.

One rank puts the interior of a float32 array with two ghost cells on every side, to two local workers
that take the maximum of all of it. Every maximum is checked. The languages take turns in each round.
"C blocks" declares the same cells as eight blocks.

  stall      the time in put as the host measures it, over all rounds' accepted steps, without each
             round's first 5. The default put waits in a small run, and "no wait" never does
  start-up   from before `import tailrace` or `tailrace_open` until the bridge exists, with warm file
             caches: the median. The Python rank has NumPy loaded by then, and the others load it too
  memory     the growth of the resident set over the same stretch, and the part of it that is anonymous,
             which ranks on one node cannot share
"""

import argparse
import os
import shlex
import subprocess
import sys
from collections import defaultdict
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

import tailrace
from tailrace.native import build

RANKS = Path(__file__).parent / "language_ranks"
SIZES = {"4 KiB": ((16, 8, 8), 0.02), "1 MiB": ((64, 64, 64), 0.02), "48 MB": ((200, 240, 250), 0.15)}
"""Each shape, with its contiguous axis last, and the pause between its steps in seconds."""
WARM_UP = 5


def commands(folder: str) -> dict[str, list]:
    flags = shlex.split(f"-O2 {build.cflags()} {build.libs()}")
    builds = {
        "C": ["cc", RANKS / "rank.c"],
        "C blocks": ["cc", "-DBLOCKS=8", RANKS / "rank.c"],
        "Fortran": ["gfortran", build.fortran_module(), RANKS / "rank.f90"],
    }
    for name, command in builds.items():
        subprocess.run([*command, *flags, "-o", name], cwd=folder, check=True)
    return {"Python": [sys.executable, RANKS / "rank.py"]} | {name: [f"{folder}/{name}"] for name in builds}


def measure(
    command: list, shape: tuple[int, ...], pause_s: float, steps: int
) -> tuple[np.ndarray, np.ndarray]:
    """The start-up's seconds, resident KiB and anonymous KiB; and each step's wait, status and seconds."""
    with tailrace.LocalCluster(workers=2) as cluster, tailrace.Client(cluster.address) as client:
        arguments = map(str, (cluster.address, *shape, steps, round(pause_s * 1e6)))
        environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
        with subprocess.Popen([*command, *arguments], stdout=subprocess.PIPE, env=environment) as rank:
            job = client.submit({"peak": client.array("x", timeout=60).max(axis=(1, 2, 3))})
            results = list(job.results("peak", start=0, timeout=60))
            start_up, *puts = (np.array(line.split(), float) for line in rank.communicate()[0].splitlines())
    for result, (_, status, _) in zip(results, puts, strict=True):
        if (result.status, result.value) != (("ok", result.step + 1) if status == 0 else ("skipped", None)):
            sys.exit(f"{command[-1]} got status {status:g}, but the analyst got {result}")
    return start_up, np.array(puts[WARM_UP:])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument(
        "--steps", type=int, default=65, help="in each round; every other one has the default put"
    )
    options = parser.parse_args()

    start_ups = defaultdict(list)
    with TemporaryDirectory() as folder:
        ranks = commands(folder)
        for size, (shape, pause_s) in SIZES.items():
            puts = defaultdict(list)
            for language in [*ranks] * options.rounds:
                start_up, steps = measure(ranks[language], shape, pause_s, options.steps)
                start_ups[language].append(start_up)
                puts[language].extend(steps)
            for language, steps in puts.items():
                waits, statuses, stalls_s = np.transpose(steps)
                line = f"{size} {language:8}"
                for label, wait in (("default", 1), ("no wait", 0)):
                    median, p95 = 1e3 * np.percentile(stalls_s[(waits == wait) & (statuses == 0)], [50, 95])
                    line += f"  {label}: median {median:7.3f} ms, p95 {p95:7.3f} ms"
                print(f"{line}  ({np.count_nonzero(statuses)} of {len(steps)} skipped)", flush=True)
    for language, figures in start_ups.items():
        seconds, resident, anonymous = np.median(figures, axis=0)
        memory = f"{resident / 1024:.1f} MiB, of which {anonymous / 1024:.1f} MiB anonymous"
        print(f"start-up {language:8}{1e3 * seconds:5.0f} ms, {memory}")


if __name__ == "__main__":
    main()
