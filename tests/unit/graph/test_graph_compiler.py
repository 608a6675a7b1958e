"""Dask code, contracts, placement and refusals."""

from functools import reduce

import dask
import dask.array as da
import numpy as np
import pytest

from tailrace import scan
from tailrace.executor import program
from tailrace.graph import Contract, compile_job, source
from tailrace.graph.ir import fields
from tailrace.protocol.arrays.declaration import Layout
from tailrace.protocol.arrays.decomposition import Decomposition
from tailrace.protocol.state.legs import Leg
from tests.unit.harness import Simulation, grid

DATA = np.random.default_rng(0).normal(size=(3, 12, 10)).astype("float32")


@pytest.fixture
def sim():
    return Simulation({"x": DATA}, (3, [4]))


def blockwise_sum(step):
    total = 0
    for block in step.to_delayed().ravel():
        total = total + dask.delayed(np.sum)(block)
    return total


@pytest.mark.parametrize(
    "f",
    [
        lambda a: (a - a.mean()).T @ a,
        lambda a: a.map_overlap(lambda b: np.roll(b, 1, 0) - b, depth=1, boundary="periodic"),
        lambda a: da.linalg.svd(a.rechunk({1: -1}))[1],
        lambda a: da.histogram(a, bins=5, range=(-2, 2))[0],
        lambda a: a[a > 1],
        lambda a: a[:0],
        lambda a: a.topk(3, axis=0)[::-1, [7, 1]],
        lambda a: da.where(da.eye(12, chunks=5)[:, :10] > 0, a, da.arange(10, chunks=3)),
        lambda a: dask.delayed(np.vdot)(dask.delayed(np.sort)(a + 1), a + 1),
        lambda a: dask.delayed(sum)([a.max(), a.min()], start=a.mean()),
        lambda a: dask.delayed(np.sum)(da.from_delayed(dask.delayed(np.sort)(a), a.shape, a.dtype)[:, 2] + 1),
        blockwise_sum,
    ],
)
def test_map_runs_dask_code(sim, f):
    for step, value in zip(DATA, sim.values(sim["x"].map(f), workers=3, seed=0), strict=True):
        np.testing.assert_allclose(value, f(da.from_array(step, ((4, 4, 4), (4, 6)))).compute(), atol=1e-4)


def test_map_blocks_sees_matching_pieces_of_arrays_on_different_grids():
    sim = Simulation({"x": DATA, "y": DATA * 2}, {"x": (3,), "y": ([5], 2)})
    result = sim["x"].map_blocks(lambda a, b, scale: (b - a) * scale, sim["y"], scale=3)
    np.testing.assert_array_equal(sim.values(result), DATA * 3)


def test_map_blocks_cuts_a_mesh_to_match():
    sim = Simulation({"x": DATA, "r": DATA[0, 0]}, {"x": (3, [4]), "r": (2,)}, static={"r"})
    np.testing.assert_array_equal(sim.values(sim["x"].map_blocks(np.multiply, sim["r"])), DATA * DATA[0, 0])


def clipped(block):
    block[block < 0] = 0
    return block


@pytest.mark.parametrize(
    "f",
    [
        lambda y: y.map(clipped, elementwise=True) - y,
        lambda y: y.map_blocks(clipped) - y.map(da.asarray),
        lambda y: y.map(lambda a: da.apply_gufunc(clipped, "()->()", a) - a),
        lambda y: y.map(lambda a: dask.delayed(np.subtract)(dask.delayed(clipped)(b := dask.delayed(a)), b)),
    ],
)
def test_a_function_that_writes_to_its_argument_changes_nothing_else(sim, f):
    np.testing.assert_array_equal(sim.values(f(2 * sim["x"]), workers=1), np.maximum(-2 * DATA, 0))


