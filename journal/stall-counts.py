"""Runs benchmarks.live with its arguments, in the current folder's checkout, and counts in each put.

It shows why the slowest rank of a step was slow: its put ran in Python, lost its core, or only copied.
"""

import os
import resource
import sys
import time
from tempfile import TemporaryDirectory

import numpy as np

sys.path.insert(0, os.getcwd())
import tailrace
from benchmarks import live, simulation

COUNTS = "ru_nivcsw", "ru_nvcsw", "ru_minflt"


class Bridge(tailrace.Bridge):
    def __init__(self, *given, **named):
        super().__init__(*given, **named)
        self.rows = []

    def put(self, arrays, time=None, wait=None, clock=time.perf_counter, cpu=time.thread_time):
        put, in_c_at, before = (
            super().put,
            self._shortcut.began_at,
            resource.getrusage(resource.RUSAGE_THREAD),
        )
        used, began = cpu(), clock()
        receipt = put(arrays, time, wait)
        stall_s, used, after = clock() - began, cpu() - used, resource.getrusage(resource.RUSAGE_THREAD)
        counts = [getattr(after, name) - getattr(before, name) for name in COUNTS]
        self.rows.append([1e3 * stall_s, 1e3 * used, self._shortcut.began_at == in_c_at, *counts])
        return receipt


class Ranks(simulation.Ranks):
    def __init__(self, *given):
        super().__init__(*given)
        self.connect = Bridge

    def play(self, *given):
        played = super().play(*given)
        for bridge in self.bridges:
            np.save(f"{os.environ['COUNTS']}/{bridge.rank}", bridge.rows)
        return played


def describe(label, rows):
    stall, cpu, in_python, preempted, slept, faults = rows.T
    print(
        f"{label}: stall {np.median(stall):.3f} (mean {stall.mean():.3f}, worst {stall.max():.2f}),",
        f"CPU {np.median(cpu):.3f}; of {len(rows)}: {in_python.sum():.0f} in Python,",
        f"{np.count_nonzero(preempted)} preempted, {np.count_nonzero(slept)} slept,",
        f"{faults.sum():.0f} faults",
    )


if __name__ == "__main__":
    options = live.parse()
    live.Simulation = lambda field, cores: simulation.Simulation(field, cores, Ranks)
    with TemporaryDirectory() as os.environ["COUNTS"]:
        figures = live.measure(options)
        rows = np.array([np.load(f"{os.environ['COUNTS']}/{rank}.npy") for rank in range(options.ranks)])
    rows = rows[:, options.warm :]
    describe("all", rows.reshape(-1, 6))
    describe("slowest", rows[rows[..., 0].argmax(axis=0), range(rows.shape[1])])
    print("in Python by step:", *rows[..., 2].sum(axis=0).astype(int), figures["answers"])
