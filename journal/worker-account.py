"""Runs a benchmark, and says where its workers' cores went during the timed steps. It needs `perf`.

    python journal/worker-account.py 0-7 live --pin --shape S --steps 30 --warm 3 --period 0.3

The first argument has the workers' cores, which nothing else may use. The figures are CPU ms for a step.
"""

import runpy
import signal
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

SAMPLES_PER_S = 2000
WORK = {"kernel": "system", "libpython": "Python", "JIT": "loops", "_native": "loops", "_receiver": "tags"}
WORK |= {"_sender": "tags", "_rust": "tags", "libcrypto": "tags"}


def sampled(play, cores, steps):
    def play_under_perf(simulation, pace):
        if len(pace.periods_s) != steps:
            return play(simulation, pace)
        with tempfile.NamedTemporaryFile() as samples:
            command = ["perf", "record", "-q", "-C", cores, "-F", str(SAMPLES_PER_S), "-o", samples.name]
            perf = subprocess.Popen(command)
            played = play(simulation, pace)
            perf.send_signal(signal.SIGINT)
            perf.wait()
            report(samples.name, steps)
        return played

    return play_under_perf


def report(path, steps):
    listed = subprocess.run(
        ["perf", "script", "-i", path, "-F", "comm,ip,dso"], capture_output=True, text=True
    )
    counts = Counter()
    for line in listed.stdout.splitlines():
        work = next(
            (work for name, work in WORK.items() if name in line), "loops" if "perf-" in line else "other"
        )
        counts[line.split()[0], work] += 1
    for (thread, work), count in sorted(counts.items()):
        if thread != "swapper" and count > steps:
            print(f"{thread} {work} {1e3 * count / SAMPLES_PER_S / steps:.1f}", end="; ")
    sizes = dict(line.split(":") for line in Path("/proc/meminfo").read_text().splitlines())
    print("huge pages:", sizes["ShmemHugePages"].strip(), "of", sizes["Shmem"].strip())


if __name__ == "__main__":
    sys.path.insert(0, ".")
    from benchmarks.simulation import Simulation

    cores, benchmark = sys.argv.pop(1), sys.argv.pop(1)
    Simulation.play = sampled(Simulation.play, cores, int(sys.argv[sys.argv.index("--steps") + 1]))
    runpy.run_module(f"benchmarks.{benchmark}", run_name="__main__", alter_sys=True)
