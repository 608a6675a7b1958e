"""One core's time for a streaming POD, beside other libraries': `python benchmarks/pca/pod_peers.py`.

It needs `pip install scikit-learn dask-ml extremeflow-pysemtools mpich`. All get one float32 field, whose
mode i has the amplitude 1/i. It is centred beforehand, since pySEMTools does not centre. The others update
their modes once in a batch, and are tried with several numbers of kept modes and lengths of batch.
"""

import argparse
import time
from functools import partial

import dask
import dask.array as da
import numpy as np
from dask_ml.decomposition import IncrementalPCA as DaskPCA
from mpi4py import MPI
from pysemtools.monitoring.logger import Logger
from pysemtools.rom.svd import SVD
from sklearn.decomposition import IncrementalPCA
from threadpoolctl import threadpool_limits

import tailrace

COMPONENTS, MODES, STEPS = 8, 200, 144
SETTINGS = (8, 8), (16, 48), (24, 24), (24, 48)
"""The kept modes and the batch."""


def with_tailrace(field):
    def recipe(arrays):
        return {"pod": tailrace.incremental_pca(arrays["x"], COMPONENTS, thin=100)}

    return tailrace.evaluate(recipe, {"x": field})["pod"][-1].value.explained_variance


def with_scikit_learn(kept, batch, field):
    pca = IncrementalPCA(kept)
    for start in range(0, STEPS, batch):
        pca.partial_fit(field[start : start + batch])
    return pca.explained_variance_


def with_dask_ml(kept, batch, field):
    with dask.config.set(scheduler="synchronous"):
        pca = DaskPCA(kept, batch_size=batch, svd_solver="randomized", iterated_power=2, random_state=0)
        return np.asarray(pca.fit(da.from_array(field, chunks=(batch, -1), name=False)).explained_variance_)


def with_pysemtools(kept, batch, field):
    svd, factors = SVD(Logger(comm=MPI.COMM_WORLD)), (None, None, None)
    for start in range(0, STEPS, batch):
        factors = svd.gbl_update(*factors, field[start : start + batch].T, kept, MPI.COMM_WORLD)
    return factors[1] ** 2 / (STEPS - 1)


PEERS = {"scikit-learn": with_scikit_learn, "dask-ml": with_dask_ml, "pySEMTools": with_pysemtools}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--features", type=int, default=1_000_000)
    parser.add_argument("--peers", nargs="*", choices=PEERS, default=list(PEERS))
    options = parser.parse_args()
    rng = np.random.default_rng(0)
    amplitudes = rng.normal(size=(STEPS, MODES)) / np.arange(1, MODES + 1)
    amplitudes = (amplitudes - amplitudes.mean(axis=0)).astype(np.float32)
    field = amplitudes @ rng.standard_normal((MODES, options.features), np.float32)
    precise = field.astype(np.float64)
    exact = np.linalg.eigvalsh(precise @ precise.T)[::-1][:COMPONENTS] / (STEPS - 1)
    methods = {"Tailrace": with_tailrace} | {
        f"{name}, {kept} kept, batches of {batch}": partial(PEERS[name], kept, batch)
        for name in options.peers
        for kept, batch in SETTINGS
    }
    with_tailrace(field[:2, :1000])  # Imports are no part of the time.
    print(f"{'':40} ns a feature and step   worst variance")
    for name, method in methods.items():
        began = time.process_time()
        error = abs(method(field)[:COMPONENTS] / exact - 1).max()
        print(f"{name:40} {1e9 * (time.process_time() - began) / field.size:21.0f} {error:16.1g}", flush=True)


if __name__ == "__main__":
    with threadpool_limits(1):
        main()
