"""A POD on real processes, whose frozen bases and snapshots travel once, and outlive their workers."""

import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack
from itertools import islice

import numpy as np
import pytest
from numpy.testing import assert_allclose
from sklearn.decomposition import PCA

import tailrace
from tailrace.analyses.pca import api
from tests.cluster.playing import published, run, values
from tests.cluster.saved_states import RESTART, simulate
from tests.reasons import without_parent
from tests.system import ROOT, eventually
from tests.unit.analyses.test_analyses_pca import as_rows, weighted_batch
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


def assert_sketch(value, cut, tolerance=0.03):
    rows = PHI[: value.n_samples].reshape(value.n_samples, -1).astype(float)
    batch = PCA(3, svd_solver="full").fit(rows)
    shown = np.vstack([batch.components_, batch.mean_]).reshape(4, *SHAPE)[:, *cut].reshape(4, -1)
    signs = np.sign(np.vecdot(value.components, shown[:3]))
    found = np.vstack([value.components * signs[:, None], value.mean])
    assert value.method == "sketch"
    assert_allclose(value.explained_variance, batch.explained_variance_, rtol=0.015)
    assert_allclose(
        value.scores * signs, batch.transform(rows[-1:])[0], atol=0.02 * batch.singular_values_[0]
    )
    assert (np.linalg.norm(found - shown, axis=1) < tolerance * np.linalg.norm(shown, axis=1)).all()


def test_a_sketch_outlives_a_worker_and_lends_only_the_points_that_it_keeps():
    with tailrace.LocalCluster(workers=3) as cluster, tailrace.Client(cluster.address) as client:
        with run(cluster, {"phi": PHI}, {"phi": (2, 3)}) as ranks:
            phi = client.array("phi")
            sketch = tailrace.incremental_pca(phi, 3, method="sketch", thin=(1, 10))
            job = client.submit({"pod": sketch})
            ranks.put(9)
            cluster.workers[0].kill()
            ranks.put(9)
            for others in {"method": "sketch", "thin": 7}, {}:
                with pytest.raises(tailrace.JobRefused, match='method="full"'):
                    client.peek(tailrace.incremental_pca(phi, 3, **others)["components"][:, 0])
            with ThreadPoolExecutor(1) as threads:
                peek = threads.submit(client.peek, sketch)
                eventually(lambda: [job.state for job in client.status().jobs] == ["running"] * 2)
                for _ in range(STEPS - 18):
                    wait([peek], timeout=0.7)
                    ranks.put(1)
                peeked = peek.result(60)
        results = values(published(job)["pod"])
    assert [result.n_samples for result in results] == list(range(1, STEPS + 1))
    for result in *results[17:], peeked:
        assert_sketch(result, np.s_[:, ::10])
    for name in "explained_variance", "scores", "components", "mean":
        assert_allclose(getattr(peeked, name), getattr(results[peeked.n_samples - 1], name), rtol=1e-6)


def last_value(job):
    job.results("pod", timeout=60).to_pandas()
    result = list(job.results("pod").so_far())[-1]
    assert (result.value.n_samples, result.since) == (result.step + 1, 0)
    return result.value


def test_a_sketch_goes_on_under_other_decompositions_and_at_other_points(cluster, client, tmp_path):
    def recipe(**points):
        return lambda arrays: {"pod": tailrace.incremental_pca(arrays["phi"], 3, method="sketch", **points)}

    job = client.submit(recipe(thin=(1, 10)), name="thinned")
    play(cluster, (4,), range(7), checkpoint=4)
    play(cluster, (1, 3), range(5, 9))
    assert_sketch(value := last_value(job), np.s_[:, ::10])
    assert value.n_mode_samples == 9
    assert not any(without_parent(result.reason) for result in job.latest().results("pod").so_far())
    job.save(tmp_path / "pod.state")
    job.cancel()
    job = client.submit(recipe(components=np.s_[:, 5::10]), name="strips", resume=tmp_path / "pod.state")
    play(cluster, (2, 2), range(9, STEPS))
    assert_sketch(value := last_value(job), np.s_[:, 5::10])
    assert value.n_mode_samples == STEPS - 9
    first, *others = (result.reason for result in job.results("pod").so_far())
    assert "components and mean at [0:80:1, 5:996:10] to the steps from here on" in first
    assert not any(others)
    job.cancel()


