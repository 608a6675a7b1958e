"""A POD whose basis is larger than a worker's memory limit: `python -m benchmarks.pod`.

The field is a density near 1e19 with orthogonal modes, so the batch PCA follows from their amplitudes.
"""

import argparse
import time
from contextlib import ExitStack

import numpy as np
from threadpoolctl import threadpool_limits

import tailrace
from tailrace.analyses.pca import SPARE_DIRECTIONS

COMPONENTS, MODES, RANKS, THIN = 8, 60, 64, 8
SCALE = 1e16


def waves(length):
    """Orthonormal rows."""
    return np.sqrt(2 / length) * np.sin(
        np.outer(np.arange(1, MODES + 1), np.arange(length)) * 2 * np.pi / length
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--side", type=int, default=2048, help=f"of the square field; a multiple of {RANKS}")
    parser.add_argument("--steps", type=int, default=150)
    parser.add_argument("--workers", type=int, default=24)
    parser.add_argument("--memory-limit-mb", type=int, default=400)
    options = parser.parse_args()
    side, rows = options.side, options.side // RANKS
    shapes = waves(side)
    amplitudes = np.random.default_rng(0).normal(size=(options.steps, MODES)) / np.arange(1, MODES + 1)
    basis_mb = 4 * (COMPONENTS + SPARE_DIRECTIONS) * side**2 / 1e6
    print(f"field {4 * side**2 / 1e6:.0f} MB, basis {basis_mb:.0f} MB, limit {options.memory_limit_mb} MB")

    with ExitStack() as stack:
        cluster = stack.enter_context(tailrace.LocalCluster(options.workers, options.memory_limit_mb * 10**6))
        client = stack.enter_context(tailrace.Client(cluster.address))
        bridges = []
        for rank in range(RANKS):
            arrays = {"n": tailrace.Block((side, side), (rank * rows, 0), (rows, side), "float32")}
            bridges.append(tailrace.Bridge(cluster.address, rank=rank, size=RANKS, arrays=arrays))
            stack.enter_context(bridges[-1])
        job = client.submit({"pod": tailrace.incremental_pca(client.array("n"), COMPONENTS, thin=THIN)})
        results, delays_s, memory_mb = job.results("pod", timeout=120), [], []
        for weights in amplitudes:
            field = (1e19 + SCALE * side * (shapes.T * weights) @ shapes).astype("f4")
            assert all(bridge.wait_for_analysis(60) for bridge in bridges)
            began = time.perf_counter()
            for bridge, piece in zip(bridges, np.split(field, RANKS), strict=True):
                bridge.put({"n": piece}, wait=False)
            result = next(results)
            delays_s.append(time.perf_counter() - began)
            assert result.status == "ok", result.reason
            memory_mb.append(max(worker.memory_bytes for worker in client.status().workers) / 1e6)

    modes = result.value
    _, singular, mixes = np.linalg.svd(amplitudes - amplitudes.mean(axis=0), full_matrices=False)
    variances = (SCALE * side * singular[:COMPONENTS]) ** 2 / (options.steps - 1)
    batch = np.einsum("cm,mx,my->cxy", mixes[:COMPONENTS], *[shapes[:, ::THIN]] * 2).reshape(COMPONENTS, -1)
    cosines = abs(np.vecdot(batch, modes.components)) / np.linalg.norm(
        [batch, modes.components], axis=2
    ).prod(0)
    error = abs(modes.explained_variance / variances - 1).max()
    print(f"median delay {np.median(delays_s):.2f} s")
    print(
        "largest worker in each fifth of the run, MB:",
        *(f"{max(x):.0f}" for x in np.array_split(memory_mb, 5)),
    )
    print(f"worst variance off by {error:.2g}, reported {modes.error:.2g}")
    print(f"worst angle to the batch component {np.degrees(np.arccos(cosines.min())):.2g}°")


if __name__ == "__main__":
    with threadpool_limits(1):
        main()
