"""The workers' CPU time for a step of an exact PCA of many features, against NumPy's on one core.

NumPy centres the step, adds its float32 product to a float64 total, and calls `eigh`. The answers are checked
against float64. `waves` have variances that fall off slowly, and `noise` has no direction that stands out.
"""

import argparse
import time
from contextlib import ExitStack

import numpy as np
from threadpoolctl import threadpool_limits

import tailrace
from benchmarks.usage import cpu_seconds

COMPONENTS = 8
WARMUP_STEPS = 1


def make_steps(kind, shape):
    random = np.random.default_rng()
    steps = random.standard_normal(shape, np.float32)
    if kind == "waves":
        steps /= np.sqrt(np.arange(1, shape[-1] + 1, dtype=np.float32))
        steps = np.fft.irfft(steps, shape[-1], norm="ortho").astype(np.float32)
    return steps + 3


def numpy_seconds(step):
    total, began = np.zeros((step.shape[1],) * 2), time.process_time()
    centred = step - step.mean(axis=0)
    total += centred.T @ centred
    np.linalg.eigh(total)
    return time.process_time() - began


def cluster_seconds(cluster, client, steps, pieces):
    workers = {"workers": [worker.pids[0] for worker in cluster.workers]}
    rows = np.array_split(np.arange(steps.shape[1]), pieces)
    with ExitStack() as stack:
        bridges = []
        for rank, own in enumerate(rows):
            block = tailrace.Block(steps.shape[1:], (own[0], 0), (len(own), steps.shape[2]), "float32")
            bridge = tailrace.Bridge(cluster.address, rank=rank, size=pieces, arrays={"x": block})
            bridges.append(stack.enter_context(bridge))
        job = client.submit({"pca": tailrace.incremental_pca(client.array("x"), COMPONENTS, 2)})
        results = job.results("pca", timeout=120)
        for number, step in enumerate(steps):
            assert all(bridge.wait_for_analysis(60) for bridge in bridges)
            if number == WARMUP_STEPS:
                before_s = cpu_seconds(workers)["workers"]
            for bridge, own in zip(bridges, rows, strict=True):
                bridge.put({"x": step[own]}, wait=False)
            pca = next(results).value
        return (cpu_seconds(workers)["workers"] - before_s) / (len(steps) - WARMUP_STEPS), pca


def error_of(pca, steps):
    """That of the variances, or the components' residual if it is larger."""
    covariance = np.cov(steps.reshape(-1, steps.shape[2]).T)
    variances = np.linalg.eigvalsh(covariance)[: -COMPONENTS - 1 : -1]
    residuals = pca.components @ covariance / variances[:, None] - pca.components
    return max(abs(pca.explained_variance / variances - 1).max(), np.linalg.norm(residuals, axis=1).max())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--features", type=int, default=2048)
    parser.add_argument("--samples", type=int, default=10240, help="a step")
    parser.add_argument("--pieces", type=int, nargs="+", default=[16, 640])
    parser.add_argument("--kinds", nargs="+", choices=["waves", "noise"], default=["waves", "noise"])
    parser.add_argument("--steps", type=int, default=2, help="after the warm-up")
    options = parser.parse_args()
    with tailrace.LocalCluster(4) as cluster, tailrace.Client(cluster.address) as client:
        for kind in options.kinds:
            steps = make_steps(kind, (WARMUP_STEPS + options.steps, options.samples, options.features))
            numpy_s = numpy_seconds(steps[0])
            for pieces in options.pieces:
                used_s, pca = cluster_seconds(cluster, client, steps, pieces)
                error = error_of(pca, steps)
                assert error < 1e-5, error
                print(f"{kind}, {pieces} pieces: {used_s:.2f} s, NumPy {numpy_s:.2f} s, error {error:.1g}")


if __name__ == "__main__":
    with threadpool_limits(1):
        main()
