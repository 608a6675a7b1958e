"""Times `put` of an array on a GPU beside `put` of a copy on the host, and checks each answer.

Its argument is cupy, torch or jax. The solver has waited for its own kernels before each put.
"""

import os
import sys
import time

os.environ["XLA_PYTHON_CLIENT_PREALLOCATE"] = "false"
import numpy as np

import tailrace

SHAPE, STEPS = (200, 240, 250), 16
JOBS = {
    "alert": lambda x: {"a": tailrace.alert(x, above=9)["peak"]},
    "a tenth": lambda x: {"a": x[:, :, :24]},
    "a list": lambda x: {"a": x[:, [3, 90, 7]][:, :, :, [1, 200]]},
    "all": lambda x: {"a": tailrace.derivative(x)[:, :, :, :].max(axis=(1, 2, 3)), "b": x[:, 5]},
}
EXPECTED = {
    "alert": ("a", np.max),
    "a tenth": ("a", lambda x: x[:, :24]),
    "a list": ("a", lambda x: x[[3, 90, 7]][:, :, [1, 200]]),
    "all": ("b", lambda x: x[5]),
}


def library(name):
    """Returns how to make an array, how to copy it to the host, and how to overwrite it."""
    if name == "cupy":
        import cupy

        return cupy.asarray, cupy.asnumpy, lambda x: x.fill(0)
    if name == "torch":
        import torch

        return lambda x: torch.from_numpy(x).cuda(), lambda x: x.cpu().numpy(), lambda x: x.zero_()
    if name == "jax":
        import jax.numpy

        return jax.numpy.array, np.asarray, lambda x: x.delete()
    return np.array, np.array, lambda x: x.fill(0)


def stalls(cluster, client, job, prepare):
    declared = {"x": tailrace.Block(SHAPE, (0, 0, 0), SHAPE, "float32")}
    times, (name, expected) = [], EXPECTED[job]
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=declared) as bridge:
        results = client.submit(JOBS[job](client.array("x"))).results(name)
        for step in range(STEPS):
            x = make(host := field + np.float32(step / 100))
            assert bridge.wait_for_analysis(60) and float(x[0, 0, 0]) == host[0, 0, 0]
            began = time.perf_counter()
            bridge.put({"x": prepare(x)}, wait=False)
            times.append(1e3 * (time.perf_counter() - began))
            overwrite(x)
            np.testing.assert_array_equal(next(results).value, expected(host))
    return f"{np.median(times[2:]):7.2f} ms (first {times[0]:6.1f}, worst later {max(times[2:]):6.2f})"


if __name__ == "__main__":
    make, get, overwrite = library(sys.argv[1])
    field = np.random.default_rng(0).standard_normal(SHAPE, np.float32)
    with tailrace.LocalCluster(workers=2) as cluster, tailrace.Client(cluster.address) as client:
        for job in JOBS:
            ways = stalls(cluster, client, job, get), stalls(cluster, client, job, lambda x: x)
            print(f"{sys.argv[1]:6} {job:8} copied first {ways[0]}, where it lies {ways[1]}", flush=True)
