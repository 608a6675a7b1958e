"""Runs the long checks, with fresh seeds: python -m tests.promises DIRECTORY. It needs root.

One check runs for every four cores, since on an overloaded machine they cannot tell a stall from a bug.
A check that fails, or that does not end, exits with 1. Each has a log in the directory, and a failure is
printed with the command that repeats it.
"""

import argparse
import os
import random
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import suppress
from pathlib import Path

from tests.promises import neighbours
from tests.system import ROOT

LIMIT_S = 900
CORES_EACH = 4
SOAK = "soak {out} --seed {seed} --allow-queueing"
LIGHT = f"{SOAK} --ranks 6 --chunk-bytes 50000 --period 0.5"
TIGHT = f"{SOAK} --seconds 240 --only total rate alert"
MINUTES = f"{LIGHT} --seconds 1 --lasting 100 130 --faults"
TAKEOVERS = "scheduler-machine-killed scheduler-machine-silent scheduler-supplanted"
SLOW_CLOSE = (
    "--chunk-bytes 4500000 --heavy 1 --period 1 --mbit 100 --default-close"
    " --endings close close-one-early close-beside-a-paused-rank"
)
CHECKS = {
    "soak": f"{SOAK} --seconds 240",
    "soak-gil": f"{SOAK} --seconds 240 --chunk-bytes 200000 --hold-gil --lend",
    "summaries": f"{SOAK} --seconds 240 --chunk-bytes 200000 --only alert --priorities -1 -2",
    "sums": f"{SOAK} --seconds 240 --ranks 6 --chunk-bytes 2000000 --heavy 2 --only summed --visitors 1",
    "tight-memory": f"{TIGHT} --least-memory 660",
    "tight-memory-spread": f"{TIGHT} --least-memory 660 --machines abcde",
    "planned-limit": "planned_limit {out} --seed {seed}",
    "lists": f"{SOAK} --seconds 1 --chunk-bytes 200000 --heavy 4 --only listed edge",
    "many-workers": f"{LIGHT} --seconds 1 --ranks 12 --period 1 --machines aabbccddeeffgghhij",
    "two-machines": f"{LIGHT} --seconds 300 --machines ab --lasting 2 30 --faults {TAKEOVERS} kill",
    "two-machines-gil": f"{LIGHT} --machines ab --hold-gil --faults scheduler-machine-cut-killed kill",
    "minutes-scheduler": f"{MINUTES} scheduler-cut scheduler-restarted cut-with-scheduler scheduler-paused",
    "minutes-takeover": f"{MINUTES} {TAKEOVERS} scheduler-machine-paused",
    "minutes-workers": f"{MINUTES} pause cut-full cut-with-ranks rank-paused --hold-gil",
    "endings": "endings {out} --seed {seed} --seconds 480",
    "endings-lists": "endings {out} --seed {seed} --seconds 300 --only listed edge",
    "endings-slow-links": f"endings {{out}} --seed {{seed}} --seconds 300 {SLOW_CLOSE}",
    "hanging": "hanging {out} --seed {seed}",
    "hanging-carried": "hanging {out} --seed {seed} --carry",
    "campaign": "campaign {out} --seed {seed} --seconds 400",
    "campaign-long-faults": "campaign {out} --seed {seed} --seconds 300 --runs 2 --lasting 15 40",
    "late-workers": "campaign {out} --seed {seed} --seconds 200 --late-workers",
    "kept": "kept {out} --seed {seed} --runs 16",
    "compiled": "compiled",
    **{f"neighbours-{n}": "neighbours --cases " + " ".join([*neighbours.CASES][n::3]) for n in range(3)},
    "traffic": "traffic --workers 4 16",
    "mixed": "mixed {out} --seed {seed}",
    "mixed-priorities": "mixed {out} --seed {seed} --priorities 1 -1",
    "waking": "waking {out} --seed {seed}",
    "combined": "mixed.combined {out} --seed {seed}",
    "scan": "mixed.scan {out} --seed {seed}",
    "agents": "agents {out} --seed {seed}",
    "combined-one-leg": "mixed.combined {out} --seed {seed} --leg-steps 0",
}
CASES = ROOT / "tests/known/cases"
CURED = {"pool-time-limit": "pool_starts_a_worker_after_sigterm.py"}
"""The cases of cured bugs that set a limit in seconds, which the suite's own test does not."""
COMMANDS = {name: ["-m", *f"tests.promises.{line}".split()] for name, line in CHECKS.items()} | {
    name: [str(CASES / line.split()[0]), *line.split()[1:]] for name, line in CURED.items()
}


def has_passed(name: str, directory: Path, seed: int) -> bool:
    words = [word.format(out=name, seed=seed) for word in COMMANDS[name]]
    began, command = time.monotonic(), [sys.executable, *words]
    environment = os.environ | {"PYTHONPATH": str(ROOT), "OPENBLAS_NUM_THREADS": "1"}
    with (directory / f"{name}.log").open("w") as log:
        check = subprocess.Popen(
            command, cwd=directory, env=environment, stdout=log, stderr=log, start_new_session=True
        )
    try:
        check.wait(LIMIT_S)
    except subprocess.TimeoutExpired:
        check.send_signal(signal.SIGINT)  # It then removes its namespaces.
        with suppress(subprocess.TimeoutExpired):
            check.wait(30)
    with suppress(ProcessLookupError):
        os.killpg(check.pid, signal.SIGKILL)
    verdict = "kept" if check.returncode == 0 else f"FAILED: python {' '.join(words)}"
    print(f"{name}, {time.monotonic() - began:.0f} s: {verdict}", flush=True)
    return check.returncode == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new one, for the logs and the records")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="that of the first check")
    parser.add_argument("--only", nargs="+", choices=COMMANDS, default=COMMANDS)
    options = parser.parse_args()
    options.directory.mkdir(parents=True)
    seeds = {name: options.seed + number for number, name in enumerate(COMMANDS)}
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // CORES_EACH)) as pool:
        checks = [pool.submit(has_passed, name, options.directory, seeds[name]) for name in options.only]
        failures = sum(not check.result() for check in as_completed(checks))
    print(f"{failures} of {len(checks)} checks failed")
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