@pytest.mark.parametrize(
    "f",
    [
        lambda x, factor: x.map(lambda a: a * factor[0], elementwise=True),
        lambda x, factor: x.map_blocks(lambda a: a * factor[0]),
        lambda x, factor: x.map_blocks(lambda a, by: a * by, by=factor),
        lambda x, factor: x.map(dask.delayed(lambda a: a * factor[0])).map(
            lambda a: da.from_delayed(a, x.shape[1:], x.dtype)
        ),
        lambda x, factor: x * np.interp(x, [0], factor),
    ],
)
def test_a_function_keeps_the_values_that_it_was_written_with(sim, f):
    factor, terms = np.zeros(1, "float32"), []
    for factor[0] in (1, 3):
        terms.append(f(sim["x"], factor))
    np.testing.assert_allclose(sim.values(sum(terms)), 4 * DATA, rtol=1e-6)


def test_an_elementwise_function_may_be_random(sim):
    def coin(a):
        return np.random.default_rng().random(a.shape) < 0.5

    heads = sim.values(sum(sim["x"].map(coin, elementwise=True) for _ in range(20)))
    assert 9 < np.mean(heads) < 11
    assert not np.array_equal(heads[0], heads[1])


def test_map_blocks_may_change_the_shape(sim):
    peaks = sim["x"].map_blocks(lambda block: block.max(keepdims=True), chunks=(1, 1))
    expected = np.maximum.reduceat(DATA.reshape(3, 3, 4, 10).max(2), [0, 4], axis=2)
    np.testing.assert_array_equal(sim.values(peaks), expected)


@pytest.mark.parametrize(
    ("f", "read"),
    [
        (lambda x: x.map(np.hypot, x.lag(1), elementwise=True)[:, 3:9:2, -1], np.s_[3:9:2, -1]),
        (lambda x: x.mean(1)[:, ::3], np.s_[:, ::3]),
        (lambda x: (x - x.mean(2, keepdims=True))[:, 5, 1], np.s_[5]),
        (lambda x: np.fft.rfft(x, axis=2)[:, 1::5, 0], np.s_[1::5]),
        (lambda x: np.diff(x, axis=1)[:, 3:5], np.s_[3:6]),
        (lambda x: np.gradient(x, axis=1)[:, 3:5, ::4], np.s_[2:6, ::4]),
        (lambda x: (np.roll(x, 1, axis=1) - x)[:, 5, ::3], np.s_[4:6, ::3]),
        (lambda x: np.stack([x, -x], axis=-1)[:, 5, ::3], np.s_[5, ::3]),
        (lambda x: np.fft.fftshift(np.fft.fft(x), 2)[:, 5], np.s_[5]),
        (lambda x: np.gradient(x.mean(2), axis=1)[:, 6], np.s_[5:8]),
        (lambda x: x.max(2)[:, [1, 2, 6, 7]][:, 0], np.s_[1]),
        (lambda x: np.nanmean(x, 1)[:, ::3], np.s_[:, ::3]),
        (lambda x: x[:, [7, 1, 2]][..., 3], np.s_[[7, 1, 2], 3]),
        (lambda x: x.map(lambda a: a + 1)[:, 5, 5], np.s_[4:8, 4:]),
        (lambda x: x[:, ::2].map(lambda a: a[:2].sum()), np.s_[:4:2]),
    ],
)
def test_what_is_read(sim, f, read):
    expected = np.zeros(DATA.shape[1:], int)
    expected[read] = 1
    np.testing.assert_array_equal(sim.mask(f(sim["x"]), "x"), expected)


def test_a_long_loop_of_shifts_compiles():
    sim = Simulation({"x": DATA[:1]}, (1,))
    x, expected = sim["x"], DATA[:1]
    for _ in range(300):
        x, expected = (np.gradient(array, axis=1) for array in (x, expected))
    np.testing.assert_array_equal(sim.values(x), expected)


def test_reads_that_fill_a_box_are_one_read(sim):
    assert {len(reads) for reads in sim.compile(np.diff(sim["x"], axis=1)).reads.values()} == {1}


def test_only_slices_and_elementwise_maths_have_an_origin(sim):
    x = sim["x"]
    assert (x - x.mean(1, keepdims=True))[:, ::-1, 3].origin.locate([2]) == (9, 3)
    assert (x[:, 5:] - x[:, 4:-1]).origin.locate([2, 3]) == (7, 3)
    assert [y.origin for y in (x.max(1), x.map(abs), x.time)] == [None] * 3


