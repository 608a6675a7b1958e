"""A POD on real processes, whose frozen bases and snapshots travel once, and outlive their workers."""

import os
import signal

import numpy as np
from numpy.testing import assert_allclose
from sklearn.decomposition import PCA

import tailrace
from tests.cluster.playing import published, run, values

STEPS, RANKS = 24, 4


def test_every_step_counts_once_after_an_executor_and_a_worker_die_in_the_middle_of_a_batch():
    rng = np.random.default_rng(0)
    amplitudes = rng.normal(size=(STEPS, 12)) * 0.7 ** np.arange(12)
    phi = np.tensordot(amplitudes, rng.normal(size=(12, RANKS * 20, 1000)), 1).astype("f4")
    with tailrace.LocalCluster(workers=3) as cluster, tailrace.Client(cluster.address) as client:
        with run(cluster, {"phi": phi}, {"phi": (RANKS,)}) as ranks:
            job = client.submit({"pod": tailrace.incremental_pca(client.array("phi"), 8, thin=(1, 10))})
            ranks.put(6)
            os.kill(cluster.workers[1].pids[-1], signal.SIGKILL)
            ranks.put(11)
            cluster.workers[0].kill()
            ranks.put(STEPS - 17)
        results = values(published(job)["pod"])

    assert [result.n_samples for result in results] == list(range(1, STEPS + 1))
    for step in 9, 16, 17, STEPS - 1:
        rows, result = phi[: step + 1].reshape(step + 1, -1).astype(float), results[step]
        batch = PCA(8, svd_solver="full").fit(rows)
        signs = np.sign(np.vecdot(result.components, batch.components_[:, ::10]))
        assert_allclose(result.explained_variance, batch.explained_variance_, rtol=1e-5)
        assert_allclose(result.components * signs[:, None], batch.components_[:, ::10], atol=1e-6)
        assert_allclose(result.scores * signs, batch.transform(rows[-1:])[0], atol=1e-2)
        assert_allclose(result.mean, batch.mean_[::10], atol=1e-9)
