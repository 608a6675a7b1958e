"""An alert above a lower job, on capped links in private namespaces, with faults, skewed clocks and hogs.

Run it as root from the root of any checkout since 0.7.0, with that checkout's Python and `PYTHONPATH=.`.
"""

import argparse
import os
import random
import sys
import threading
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import psutil

from benchmarks.machines.figures import delays_s, step_times
from tests.checker import logs, report
from tests.checker.field import Field
from tests.checker.judge import judge
from tests.checker.models import models_of
from tests.promises.harness.faults import FAULTS
from tests.promises.harness.network import Network
from tests.promises.harness.processes import Python
from tests.promises.harness.run import TOLERANT, Run
from tests.promises.harness.site import Site

FAKETIME = "/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1"
HOG = "import os\nos.setsid()\nwhile True: pass"
SINK = """
import socket
link = socket.create_server(("", 9999)).accept()[0]
while link.recv(1 << 20): pass
"""
SOURCE = """
import socket, sys
link = socket.create_connection((sys.argv[1], 9999))
link.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
while True: link.sendall(bytes(1 << 20))
"""

parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
add = parser.add_argument
add("directory", type=Path)
add("--machines", default="abcd")
add("--mbit", type=float, nargs="*", default=[], help="each machine's link; 0 is no cap")
add("--ranks-mbit", type=float, default=0)
add("--queue-ms", type=float, default=50)
add("--ranks", type=int, default=32)
add("--processes", type=int, default=2)
add("--chunk-bytes", type=int, default=1_000_000)
add("--heavy", type=int, default=1)
add("--period", type=float, default=2)
add("--steps", type=int, default=15)
add(
    "--lead", type=float, default=12, help="too short a lead makes the judge miss the later job's first steps"
)
add("--rank-flags", default="")
add("--only", nargs="+", default=["alert", "modes", "total"])
add("--clocks", choices=["equal", "skewed", "stepping"], default="equal")
add("--faults", nargs="*", default=[])
add("--lasting", type=float, default=3)
add("--calm", type=float, default=8)
add("--noise", nargs="*", default=[], help="machines that get a bulk stream from step 2 on")
add("--hog", nargs=4, type=int, metavar=("WORKER", "CORE", "HOGS", "NICE"))
add("--seed", type=int, default=0)
options, for_the_analyst = parser.parse_known_args()
directory, chance = options.directory, random.Random(options.seed)
out = directory / "run"
out.mkdir(parents=True)
hosts = sorted(set(options.machines))


def say(*words):
    print(f"{time.time():.3f} ***", *words, flush=True)


def set_clock(host, offset_s):
    (directory / "next").write_text(f"{offset_s:+.3f}\n")
    (directory / "next").rename(directory / f"clock-{host}")


def step_clocks():
    while True:
        time.sleep(1.3)
        set_clock(chance.choice(hosts), chance.uniform(-1, 1) * chance.choice([2, 3600, 1e7]))


class ClockedSite(Site):
    def on(self, host):
        if options.clocks == "equal" or host not in hosts:
            return super().on(host)
        variables = [f"LD_PRELOAD={FAKETIME}", f"FAKETIME_TIMESTAMP_FILE={directory}/clock-{host}"]
        variables += ["FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_CACHE_DURATION=1"]
        return [*super().on(host), "env", *variables, "FAKETIME_FORCE_MONOTONIC_FIX=0"]


def ticks():
    cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    return np.array([row[1:9] for row in rows if row[0] in cores], float).sum(axis=0)


def disturb(site, stack):
    for host in options.noise:
        stack.enter_context(Python("-c", SINK, prefix=site.network.on(host)))
        time.sleep(0.5)
        stack.enter_context(Python("-c", SOURCE, site.network.ips[host], prefix=site.on("noise")))
    if options.hog:
        machine, core, count, nice = options.hog
        for pid in (pid for victim in site.neighbours(machine) for pid in site.workers[victim].pids):
            for thread in psutil.Process(pid).threads():
                os.sched_setaffinity(thread.id, {core})
                os.setpriority(os.PRIO_PROCESS, thread.id, nice)
        for _ in range(count):
            stack.enter_context(Python("-c", HOG, prefix=["taskset", "-c", core]))
    for kind in options.faults:
        victim = chance.randrange(len(site.workers))
        say(kind, victim)
        with run.asleep(victim % options.processes) if kind == "rank-paused" else FAULTS[kind](site, victim):
            time.sleep(options.lasting)
        time.sleep(options.calm)


for number, host in enumerate(hosts):
    set_clock(host, 2 * number / len(hosts))
if options.clocks == "stepping":
    threading.Thread(target=step_clocks, daemon=True).start()
field, before = Field(options.ranks, options.chunk_bytes, options.heavy), ticks()
with (
    Network() as network,
    ClockedSite(directory, options.machines, network) as site,
    Run(site.address, out, site.on) as run,
):
    site.on("ranks")
    for host, mbit in [*zip(hosts, options.mbit, strict=False), ("ranks", options.ranks_mbit)]:
        if mbit:
            site.enter_context(network.capped(host, mbit, queue_ms=options.queue_ms))
    time.sleep(3)
    line = ["-m", "benchmarks.machines.analyst", site.address, "--out", out, "--only", *options.only]
    line += ["--alert-priority", 1, *for_the_analyst]
    analyst = run.enter_context(Python(*line, prefix=site.on("analyst")))
    flags = ["--steps", options.steps, "--close-timeout", 200, *options.rank_flags.split()]
    flags += ["--start-at", time.time() + options.lead]
    run.start_ranks(*flags, field=field, period_s=options.period, processes=options.processes)
    while sum(len(logs.load_reading(path).results) > 2 for path in out.glob("live-*")) < len(options.only):
        time.sleep(0.1)
    with ExitStack() as stack:
        disturb(site, stack)
        codes = [program.process.wait() for program in (*run.simulation, analyst)]
spent = ticks() - before
_, record = logs.load([out])
violations = judge(record, models_of(field), TOLERANT)
print(*report.figures(record, gap_s=1e9), *report.verdicts(violations), sep="\n")
for name, delays in delays_s(record, range(options.steps), step_times(record)[1]).items():
    print(f"delays of {name}:", *np.round(delays, 2))
for reading in report.live(record).values():
    print("counts of", reading.analysis, dict(Counter(got.status for got in reading.results)))
print(f"exits {codes}, idle {spent[3] / spent.sum():.0%}, stolen {spent[7] / spent.sum():.0%}")
sys.exit(bool(violations) or any(codes))
