"""Runs a benchmark, and says where the slowest rank's time in `put` goes. Give the module and its arguments.

Run it from the root of any release's tree. Times are ms. `asleep` is what is left of a put after its own CPU
time and its waits for a core, so it is the wait for the GIL. `aside` is the CPU time of all the background
threads between the step's start and its barrier, and `all` that of all the puts.

With PAUSES=3/12,1/8 the steps take turns in sending their summaries and elements after those times.
With 3/0/12, the first rank's summaries leave after 3 ms and the others' at once.
"""

import ctypes
import os
import resource
import runpy
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

sys.path.insert(0, os.getcwd())
from benchmarks import rig, simulation

NAMES = "step", "rank", "began", "wall", "cpu", "queued", "faults", "sleeps", "in_c", "aside"
NAMES_OF_PAUSES = os.getenv("PAUSES", "default").split(",")
PAUSES = [[float(ms) / 1e3 for ms in own.split("/")] for own in NAMES_OF_PAUSES if own != "default"]
libc = ctypes.PyDLL(None)  # It keeps the GIL, which `os.pread` would hand over.


def pauses(step):
    return tuple(PAUSES[step % len(PAUSES)])


class Traced(simulation.Ranks):
    def join(self, *arguments):
        super().join(*arguments)
        self.rows, self.text = [], ctypes.create_string_buffer(100)
        self.file = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
        for bridge in self.bridges:
            bridge.put = self.traced(bridge, bridge.put)
        if PAUSES:
            from tailrace.bridge import api, rest, shell

            prepare, self.api = rest.Rest.prepare, api

            def prepare_in_turn(own, step, reservation, orders, _):
                *control_s, bulk_s = pauses(step)
                prepare(own, step, reservation, orders, (control_s[-bool(own._machine.join.rank)], bulk_s))

            rest.Rest.prepare = prepare_in_turn
            shell.pause_after = shell.wait_for_word = lambda *_, **__: pauses(self.step)[-1]

    def _stamped(self, step):
        self.step = step
        if PAUSES:
            self.api.MIN_QUIET_S = pauses(step)[0]
        return super()._stamped(step)

    def counters(self):
        size = libc.pread(self.file, self.text, 100, ctypes.c_long(0))
        usage = resource.getrusage(resource.RUSAGE_THREAD)
        queued_s = int(self.text[:size].split()[1]) / 1e9
        return np.array([time.monotonic(), time.thread_time(), queued_s, usage.ru_minflt, usage.ru_nvcsw])

    def traced(self, bridge, put):
        def traced(*arguments, **options):
            if bridge is self.bridges[0]:
                self.aside_s = time.process_time() - time.thread_time()
            before = self.counters()
            receipt = put(*arguments, **options)
            in_c = hasattr(bridge, "_shortcut") and bridge._shortcut.began_at > before[0]
            self.rows.append([receipt.step, bridge.rank, before[0], *(self.counters() - before), in_c, 0])
            return receipt

        return traced

    def _barrier(self):
        super()._barrier()
        self.rows[-1][-1] = time.process_time() - time.thread_time() - self.aside_s

    def play(self, *arguments):
        self.rows.clear()
        played = super().play(*arguments)
        np.save(f"{os.environ['TRACES']}/{self.index}.npy", self.rows)
        return played


def report(folder, phase):
    puts = np.rec.fromarrays(np.concatenate([np.load(path) for path in folder.iterdir()]).T, names=NAMES)
    last_put, rows = phase.played.slowest("put"), []
    delays = phase.arrived["alert"] - last_put, np.max(list(phase.arrived.values()), axis=0) - last_put
    for step, *delay in zip(phase.played.steps, *delays, strict=True):
        own = puts[puts.step == step]
        put, ends = own[own.wall.argmax()], own.began + own.wall - own.began.min()
        times = put.began - own.began.min(), put.wall, put.cpu, put.queued, put.wall - put.cpu - put.queued
        sums = own.aside.sum(), own.cpu.sum(), *np.percentile(ends, [50, 90, 100]), *delay
        rows.append([put["rank"], *1e3 * np.array(times), put.faults, own.in_c.sum(), *1e3 * np.array(sums)])
    print("medians rank began wall cpu queued asleep faults in_C aside all 50% 90% last alert results")
    turns, rows = np.array(phase.played.steps) % max(1, len(PAUSES)), np.array(rows)
    lines = {name: np.nanmedian(rows[turns == n], axis=0) for n, name in enumerate(NAMES_OF_PAUSES)}
    for name, row in (lines | {"worst": rows[rows[:, 2].argmax()]}).items():
        print(name, *(f"{figure:.3g}" for figure in np.round(row, 2)))


if __name__ == "__main__":
    simulation.Simulation.__init__.__defaults__ = (Traced,)
    collect, phases = rig.Analyst.collect, []
    rig.Analyst.collect = lambda *given: phases.append(collect(*given)) or phases[-1]
    with tempfile.TemporaryDirectory() as os.environ["TRACES"]:
        sys.argv = sys.argv[1:]
        runpy.run_module(sys.argv[0], run_name="__main__")
        report(Path(os.environ["TRACES"]), phases[-1])