def test_the_contract_counts_each_element_once_and_escapes_names():
    sim = Simulation({"<b>": DATA, "unread": DATA}, (3,))
    x = sim["<b>"]
    spec = compile_job("<i>", {"a": x[::2, 8:, ::2], "b": x[::2, 10:, ::4].lag(1)}, 1.0)
    contract = Contract(spec, sim.layouts)
    assert (contract.nbytes, contract.share) == (80, 80 / 960)
    assert str(contract).splitlines() == [
        "Job '<i>' reads 80 bytes a step, 8.33% of the output",
        "array  region     steps               sent      ranks  bytes     share",
        "<b>    [8:, ::2]  steps 0, 2, 4, ...  elements  1      80 bytes  16.7%",
    ]
    html = contract._repr_html_()
    assert "&lt;b&gt;" in html
    assert "<b>" not in html
    assert "<i>" not in html


def test_a_virtual_array_prints_its_facts(sim):
    x = sim["x"][2:20:3, :4]
    assert (
        repr(x) == "<VirtualArray shape: (inf, 4, 10); dtype: float32; steps: steps 2, 5, ..., 17; chunks: 2>"
    )
    assert "<td>(inf, 4, 10)</td>" in x._repr_html_()


def test_results_are_bit_identical_under_any_placement():
    data = np.random.default_rng(0).normal(size=(2, 60, 50, 7)).astype("float32")
    sim = Simulation({"x": data}, (6, 6))
    x = sim["x"]
    analysis = x.map(
        lambda a, spread: (
            dask.delayed(np.sum)(a.blocks[0].blocks[:, 0].T[::2]),
            (a - a[::-1]).sum(),
            spread,
        ),
        x.var((1, 2, 3)),
    )
    first, *others = [sim.values(analysis, workers=workers, seed=workers) for workers in (1, 2, 5, 36)]
    assert others == [first] * 3


def test_a_reduction_sends_one_value_from_each_worker():
    sim = Simulation({"x": np.ones((1, 16, 32, 2))}, (16, 32))
    assert sim.values(sim["x"].sum((1, 2, 3)), workers=32) == [1024]
    assert len(sim.last_run.sent) == 30 + 2


def test_a_matrix_does_not_travel_on_each_step():
    sim = Simulation({"x": np.ones((1, 8, 64))}, (4,))
    assert sim.values((sim["x"] @ np.ones((64, 64))).max((1, 2)), workers=4) == [64]
    assert [message.worker for message, _ in sim.last_run.sent] == [3, 3, 3]


def test_a_dask_tree_ends_at_the_coordinator():
    sim = Simulation({"x": np.ones((1, 8))}, (4,))
    total = scan(lambda total, step: (total + step.sum(),) * 2, 0.0, sim["x"])
    assert sim.values(total, workers=4) == [8]
    assert [message.worker for message, _ in sim.last_run.sent] == [3, 3, 3]


def test_only_halos_cross_between_workers():
    sim = Simulation({"x": np.ones((1, 300, 300))}, (3, 3))
    x = sim["x"]
    for stencil in (np.gradient(x, axis=1), x.map(lambda a: a.map_overlap(abs, depth=1, boundary="none"))):
        sim.values(stencil.max((1, 2)), workers=9)
        assert max(nbytes for _, nbytes in sim.last_run.sent) < 2000


def test_the_ranks_along_a_transform_share_its_work(monkeypatch):
    monkeypatch.setattr(fields, "JOIN_BYTES", 1024)
    sim = Simulation({"x": np.ones((1, 64, 64))}, (4,))
    scratch = sim.compile(np.fft.fft(sim["x"], axis=1)[:, 0]).scratch_bytes
    assert [scratch[rank] for rank in range(4)] == [3 * 16 * 16 * 8] * 4


