"""Ranks that hold several blocks of one array."""

from contextlib import ExitStack, contextmanager

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

import tailrace
from tailrace import Block
from tests.cluster.playing import published, values
from tests.system import eventually

SHAPE = (9, 8)
HELD = [
    [np.s_[5:9, 3:8], np.s_[0:2, 0:4], np.s_[0:2, 4:8]],
    [np.s_[2:5, 0:6], np.s_[9:9, 0:8], np.s_[5:9, 0:3]],
    [np.s_[2:5, 6:8]],
    [],
]
"""By rank: blocks that touch, lie apart, are out of order or are empty, a list of one, and an empty list."""
PHI = np.random.default_rng(0).random((4, *SHAPE))
WALL = np.arange(72.0).reshape(SHAPE)
R = np.linspace(0, 1, 9)
LONG_LIST = [7, 0, 1, 3, 4, 5] * 600


def block(index, **options):
    return Block(SHAPE, [span.start for span in index], WALL[index].shape, float, **options)


@contextmanager
def ranks(cluster, declarations):
    with ExitStack() as stack:
        yield [
            stack.enter_context(
                tailrace.Bridge(cluster.address, rank=rank, size=len(declarations), arrays=arrays)
            )
            for rank, arrays in enumerate(declarations)
        ]


def declarations():
    return [
        {
            "phi": [block(index, dims=("r", "z"), coords={"r": R}) for index in held],
            "wall": [block(index, static=True) for index in held],
        }
        for held in HELD
    ]


def play(bridges, make=lambda bridge, arrays: arrays):
    """Puts every step, and returns the bytes that the last one sent."""
    for field in PHI:
        assert all(bridge.wait_for_analysis(60) for bridge in bridges)
        receipts = []
        for bridge, held in zip(bridges, HELD, strict=True):
            arrays = {"wall": [WALL[index] for index in held]}
            if bridge.wants("phi"):
                arrays["phi"] = make(bridge, [field[index] for index in held])
            receipts.append(bridge.put(arrays))
        for receipt in receipts:
            receipt.wait(60)
            assert receipt.status == "accepted"
    return sum(receipt.distinct_bytes for receipt in receipts)


def in_buffers(bridge, arrays):
    lent = bridge.buffer("phi", "F")
    for buffer, array in zip(lent, arrays, strict=True):
        buffer[...] = array
    return lent


def in_swapped_buffers(bridge, arrays):
    lent = bridge.buffer("phi")
    if bridge.rank == 0:
        lent[1], lent[2] = lent[2], lent[1]
    for buffer, array in zip(lent, arrays, strict=True):
        buffer[...] = array
    return lent


@pytest.mark.parametrize("make", [lambda bridge, arrays: arrays, in_buffers, in_swapped_buffers])
def test_analyses_match_numpy(cluster, client, make):
    analyses = {
        "whole": lambda x, wall: x,
        "mean": lambda x, wall: x.mean(axis=1),
        "var": lambda x, wall: x.var(axis=(1, 2)),
        "strided": lambda x, wall: x[:, ::-2, 1::3],
        "gradient": lambda x, wall: np.gradient(x, axis=1) + np.gradient(x, axis=2),
        "static": lambda x, wall: x * wall,
    }
    with ranks(cluster, declarations()) as bridges:
        x, wall = client.array("phi"), client.array("wall")
        job = client.submit(
            {name: analysis(x, wall) for name, analysis in analyses.items()}
            | {"sel": x.sel(r=slice(0.2, 0.7)), "alert": tailrace.alert(x, above=0.5)}
            | {"pca": tailrace.incremental_pca(x, 8, "z"), "pod": tailrace.incremental_pca(x, 3)}
        )
        urgent = client.submit({"part": x[:, 1::2, 2:7]}, priority=1)
        assert play(bridges, make) == PHI[0].nbytes
    results = published(job)
    for name, analysis in analyses.items():
        assert_allclose(values(results[name]), analysis(PHI, WALL), atol=1e-12)
    assert_array_equal(values(results["sel"]), PHI[:, 2:6])
    assert [alert.index for alert in values(results["alert"])] == [
        np.unravel_index(field.argmax(), SHAPE) for field in PHI
    ]
    assert_array_equal(values(published(urgent)["part"]), PHI[:, 1::2, 2:7])
    for name, samples, count in ("pca", PHI.reshape(-1, 8), 8), ("pod", PHI.reshape(4, -1), 3):
        expected = np.linalg.svd(samples - samples.mean(axis=0))[1][:count]
        assert_allclose(values(results[name])[-1].explained_variance, expected**2 / (len(samples) - 1))


