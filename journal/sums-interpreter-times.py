"""The CPU time of the interpreter for 48 MB that are in no cache, beside that of the compiled loop.

Run it from the repository's root. Arguments pick the cases whose names contain them all.
"""

import sys
import time

import numpy as np

sys.path.insert(0, ".")

from tailrace.bridge.arrays import sums
from tailrace.simd import _native, binding
from tests.unit.protocol.test_sums import Plasma, compile_job

WEIGHT = np.random.default_rng(0).normal(size=(32, 16))
ODD = np.random.default_rng(0).normal(size=(27, 19))
JOBS = {
    "mean": lambda f, w: [f.mean(axis=(3, 4))],
    "moments": lambda f, w: [(f * (w + n)).sum(axis=(3, 4)) for n in range(3)],
    "variance": lambda f, w: [f.var(axis=(3, 4))],
    "energy": lambda f, w: [(abs(f) ** 2 * w).sum(axis=(3, 4)), f.sum(axis=(3, 4)), abs(f).max(axis=(3, 4))],
}
evicted = np.ones(400 << 17)


def compiled(*given, interpreted):
    return binding.bind(*given)


def cpu_ms(cut, arrays):
    piece, aside = memoryview(bytearray(cut.size_bytes)), np.ones(cut.aside_bytes, "uint8").data
    times = []
    for _ in range(5):
        evicted.sum()
        (task,) = cut.sums(cut.fill(arrays, piece, True, aside), piece, aside).tasks
        began = time.thread_time()
        _native.run_task(task)
        times.append(1e3 * (time.thread_time() - began))
    return min(times), np.nan_to_num(np.frombuffer(piece[: len(piece) // 8 * 8])).tobytes()


for name, job in JOBS.items():
    for dtype, weight in ("float32", WEIGHT), ("float64", WEIGHT), ("float64", ODD), ("complex128", WEIGHT):
        for order in "CF":
            label = f"{name} {dtype} {weight.shape[0]}x{weight.shape[1]} {order}"
            if not all(word in label for word in sys.argv[1:]):
                continue
            shape = (96, 1024 // np.dtype(dtype).itemsize, *weight.shape)
            plasma = Plasma(dtype, shape, (0, 96), (0, shape[2]), 1)
            specs = compile_job(
                "", dict(zip("abc", job(plasma.arrays["f"], weight), strict=False)), None
            ).analyses
            if not plasma.contract(specs).largest.has_sums:
                continue
            values = np.random.default_rng(1).random(shape).astype(dtype, order)
            found = []
            for is_interpreted in True, False:
                sums.bind = binding.bind if is_interpreted else compiled
                cut = plasma.contract(specs).largest
                found.append(cpu_ms(cut, dict.fromkeys(cut.deferrable, values)))
            assert found[0][1] == found[1][1]
            print(f"{label:32} {found[0][0]:6.1f} ms, compiled {found[1][0]:6.1f}", flush=True)