def test_an_all_to_all_is_spread_over_the_ranks():
    x = source(
        Leg("run"), Layout("x", (4096, 4096), "float32", Decomposition.of(grid((4096, 4096), (32,)).items()))
    )
    (spec,) = compile_job(
        "job", {"a": x.map(lambda a: a.rechunk((-1, 128), threshold=1024).max())}, 1.0
    ).analyses
    assert max(spec.scratch_bytes.values()) <= 5 << 20


def test_only_values_that_wait_for_other_partitions_count_as_scratch():
    x = source(
        Leg("run"), Layout("x", (4096, 4096), "float32", Decomposition.of(grid((4096, 4096), (4, 4)).items()))
    )
    analyses = {
        "local": x.map(lambda a: (a * a + a * 2).max() + a.var()),
        "waits": x.map(lambda a: (a * a - a.mean()).max()),
    }
    local, waits = compile_job("job", analyses, 1.0).analyses
    assert max(local.scratch_bytes.values()) < 1024
    assert [waits.scratch_bytes[rank] >> 20 for rank in range(16)] == [4] * 16


NUMBERS = (n for n in range(3))
HUGE = Layout("huge", (8192, 8192), "float32", Decomposition.of({0: ((0, 8192, 1),) * 2}.items()))
REFUSALS = [
    (lambda x: x.max(), r"time axis.*axis=\(1, 2\).*scan"),
    (lambda x: np.mean(x, axis=0), "mean would run over the time axis"),
    (lambda x: np.diff(x, axis=0), r"x\.lag"),
    (lambda x: np.fft.fftn(x), "time axis"),
    (lambda x: np.gradient(x), "time axis"),
    (lambda x: x[1:] - x[:-1], r"x - x\.lag\(1\)"),
    (lambda x: x[1:] - x, r"steps 1, 2, 3, \.\.\. and another has every step.*lag"),
    (lambda x: x[::2] * x.time, "slice their time axes alike"),
    (lambda x: x[0], "first axis is time"),
    (lambda x: x[None], "time must stay"),
    (lambda x: x.T, r"x\.transpose\(0, 2, 1\)"),
    (lambda x: x.reshape(12, -1), "time must stay"),
    (lambda x: x[4:4], "time slice is empty"),
    (lambda x: x[:, :, 400:], "slice 400: is empty on axis 2, whose length is 10"),
    (lambda x: x[:, 12], "index 12 is out of bounds for axis 1"),
    (lambda x: x[:, 0, 0, 0], "too many indices"),
    (lambda x: x[x > 0], "np.where"),
    (lambda x: x - x.mean(1), "keepdims=True"),
    (lambda x: x + np.ones((3, 12, 10)), "line time up"),
    (lambda x: x + x[:, 1:], "broadcast"),
    (lambda x: sum(x.lag(k) for k in range(1000)), "in a row.*scan"),
    (lambda x: reduce(lambda y, _: y.max(1, keepdims=True), range(2001), x), "2,000.*in a row"),
    (lambda x: x.lag(-1), "future"),
    (lambda x: 1 if x.max((1, 2)) > 3 else 0, "holds no data"),
    (lambda x: np.asarray(x), "holds no data"),
    (lambda x: np.unique(x), r"np.unique.*x\.apply"),
    (lambda x: x.map(lambda a: float(a.max())), "traced once"),
    (lambda x: x.map(lambda a: a * x), r"x\.map\(f, y\)"),
    (lambda x: x.map(lambda a: (a, x)), r"x\.map\(f, y\)"),
    (lambda x: x.map(lambda a: a.map_blocks(lambda b: b - a.max(), dtype=float)), "as an argument"),
    (lambda x: x.map(np.max, elementwise=True), "not elementwise"),
    (lambda x: x.map(lambda a: a - a.mean(), elementwise=True), "not elementwise"),
    (lambda x: x.map(lambda a, t: a / a.max() * t, x.time, elementwise=True), "not elementwise"),
    (lambda x: x.map(lambda a: 3), "does not depend on the step"),
    (lambda x: x.map(lambda a: {"a": a}) + 1, "by its key"),
    (lambda x: x.map_blocks(lambda a: a + len([NUMBERS])), "'<lambda>' cannot be sent.*NUMBERS"),
    (lambda x: scan(lambda s, a: s + a, 0, x), r"\(new_state, output\)"),
    (lambda x: scan(lambda s, a: (a, a), np.zeros(3), x), r"from \(3,\) to \(12, 10\)"),
    (lambda x: scan(lambda s, a: ({"b": a}, a), {"a": 0}, x), "items"),
    (lambda x: scan(lambda s, a: (s + a, s), 0, x)[::10], "slice the time axis of its input"),
    (lambda x: x + source(Leg("another"), HUGE)[:, 0, 0], "different runs"),
    (lambda x: source(Leg("run"), HUGE), r"analysis 'a': the result takes 256\.0 MiB.*at most 64 MiB"),
    (lambda x: DATA, "ndarray, not a virtual array"),
]