@pytest.mark.parametrize(("columns", "count"), [(np.s_[3::2], 3), (LONG_LIST, 6)])
def test_only_the_contracted_elements_leave(cluster, client, columns, count):
    index = np.s_[:, 0:9:8, columns]
    wanting = set()

    def note(bridge, arrays):
        wanting.add(bridge.rank)
        return in_buffers(bridge, arrays)

    with ranks(cluster, declarations()) as bridges:
        job = client.submit({"rows": client.array("phi")[index]})
        assert play(bridges, note) == job.contract.nbytes == 2 * count * PHI.itemsize
    assert wanting == ({0, 1} if columns is LONG_LIST else {0})
    assert_array_equal(values(published(job)["rows"]), PHI[index])


@pytest.mark.parametrize("make", [lambda bridge, arrays: arrays, in_buffers, in_swapped_buffers])
def test_long_lists_are_picked_beside_other_jobs(cluster, client, make):
    with ranks(cluster, declarations()) as bridges:
        x, wall = client.array("phi"), client.array("wall")
        jobs = [
            client.submit({"y": x}),
            client.submit({"y": (x * wall)[..., LONG_LIST]}, priority=1),
            client.submit({"y": x[:, 1:][..., LONG_LIST]}),
        ]
        play(bridges, make)
    for job, expected in zip(jobs, [PHI, (PHI * WALL)[..., LONG_LIST], PHI[:, 1:, LONG_LIST]], strict=True):
        assert_array_equal(values(published(job)["y"]), expected)


def test_a_wrong_put_names_the_cause_and_uses_up_no_step(cluster, client):
    top, bottom = WALL[:4], WALL[4:8]
    halves = [Block((8, 8), (start, 0), (4, 8), float) for start in (4, 0)]
    with ranks(cluster, [{"x": halves}]) as (bridge,):
        job = client.submit({"x": client.array("x")})
        assert bridge.wait_for_analysis(60)
        for arrays, error, message in [
            ({"x": [top]}, ValueError, "list of 2 arrays in the same order, not 1"),
            ({"x": top}, ValueError, "list of 2 arrays in the same order, not one ndarray"),
            ({"x": [top, bottom.T]}, ValueError, r"'x'\[1\] has shape \(8, 4\)"),
            ({"x": [top.astype("f4"), bottom]}, TypeError, r"'x'\[0\] has dtype float32"),
            ({}, ValueError, "'x' was declared, and is missing from step 0"),
        ]:
            with pytest.raises(error, match=message):
                bridge.put(arrays)
        bridge.put({"x": np.stack([bottom, top])})
    assert_array_equal(values(published(job)["x"]), [WALL[:8]])


@pytest.mark.parametrize(
    ("spans", "static", "message"),
    [
        ([[(0, 4), (3, 6)], [(6, 9)]], False, "'x' on rank 0 overlap"),
        ([[(0, 6), (0, 6)], [(6, 9)]], True, "'x' on rank 0 overlap"),
        ([[(0, 3), (5, 9)], [(3, 6)]], False, "'x' on ranks 0, 1 overlap"),
        ([[(0, 3), (7, 9)], [(3, 6)]], False, r"gap at index \(6,\), beside ranks 0, 1"),
    ],
)
def test_blocks_that_do_not_fit_are_refused(cluster, client, spans, static, message):
    declared = [{"x": [Block((9,), (a,), (b - a,), "f4", static=static) for a, b in own]} for own in spans]
    with ranks(cluster, declared) as bridges, pytest.raises(ValueError, match=message):
        bridges[0].wait_for_analysis(60)
    eventually(lambda: client.status().waiting_for == "a simulation")


