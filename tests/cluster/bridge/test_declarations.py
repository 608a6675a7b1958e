"""Blocks as real codes have them, and the errors for those that do not fit."""

from contextlib import ExitStack

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

import tailrace
from tailrace import Block
from tests.cluster.playing import published, run, values
from tests.system import eventually

PINWHEEL = {
    0: ((0, 2, 1), (0, 5, 1)),
    1: ((0, 4, 1), (5, 8, 1)),
    2: ((4, 7, 1), (3, 8, 1)),
    3: ((2, 7, 1), (0, 3, 1)),
    5: ((2, 4, 1), (3, 5, 1)),
}
"""No straight cut runs through these blocks, and rank 4 has none."""


def test_every_shape_and_type_arrives_as_it_was(cluster, client):
    rng = np.random.default_rng(1)
    arrays = {
        "energy": rng.random(3),
        "wall": rng.integers(0, 256, (3, 11), "u1"),
        "φ / T": rng.random((3, 7, 8), "f4"),
        "modes": rng.random((3, 5, 4, 6), "f4").view("c8"),
        "tags": rng.integers(-(2**62), 2**62, (3, 2, 3, 4, 5)),
        "f": rng.random((3, 4, 3, 5, 2, 6)).astype("f2"),
        "mask": rng.random((3, 6, 6)) > 0.5,
    }
    splits = {
        "energy": {3: ()},
        "wall": {2: ((4, 11, 1),), 6: ((0, 4, 1),)},
        "φ / T": PINWHEEL,
        "modes": ([1], 1, 2),
        "tags": (1, 3, 1, [4]),
        "f": (2, 1, [1], 1, 2),
        "mask": (3,),
    }
    with run(cluster, arrays, splits) as ranks:
        declared = client.arrays()
        job = client.submit({"all": declared["f"].map(lambda _, steps: steps, declared)})
        rates = client.submit({name: tailrace.derivative(declared[name]) for name in list(arrays)[:4]})
        ranks.put(3)
    steps = values(published(job)["all"])
    for name, array in arrays.items():
        assert declared[name].shape == (np.inf, *array.shape[1:])
        assert_array_equal([step[name] for step in steps], array, strict=True)
    for name, results in published(rates).items():
        assert_allclose(values(results), np.diff(arrays[name].astype(complex), axis=0), rtol=1e-6)


def test_integers_do_not_overflow_in_reductions(cluster, client):
    counts = np.random.default_rng(2).integers(100, 128, (2, 7, 8), "i1")
    with run(cluster, {"counts": counts}, {"counts": PINWHEEL}) as ranks:
        x = client.array("counts")
        job = client.submit({name: getattr(x, name)(axis=(1, 2)) for name in ("sum", "mean", "var")})
        ranks.put(2)
    for name, results in published(job).items():
        assert_allclose(values(results), getattr(counts, name)(axis=(1, 2)))


@pytest.mark.parametrize(
    ("last", "message"),
    [
        (Block((9,), (5,), (4,), "f4"), "'x' on ranks 1, 2 overlap"),
        (Block((9,), (7,), (2,), "f4"), r"gap at index \(6,\), beside ranks 1, 2"),
        (Block((10,), (6,), (4,), "f4"), r"global_shape of 'x': \(9,\) on ranks 0, 1; \(10,\) on rank 2"),
        (Block((9,), (6,), (3,), "f8"), "dtype of 'x': float32 on ranks 0, 1; float64 on rank 2"),
        (Block((9,), (6,), (3,), "f4", every=2), "every of 'x': 1 on ranks 0, 1; 2 on rank 2"),
    ],
    ids=["overlap", "gap", "shape", "dtype", "every"],
)
def test_blocks_that_do_not_fit_name_their_ranks(cluster, client, last, message):
    blocks = [Block((9,), (0,), (3,), "f4"), Block((9,), (3,), (3,), "f4"), last]
    with ExitStack() as stack:
        bridges = [
            stack.enter_context(tailrace.Bridge(cluster.address, rank=rank, size=3, arrays={"x": block}))
            for rank, block in enumerate(blocks)
        ]
        for bridge in bridges:
            with pytest.raises(ValueError, match=message):
                bridge.wait_for_analysis(60)
        with pytest.raises(ValueError, match=message):
            client.array("x", timeout=60)
        assert bridges[0].put({"x": np.zeros(3, "f4")}).status == "skipped"
    eventually(lambda: client.status().waiting_for == "a simulation")


def test_a_wrong_put_names_the_cause_and_uses_up_no_step(cluster, client):
    x = np.arange(12.0).reshape(2, 2, 3)
    with run(cluster, {"x": x}, {"x": ()}) as ranks:
        job = client.submit({"x": client.array("x")})
        ranks.put()
        for arrays, error, message in [
            ({"x": x[1].T}, ValueError, r"shape \(3, 2\), but its block has shape \(2, 3\)"),
            ({"x": x[1].astype("f4")}, TypeError, "float32, but its block has dtype float64"),
            ({"y": x[1]}, ValueError, r"'y' was not declared; this rank declared \['x'\]"),
            ({}, ValueError, "'x' was declared, and is missing from step 1"),
        ]:
            with pytest.raises(error, match=message):
                ranks.bridges[0].put(arrays)
        ranks.put()
    assert [(result.step, result.value.tolist()) for result in published(job)["x"]] == list(
        enumerate(x.tolist())
    )
