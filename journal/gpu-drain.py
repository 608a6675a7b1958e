"""What a GPU solver pays to hand a block to the host, by each way. Its argument is cupy, torch or jax.

The solver queues 200 small passes over its field for each step, and then waits for them, as a code with a
global sum in each step does. The loss is the step's wall time less that of a step without any output.
"""

import ctypes
import mmap
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

os.environ["XLA_PYTHON_CLIENT_PREALLOCATE"] = "false"
import numpy as np

name = sys.argv[1]
if name == "cupy":
    import cupy as xp

    side = xp.cuda.Stream(non_blocking=True)
    make, get, snapshot = xp.asarray, lambda x: x.get(), lambda x: x.copy()

    def wait(x):
        return xp.cuda.get_current_stream().synchronize()

    def advance(x):
        x *= 1.0001
        return x

    def mark():
        (event := xp.cuda.Event(block=True, disable_timing=True)).record()
        return event

    def drain(x, event, out):
        event.synchronize()
        x.get(out=out, stream=side)
        side.synchronize()

    def plain(x, event, out):
        x.get(out=out)
elif name == "torch":
    import torch as xp

    side = xp.cuda.Stream()
    make, get, snapshot = lambda x: xp.from_numpy(x).cuda(), lambda x: x.cpu().numpy(), lambda x: x.clone()

    def wait(x):
        return xp.cuda.current_stream().synchronize()

    def advance(x):
        x *= 1.0001
        return x

    def mark():
        (event := xp.cuda.Event(blocking=True)).record()
        return event

    def drain(x, event, out):
        event.synchronize()
        with xp.cuda.stream(side):
            xp.from_numpy(out).copy_(x)

    def plain(x, event, out):
        xp.from_numpy(out).copy_(x)
else:
    import jax
    import jax.numpy as xp

    make, get, snapshot, wait = xp.asarray, np.asarray, xp.copy, lambda x: x.block_until_ready()
    advance, mark = jax.jit(lambda x: x * 1.0001, donate_argnums=0), lambda: None

    def drain(x, event, out):
        np.copyto(out, np.asarray(x))

    plain = drain

cuda = ctypes.CDLL("libcuda.so.1")


def room(count, registered):
    memory = mmap.mmap(-1, 4 * count, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS)
    memory.madvise(mmap.MADV_HUGEPAGE)
    out = np.frombuffer(memory, np.float32)
    out[:] = 0
    if registered:
        began = time.perf_counter()
        code = cuda.cuMemHostRegister_v2(ctypes.c_void_p(out.ctypes.data), ctypes.c_size_t(out.nbytes), 1)
        print(f"  registering: code {code}, {1e3 * (time.perf_counter() - began):.2f} ms")
    return out


def summary(x):
    flat = x.reshape(-1)
    return flat.min(), flat.max(), flat.argmax(), (flat > 3).sum()


pool, keep = ThreadPoolExecutor(1), []


def timed(work, *arguments):
    began, used = time.perf_counter(), time.thread_time()
    work(*arguments)
    return time.perf_counter() - began, time.thread_time() - used


for count in 1 << 18, 12_000_000, 100_000_000:
    x = make(np.random.default_rng(0).standard_normal(count, np.float32))
    wait(x)
    print(name, 4 * count / 1e6, "MB")
    pageable, pinned = room(count, False), room(count, True)
    keep += [pinned]
    ways = {
        "nothing": lambda x: None,
        "get, then copy": lambda x: np.copyto(pageable, get(x)),  # noqa: B023
        "straight into the piece": lambda x: plain(x, None, pageable),  # noqa: B023
        "straight, registered": lambda x: plain(x, None, pinned),  # noqa: B023
        "snapshot, solver's stream": lambda x: pool.submit(timed, plain, snapshot(x), mark(), pageable),  # noqa: B023
        "snapshot, side stream": lambda x: pool.submit(timed, drain, snapshot(x), mark(), pageable),  # noqa: B023
        "snapshot, side, registered": lambda x: pool.submit(timed, drain, snapshot(x), mark(), pinned),  # noqa: B023
        "summary on the device": lambda x: keep.append(summary(x)),  # noqa: B023
    }
    rows = {way: [] for way in ways}
    for turn in range(12):
        for way, output in ways.items():
            began = time.perf_counter()
            pending = output(x)
            stall = time.perf_counter() - began
            for _ in range(200):
                x = advance(x)
            wait(x)
            step = time.perf_counter() - began
            drained = pending.result() if pending else (0, 0)
            if turn > 1:
                rows[way].append((stall, step, *drained))
    bare = np.median(rows["nothing"], axis=0)[1]
    for way, figures in rows.items():
        stall, step, wall, cpu = 1e3 * np.median(figures, axis=0)
        print(
            f"  {way:28} stall {stall:7.3f} loss {step - 1e3 * bare:7.3f} of {1e3 * bare:6.2f}, drain {wall:6.2f} cpu {cpu:6.2f} ms",  # noqa: E501
            flush=True,
        )
os._exit(0)
