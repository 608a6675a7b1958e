"""Samples the CPU time and memory of some processes, each with its descendants, until they have all ended."""

import argparse
import time
from pathlib import Path

import psutil

from benchmarks import usage
from benchmarks.machines import notes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", help="what the processes are, such as workers")
    parser.add_argument("pids", type=int, nargs="+")
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--members", type=int, required=True, help="how many ranks or workers they are")
    parser.add_argument("--period", type=float, default=2, help="seconds between samples")
    options = parser.parse_args()
    roles = {options.role: options.pids}
    while any(map(psutil.pid_exists, options.pids)):
        machine = psutil.cpu_times()
        notes.write(
            options.out / f"usage-{options.role}.notes",
            role=options.role,
            members=options.members,
            cpu_s=usage.cpu_seconds(roles)[options.role],
            pss_bytes=usage.memory(roles)[options.role].pss_bytes,
            machine_cpu_s=sum(machine) - machine.idle - machine.iowait,
        )
        time.sleep(options.period)


if __name__ == "__main__":
    main()
