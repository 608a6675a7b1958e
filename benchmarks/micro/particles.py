"""Times what `put` does for a rank's particles, beside a bare copy of the columns that are read.

The rank has eight columns of 8 bytes, and a job reads four. Each figure is the median CPU time of a step
whose data is new to the caches. The time includes checking the columns, but not the rest of `put`.
"""

import argparse
from statistics import median
from time import thread_time

import numpy as np

import tailrace
from tailrace.bridge.arrays.arguments import PutArguments
from tailrace.bridge.arrays.cutting import RankContract
from tailrace.bridge.outbox import Outbox
from tailrace.bridge.particles.limits import PutLimits
from tailrace.bridge.particles.memory import ParticleMemory
from tailrace.protocol.arrays.particles import ColumnRead, Comparison
from tailrace.protocol.control.jobs import Read, Steps
from tailrace.protocol.wire.tiles import Clause

NAMES = ["x", "y", "z", "w", "ux", "uy", "uz", "energy"]
READ = NAMES[:4]
DECLARED = {"e": tailrace.Particles(dict.fromkeys(NAMES, "f8")).cell(0, 1)}
OTHER_WORK = np.zeros(64 << 20, np.uint8)


def timed(work, steps, before=lambda: None):
    times_s = []
    for _ in range(steps):
        before()
        OTHER_WORK[::64] += 1
        began = thread_time()
        work()
        times_s.append(thread_time() - began)
    return 1e3 * median(times_s)


def put_ms(given, steps, passing=None, is_jump=False):
    where = () if passing is None else (Comparison.of("energy", "less", np.float64(passing)),)
    reads = [Read("e", ((0, 1, 1),), column=ColumnRead(name, "float64", where)) for name in READ]
    cut = RankContract([Clause(1, -1, Steps(), reads)], DECLARED).largest.particles
    arguments, memory = PutArguments(DECLARED, 0), ParticleMemory(None)
    limits = PutLimits(0, 10.0, None, Outbox(print), int, print)

    def prepare():
        memory.follow_steps()
        if memory.needs_buffer(slots=4) and not is_jump:
            memory.add_buffer()

    return timed(lambda: cut.copy(arguments.check({"e": given}, 0, ()), limits, memory), steps, prepare)


def measure(rows, steps):
    columns = dict(zip(NAMES, np.random.default_rng(0).random((len(NAMES), rows)), strict=True))
    structs, copies = np.rec.fromarrays(list(columns.values()), names=NAMES), np.ones((len(READ), rows))
    structs = np.asarray(structs)

    def bare_ms(given):
        return timed(lambda: [np.copyto(copies[n], given[name]) for n, name in enumerate(READ)], steps)

    return {
        "bare copy": bare_ms(columns),
        "all rows": put_ms(columns, steps),
        "all rows, after a jump": put_ms(columns, steps, is_jump=True),
        **{f"{share:.0%} pass": put_ms(columns, steps, share) for share in (0.01, 0.1, 0.5, 0.99)},
        "structs: bare copy": bare_ms(structs),
        "structs: all rows": put_ms(structs, steps),
        **{f"structs: {share:.0%} pass": put_ms(structs, steps, share) for share in (0.01, 0.5)},
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, nargs="+", default=[1000, 100_000, 1_500_000])
    parser.add_argument("--steps", type=int, default=15)
    options = parser.parse_args()
    by_rows = [measure(rows, options.steps) for rows in options.rows]
    print(f"{'ms, by rows':24}", *(f"{rows:>10,}" for rows in options.rows))
    for case in by_rows[0]:
        print(f"{case:24}", *(f"{times_ms[case]:10.2f}" for times_ms in by_rows))