def test_the_default_method_stays_full_for_a_state_that_is_full(cluster, client, tmp_path):
    def recipe(sketched_bytes):
        def analyses(arrays):
            api.SKETCHED_BYTES = sketched_bytes  # This is in a process that only compiles the recipe.
            modes = tailrace.incremental_pca(arrays["phi"], 8, thin=(1, 10))
            return {"pod": modes, "scores": tailrace.time_average(modes["scores"])}

        return analyses

    job = client.submit(recipe(np.inf), name="older")
    play(cluster, (4,), range(10))
    last_value(job)
    job.save(tmp_path / "pod.state")
    job.cancel()
    job = client.submit(recipe(1000), name="resumed", resume=tmp_path / "pod.state")
    for split, steps in ((1, 3), range(10, 13)), ((2,), range(13, 16)):
        play(cluster, split, steps)
        assert_batch(last_value(job))
        assert list(job.latest().results("scores", timeout=60))[-1].since == 0
    # A run from step 0 has no earlier state. If it was a mistake, the next finds the full one again.
    play(cluster, (2,), range(2))
    assert last_value(job).method == "sketch"
    play(cluster, (2,), range(16, 18))
    assert_batch(last_value(job))
    job.cancel()
    job = client.submit(recipe(1000), name="fresh")
    play(cluster, (2,), range(2))
    assert last_value(job).method == "sketch"
    job.cancel()


def test_a_full_pod_of_format_1_resumes_where_the_default_would_sketch(cluster, client, tmp_path):
    def recipe(arrays):
        api.SKETCHED_BYTES = 1000
        return {"pod": tailrace.incremental_pca(arrays["phi"], 2, spare=1)}

    path = shutil.copytree(ROOT / "tests/unit/samples/built-in-states-1", tmp_path / "states")
    job = client.submit(recipe, name="sample", resume=path)
    value = simulate(cluster.address, job, range(RESTART, RESTART + 2), [0, 5, 24])["pod"][-1].value
    assert (value.method, value.n_samples) == ("full", RESTART + 2)


def test_modes_at_new_points_stay_right_as_their_basis_is_rounded(cluster, client):
    """A drifting blob has so few directions that next to no variance is dropped."""
    shape, steps = (12, 14, 20), 36
    axes = [axis / length for axis, length in zip(np.indices(shape), shape, strict=True)]
    phi = np.array([np.exp(-36 * sum((x - 0.2 - step / 150) ** 2 for x in axes)) for step in range(steps)])
    arrays = {"phi": tailrace.Block(shape, (0, 0, 0), shape, "f8")}
    for part, thin in (range(10), 3), (range(10, steps), 2):
        job = client.submit(
            lambda arrays, n=thin: {
                "pod": tailrace.incremental_pca(arrays["phi"], 3, method="sketch", thin=n)
            },
            name="thinned",
            replace=True,
        )
        with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=arrays, first_step=part[0]) as bridge:
            for step in part:
                assert bridge.wait_for_analysis(60)
                bridge.put({"phi": phi[step]})
        results = values(list(islice(job.results("pod", start=part[0], timeout=60), len(part))))
    job.cancel()
    assert results[-1].components.any(axis=1).all()
    for found in results:
        rows = phi[: found.n_samples].reshape(found.n_samples, -1)
        modes = np.linalg.svd(rows - rows.mean(axis=0), full_matrices=False).Vh[:3]
        right = modes.reshape(3, *shape)[:, ::2, ::2, ::2].reshape(3, -1)
        right *= np.sign(np.vecdot(right, found.components))[:, None]
        assert (np.linalg.norm(found.components - right, axis=1) <= 0.2 * np.linalg.norm(right, axis=1)).all()


def test_modes_at_new_points_are_zero_until_they_are_right_and_then_follow_a_decay(cluster, client):
    rng, steps, forget = np.random.default_rng(0), 90, 0.5
    phi = np.tensordot(rng.normal(size=(steps, 4)) * 0.4 ** np.arange(4), rng.normal(size=(4, 20, 30)), 1)
    phi = (phi * np.logspace(0, -10, steps)[:, None, None]).astype("f4")

    def results(row, part):
        options = {"method": "sketch", "forget": forget, "components": row, "spare": 2}
        job = client.submit(
            lambda arrays: {"pod": tailrace.incremental_pca(arrays["phi"], 2, **options)},
            name="moved",
            replace=True,
        )
        arrays = {"phi": tailrace.Block((20, 30), (0, 0), (20, 30), "f4")}
        with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=arrays, first_step=part[0]) as bridge:
            for step in part:
                assert bridge.wait_for_analysis(60)
                bridge.put({"phi": phi[step]})
        return values(list(islice(job.results("pod", start=part[0], timeout=60), len(part))))

    results(0, range(10))
    moved = results(7, range(10, steps))
    client.job("moved").cancel()
    assert not moved[0].components.any()
    for found in moved:
        _, mean, modes = weighted_batch(as_rows(phi[: found.n_samples], None), np.ones(600), forget, 1, 2)
        right = modes[:, 210:240] * np.sign(np.vecdot(modes[:, 210:240], found.components))[:, None]
        distances = np.linalg.norm(found.components - right, axis=1)
        assert (distances <= 0.2 * np.linalg.norm(right, axis=1)).all()
    assert (distances < 0.01 * np.linalg.norm(right, axis=1)).all()
    assert_allclose(found.mean, mean[210:240], atol=1e-3 * abs(mean).max())
