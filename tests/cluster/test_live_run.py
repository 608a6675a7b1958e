"""The main job from end to end, on real processes, against NumPy and scikit-learn."""

from itertools import pairwise

import numpy as np
import pytest
from sklearn.decomposition import PCA

import tailrace


def split(length, parts, rng):
    edges = [0, *sorted(rng.choice(np.arange(1, length), parts - 1, replace=False)), length]
    return [slice(a, b) for a, b in pairwise(edges)]


def open_bridges(address, shape, blocks, **options):
    def block(index):
        start = [span.start for span in index] + [0] * (len(shape) - len(index))
        return tailrace.Block(shape, start, np.empty(shape, bool)[index].shape, "float32")

    return [
        tailrace.Bridge(address, rank=rank, size=len(blocks), arrays={"phi": block(index)}, **options)
        for rank, index in enumerate(blocks)
    ]


def test_64_ranks_and_4_workers_agree_with_numpy_and_scikit_learn():
    rng = np.random.default_rng(0)
    shape, steps = (40, 36, 12), 200
    blocks = [(x, y) for x in split(40, 8, rng) for y in split(36, 8, rng)]
    scales = np.linspace(0.5, 1.2, 12, dtype=np.float32)
    field = rng.standard_normal((steps, *shape), dtype=np.float32) * scales
    times = np.cumsum(rng.uniform(0.5, 2, steps))

    with tailrace.LocalCluster(workers=4) as cluster, tailrace.Client(cluster.address) as client:
        bridges = open_bridges(cluster.address, shape, blocks)
        edge = client.array("phi")[:, 7:, :, ::2]
        job = client.submit(
            {
                "growth": abs(tailrace.derivative(edge)).max(axis=(1, 2, 3)),
                "modes": tailrace.incremental_pca(edge, n_components=3, feature_axes=(3,)),
                "blobs": tailrace.alert(edge, above=3.9),
            },
            name="edge",
        )
        for step in range(steps):
            assert all(bridge.wait_for_analysis(60) for bridge in bridges)
            for rank, (bridge, index) in enumerate(zip(bridges, blocks, strict=True)):
                padded = np.pad(field[step][index], ((2, 2), (2, 2), (0, 0)), constant_values=1e9)
                padded = np.asarray(padded, order="CF"[rank % 2])
                bridge.put({"phi": padded[2:-2, 2:-2]}, time=times[step], wait=rank % 8 == 0)
                padded[...] = np.nan
        summaries = [bridge.close() for bridge in bridges]
        results = {name: list(job.results(name, timeout=60)) for name in job.analyses}

    assert {(summary.accepted, summary.skipped, len(summary.undelivered)) for summary in summaries} == {
        (steps, 0, 0)
    }
    for published in results.values():
        assert [(result.step, result.time) for result in published] == list(enumerate(times))
    assert results["growth"][0].status == "warmup"
    seen = field[:, 7:, :, ::2].astype(float)
    for step in range(1, steps):
        expected = np.abs(seen[step] - seen[step - 1]).max() / (times[step] - times[step - 1])
        assert results["growth"][step].value == pytest.approx(expected, rel=1e-6)
    for step in range(steps):
        alert = results["blobs"][step].value
        assert (alert.count, alert.fired) == ((seen[step] > np.float32(3.9)).sum(), alert.count > 0)
        assert alert.peak == seen[step].max() == field[step][alert.index]
        modes = results["modes"][step].value
        batch = PCA(3).fit(seen[: step + 1].reshape(-1, 6))
        assert modes.n_samples == batch.n_samples_
        np.testing.assert_allclose(modes.explained_variance, batch.explained_variance_, rtol=1e-5)
        np.testing.assert_allclose(modes.components, batch.components_, atol=1e-3)
        np.testing.assert_allclose(modes.mean, batch.mean_, atol=1e-6)
