"""Would the scan gain by following the bytes as they land?

One thread stands for the pump, and copies 48 MB pieces from its cache into the store's buffers. Another, on
another core, scans each stretch with the main job's two kernels: at once, or only when its piece is whole.
Run from the repository root, it prints the scanning thread's CPU ms for a piece, in turns.
"""

import os
import queue
import statistics
import threading
import time
from functools import partial

import numpy as np

from tailrace.executor.engine import _scan
from tailrace.executor.engine.scan import Binding
from tailrace.executor.kernels.reducers import Fold
from tailrace.executor.kernels.samples.moments import group_moments
from tailrace.executor.kernels.scanning import as_scan
from tailrace.graph.ir.fusing import kernel
from tests.unit.harness import Simulation

PIECES, STRETCHES, ROWS = 6, 24, 7800
cores = sorted(os.sched_getaffinity(0))
source = np.random.default_rng(0).standard_normal((ROWS, 64), "f4")
now, lag = (np.ones((PIECES, STRETCHES, ROWS, 64), "f4") * source for _ in range(2))
arrays = Simulation({"a": source[None], "b": source[None]}, (1,))
growth = kernel(abs(arrays["a"] - arrays["b"]).expression)
functions = partial(group_moments, (1,), 8), partial(growth.reduce, Fold((0, 1), np.maximum, source.dtype))
inputs = [source], [source, source]
bindings = [Binding(as_scan(function, *own), own) for function, own in zip(functions, inputs, strict=True)]


def pump(landed, follows):
    os.sched_setaffinity(0, cores[:1])
    for piece in range(PIECES):
        for stretch in range(STRETCHES):
            for rows in range(0, ROWS, 1000):
                np.copyto(now[piece, stretch, rows : rows + 1000], source[:1000][: ROWS - rows])
            if follows:
                landed.put([(piece, stretch)])
                landed.join() if landed.qsize() > 1 else None
        if not follows:
            landed.put([(piece, stretch) for stretch in range(STRETCHES)])
    landed.put(None)


def scan_ms(follows):
    threading.Thread(target=pump, args=(landed := queue.Queue(), follows)).start()
    os.sched_setaffinity(0, cores[1:2])
    spent_s = 0.0
    while places := landed.get():
        pieces = [
            [
                (binding.address, binding.places, [*own, np.ndarray(*binding.output)])
                for binding, own in zip(bindings, ([now[place]], [now[place], lag[place]]), strict=True)
            ]
            for place in places
        ]
        began = time.thread_time()
        _scan.run(pieces, 1)
        spent_s += time.thread_time() - began
        landed.task_done()
    return 1e3 * spent_s / PIECES


times = [(scan_ms(False), scan_ms(True)) for _ in range(15)]
for name, own in zip(("whole pieces", "as they land"), zip(*times, strict=True), strict=True):
    print(f"{name}: least {min(own):.2f}, median {statistics.median(own):.2f}, most {max(own):.2f}")
