"""Labels, shared declarations and `apply` on real processes."""

from contextlib import ExitStack

import numpy as np
import pytest
import scipy.ndimage
from numpy.testing import assert_allclose

import tailrace
from tests.cluster.playing import published, values

R, THETA = np.linspace(0.5, 1, 11).round(2), np.linspace(0, 6, 4)
PHI = np.random.default_rng(0).normal(size=(2, 11, 4))
PHI[:, 9, 2] = 50
PLACES = [np.s_[rows, columns] for rows in (np.s_[0:9], np.s_[9:11]) for columns in (np.s_[0:1], np.s_[1:4])]


def declaration(place):
    labels = {
        "dims": ("r", "theta"),
        "coords": {"r": R[place[0]], "theta": THETA},
        "units": {"phi": "V", "r": "m"},
    }
    return {
        "phi": tailrace.Block((11, 4), [s.start for s in place], PHI[0][place].shape, float, **labels),
        "dt": tailrace.Block((), (), (), float),
        "r": tailrace.Block((11,), (0,), (11,), float, static=True, dims="r"),
    }


def count_blobs(step):
    return scipy.ndimage.label(step > 0.5)[1]


def test_an_analysis_in_physical_terms(cluster, client):
    with ExitStack() as stack:
        bridges = [
            stack.enter_context(
                tailrace.Bridge(cluster.address, rank=rank, size=4, arrays=declaration(place))
            )
            for rank, place in enumerate(PLACES)
        ]
        phi, dt, r = map(client.array, ("phi", "dt", "r"))
        edge = phi.sel(r=slice(0.9, 1.0))
        job = client.submit(
            {
                "profile": edge.mean("theta"),
                "slope": np.gradient(edge, r[-3:], axis="r") * dt * r[-3:],
                "blobs": edge.apply(count_blobs, shape=(), dtype=int),
                "counts": np.histogram(edge, 5, (-2, 2))[0],
                "spike": tailrace.alert(edge, above=10),
            }
        )
        for step, field in enumerate(PHI):
            assert all(bridge.wait_for_analysis(60) for bridge in bridges)
            receipts = [
                bridge.put({"phi": field[place], "dt": 0.25} | ({} if step else {"r": R}), wait=False)
                for bridge, place in zip(bridges, PLACES, strict=True)
            ]
            for receipt in receipts:
                receipt.wait(60)
    assert [receipt.distinct_bytes // 8 for receipt in receipts] == [1 + 1, 3, 2, 6]
    results, edge = {name: values(results) for name, results in published(job).items()}, PHI[:, 8:]
    assert_allclose(results["slope"], np.gradient(edge, R[8:], axis=1) * 0.25 * R[8:, None])
    assert results["blobs"] == [count_blobs(step) for step in edge]
    assert_allclose(results["counts"], [np.histogram(step, 5, (-2, 2))[0] for step in edge])
    assert (results["spike"][0].index, results["spike"][0].coords) == ((9, 2), {"r": 0.95, "theta": 4.0})
    profile = job.results("profile").to_xarray()["value"]
    assert_allclose(profile.sel(r=0.95), PHI[:, 9].mean(axis=1))
    assert (profile.units, profile.r.units) == ("V", "m")


def test_apply_is_refused_for_a_step_that_no_worker_could_hold(cluster, client):
    """Nothing is put, so the array takes no memory."""
    size, length = 8, 1 << 40
    with ExitStack() as stack:
        for rank in range(size):
            arrays = {"x": tailrace.Block((size * length,), (rank * length,), (length,), "i1")}
            stack.enter_context(tailrace.Bridge(cluster.address, rank=rank, size=size, arrays=arrays))
        with pytest.raises(tailrace.JobRefused, match="memory"):
            client.submit({"all": client.array("x").apply(np.max, shape=(), dtype="i1")})
