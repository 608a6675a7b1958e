"""A POD on real processes, whose frozen bases and snapshots travel once, and outlive their workers."""

import os
import signal
from contextlib import ExitStack

import numpy as np
from numpy.testing import assert_allclose
from sklearn.decomposition import PCA

import tailrace
from tests.cluster.playing import published, run, values
from tests.unit.harness import grid

STEPS, SHAPE = 24, (80, 1000)
_RNG = np.random.default_rng(0)
_AMPLITUDES = _RNG.normal(size=(STEPS, 12)) * 0.7 ** np.arange(12)
PHI = np.tensordot(_AMPLITUDES, _RNG.normal(size=(12, *SHAPE)), 1).astype("f4")


def assert_batch(result):
    rows = PHI[: result.n_samples].reshape(result.n_samples, -1).astype(float)
    batch = PCA(8, svd_solver="full").fit(rows)
    signs = np.sign(np.vecdot(result.components, batch.components_[:, ::10]))
    assert_allclose(result.explained_variance, batch.explained_variance_, rtol=1e-5)
    assert_allclose(result.components * signs[:, None], batch.components_[:, ::10], atol=1e-6)
    assert_allclose(result.scores * signs, batch.transform(rows[-1:])[0], atol=1e-2)
    assert_allclose(result.mean, batch.mean_[::10], atol=1e-9)


def test_every_step_counts_once_after_an_executor_and_a_worker_die_in_the_middle_of_a_batch():
    with tailrace.LocalCluster(workers=3) as cluster, tailrace.Client(cluster.address) as client:
        with run(cluster, {"phi": PHI}, {"phi": (4,)}) as ranks:
            job = client.submit({"pod": tailrace.incremental_pca(client.array("phi"), 8, thin=(1, 10))})
            ranks.put(6)
            os.kill(cluster.workers[1].pids[-1], signal.SIGKILL)
            ranks.put(11)
            cluster.workers[0].kill()
            ranks.put(STEPS - 17)
        results = values(published(job)["pod"])
    assert [result.n_samples for result in results] == list(range(1, STEPS + 1))
    for step in 9, 16, 17, STEPS - 1:
        assert_batch(results[step])


def play(cluster, split, steps, checkpoint=None):
    boxes = [tuple(slice(*span) for span in box) for box in grid(SHAPE, split).values()]
    with ExitStack() as stack:
        bridges = []
        for rank, box in enumerate(boxes):
            arrays = {"phi": tailrace.Block(SHAPE, [cut.start for cut in box], PHI[0][box].shape, "f4")}
            bridge = tailrace.Bridge(
                cluster.address, rank=rank, size=len(boxes), arrays=arrays, first_step=steps[0]
            )
            bridges.append(stack.enter_context(bridge))
        for step in steps:
            assert all(bridge.wait_for_analysis(60) for bridge in bridges)
            receipts = [
                bridge.put({"phi": PHI[step][box]}, wait=False, checkpoint=step == checkpoint)
                for bridge, box in zip(bridges, boxes, strict=True)
            ]
            for receipt in receipts:
                receipt.wait(60)
                assert receipt.status == "accepted"


def test_a_pod_resumes_in_the_middle_of_a_batch_under_other_decompositions(cluster, client, tmp_path):
    def recipe(arrays):
        return {"pod": tailrace.incremental_pca(arrays["phi"], 8, thin=(1, 10))}

    def latest(job):
        table = job.results("pod", timeout=60).to_pandas()
        result = list(job.results("pod").so_far())[-1]
        assert result.value.n_samples == result.step + 1 == table.index[-1] + 1
        return result.value

    job = client.submit(recipe, name="first")
    play(cluster, (4,), range(15), checkpoint=10)
    play(cluster, (1, 3), range(11, 16))
    assert_batch(latest(job))
    job.save(tmp_path / "pod.state")
    job.cancel()
    job = client.submit(recipe, name="second", resume=tmp_path / "pod.state")
    play(cluster, (2,), range(16, STEPS))
    assert_batch(latest(job))