def test_a_rank_holds_over_a_thousand_scattered_blocks(cluster, client):
    field = np.random.default_rng(1).random((96, 96))
    cells = [np.s_[i : i + 2, j : j + 2] for i in range(0, 96, 2) for j in range(0, 96, 2)]
    order = np.random.default_rng(2).permutation(len(cells))
    held = [[cells[number] for number in numbers] for numbers in np.split(order, 2)]
    declared = [
        {"x": [Block(field.shape, (i.start, j.start), (2, 2), float) for i, j in own]} for own in held
    ]
    with ranks(cluster, declared) as bridges:
        x = client.array("x")
        job = client.submit({"mean": x.mean(axis=1), "alert": tailrace.alert(x, above=0.5)})
        assert all(bridge.wait_for_analysis(60) for bridge in bridges)
        for bridge, own in zip(bridges, held, strict=True):
            bridge.put({"x": [field[index] for index in own]})
    results = published(job)
    assert_allclose(values(results["mean"]), [field.mean(axis=0)])
    assert values(results["alert"])[0].index == np.unravel_index(field.argmax(), field.shape)


@pytest.mark.parametrize("make", [lambda bridge, arrays: arrays, in_buffers])
@pytest.mark.parametrize("nodal", [(True, False), (False, True), (True, True)])
def test_a_shared_face_has_the_value_of_the_block_that_starts_there(cluster, client, nodal, make):
    """Each block is filled with its own number. A rank without cells has only the array's last faces."""
    shape, r = np.add(SHAPE, nodal), np.linspace(0, 1, 9 + nodal[0])
    held = [*HELD[:3], [np.s_[9:9, 8:8]]]
    owners, declared, numbers = np.zeros(SHAPE), [], iter(range(1, 100))
    for cells in held:
        blocks = []
        for rows, columns in cells:
            owners[rows, columns] = next(numbers)
            start, lengths = (rows.start, columns.start), np.add(WALL[rows, columns].shape, nodal)
            coords = {"r": r[rows.start : rows.start + lengths[0]] if columns.start else r}
            blocks.append(Block(shape, start, lengths, float, dims=("r", "z"), coords=coords, nodal=nodal))
        declared.append({"phi": blocks})
    with ranks(cluster, declared) as bridges:
        job = client.submit({"phi": client.array("phi")})
        assert all(bridge.wait_for_analysis(60) for bridge in bridges)
        numbers = iter(range(1, 100))
        for bridge, arrays in zip(bridges, declared, strict=True):
            filled = [np.full(own.shape, next(numbers), float) for own in arrays["phi"]]
            bridge.put({"phi": make(bridge, filled)})
    expected = np.pad(owners, [(0, int(flag)) for flag in nodal], "edge")
    assert_array_equal(values(published(job)["phi"]), [expected])
    assert_array_equal(job.labels("phi")[""].coords["r"], r)


@pytest.mark.parametrize("nodal", [True, (True,), (0, 2), "rz"])
def test_nodal_needs_a_flag_for_each_axis(nodal):
    with pytest.raises(ValueError, match="True or False for each axis"):
        Block(SHAPE, (0, 0), SHAPE, float, nodal=nodal)


def test_a_list_holds_a_limited_number_of_blocks_and_nothing_else(cluster):
    blocks = [Block((8193,), (start,), (1,), "f4") for start in range(8193)]
    with pytest.raises(ValueError, match="8,192 blocks of an array at most"):
        tailrace.Bridge(cluster.address, rank=0, size=1, arrays={"x": blocks})
    with pytest.raises(TypeError, match="lists of them"):
        tailrace.Bridge(cluster.address, rank=0, size=1, arrays={"x": [blocks[0], WALL]})