@pytest.mark.parametrize(("f", "message"), REFUSALS)
def test_what_cannot_work_is_refused_at_once(sim, f, message):
    with pytest.raises((TypeError, ValueError, IndexError), match=message):
        compile_job("job", {"a": f(sim["x"])}, 1.0)


@pytest.mark.parametrize("multiply", [np.multiply, lambda x, weights: x.map(lambda step: step * weights)])
def test_each_partition_gets_only_its_own_part_of_a_large_constant(multiply):
    weights = np.random.default_rng(0).normal(size=(64, 1024))
    sim = Simulation({"x": np.ones((1, 64, 1024))}, (8,))
    analysis = multiply(sim["x"], weights).sum((1, 2))
    program = sim.compile(analysis).program
    assert max(program.share([rank]).nbytes for rank in range(8)) < weights.nbytes / 7
    np.testing.assert_allclose(sim.values(analysis, workers=8), [weights.sum()])


def test_a_spec_says_where_a_published_slice_lies():
    sim = Simulation({"x": np.ones((1, 9, 8, 7))})
    picture = abs(sim["x"][:, 4:, 3, None, ::-2]).transpose(0, 3, 2, 1)
    assert sim.compile(picture).origin == ((2, 6, -1, -2), None, (0, 4, 9, 1))
    assert sim.compile(picture.max(axis=1)).origin == ()


@pytest.mark.parametrize("transform", [np.fft.fftn, np.fft.rfftn, np.fft.irfftn])
def test_a_transform_of_three_axes_cuts_its_pencils_both_ways(transform, monkeypatch):
    monkeypatch.setattr(fields, "JOIN_BYTES", 1)
    steps = np.random.default_rng(0).standard_normal((1, 16, 17, 18))
    sim = Simulation({"x": steps}, splits=(4, 4, 4))
    analysis = transform(sim["x"], axes=(1, 2, 3))
    np.testing.assert_allclose(sim.values(analysis, seed=0), transform(steps, axes=(1, 2, 3)), atol=1e-10)
    spec = sim.compile(analysis)
    assert len(list(program.load(spec.program.pack(), spec.partitions))) < 64 * 28


@pytest.mark.parametrize("splits", [(8, 8, 4), (16, 16, 1)], ids=str)
def test_many_ranks_share_their_pencils_evenly(splits, monkeypatch):
    monkeypatch.setattr(fields, "JOIN_BYTES", 1)
    steps = np.random.default_rng(0).standard_normal((1, 32, 32, 32))
    sim = Simulation({"x": steps}, splits=splits)
    specs = []
    for most in 256, 64:
        monkeypatch.setattr(fields, "MOST_PENCILS", most)
        analysis = abs(np.fft.fftn(sim["x"], axes=(1, 2, 3))).max(axis=(2, 3))
        specs.append(sim.compile(analysis))
    np.testing.assert_allclose(sim.values(analysis), abs(np.fft.fftn(steps, axes=(1, 2, 3))).max(axis=(2, 3)))
    many, few = (len(list(program.load(spec.program.pack(), spec.partitions))) for spec in specs)
    assert few < many / 2
    by_worker = np.bincount(
        [rank // 8 for rank in range(256)], [specs[1].scratch_bytes.get(n, 0) for n in range(256)]
    )
    assert by_worker.max() < 1.3 * by_worker.mean()
