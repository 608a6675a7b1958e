"""A job's cost to the compiler and to each worker hardly grows with the ranks, however their blocks lie."""

import tracemalloc

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

import tailrace
from tailrace.analyses import PCA
from tailrace.executor import program
from tailrace.executor.templates import Varying
from tailrace.graph import Contract, compile_job, source
from tailrace.graph.compile import reading
from tailrace.graph.ir import fields
from tailrace.graph.templates.blocks import are_staggered, blocks_of
from tailrace.graph.templates.by_region import TasksByRegion
from tailrace.graph.templates.indices import IndexList, ascending
from tailrace.graph.templates.joining import places_in
from tailrace.graph.templates.regions import Ranges, Regions
from tailrace.graph.templates.tasks import Graph
from tailrace.protocol.arrays.declaration import Layout
from tailrace.protocol.arrays.decomposition import Decomposition
from tailrace.protocol.control.by_partition import Amounts
from tailrace.protocol.control.jobs import COORDINATOR, JobSpec, Read, Reads
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.wire import documents, rank_kinds
from tailrace.scheduler.jobs.validation import open_job
from tailrace.scheduler.placement.demand import Claim, Demand
from tests.unit.harness import Simulation, blocks_on, rank_boxes, tilings

SPACE = (1, 2, 3)


def layout_on(grid, is_staggered=False, name="x", seed=0):
    blocks = Decomposition.of(blocks_on(grid, 40, is_staggered, seed).items())
    return Layout(name, tuple(40 * count for count in grid), "float32", blocks)


def run_of(layout):
    ranks = len(layout.blocks)
    return documents.Run(Leg("run"), {"x": layout}, [""] * ranks, [None] * ranks, 0.2)


def laplacian(x):
    return sum(np.roll(x, shift, axis) for shift in (1, -1) for axis in SPACE) - 6 * x


BUILT_IN = {
    "growth": lambda x: abs(tailrace.derivative(x)).max(SPACE),
    "alert": lambda x: tailrace.alert(x, above=3),
    "average": lambda x: tailrace.time_average(x).max(SPACE),
    "covariance": lambda x: tailrace.incremental_pca(x[..., :4], 2, feature_axes=3),
    "sketch": lambda x: tailrace.incremental_pca(x, 2, method="sketch", thin=16),
    "full": lambda x: tailrace.incremental_pca(x, 2, method="full", thin=16),
}
IN_NUMPY = {
    "slice": lambda x: x[:, 3:-5:2, ::-3, 7],
    "list": lambda x: x[:, [1, 2, 30, 9]],
    "repeat": lambda x: np.repeat(x, np.arange(x.shape[2]) % 3, axis=2),
    "eddies": lambda x: x - x.mean(1, keepdims=True),
    "thinned eddies": lambda x: (x - x.mean((1, 2), keepdims=True))[:, ::2, :, 1::3],
    "listed eddies": lambda x: (x / (1 + x.std(1, keepdims=True)))[:, :, ::-1, [0, 1, 4, 7]],
    "extreme": lambda x: x.max(SPACE) - x.mean(SPACE),
    "profile": lambda x: x.mean((1, 2)),
    "variances": lambda x: x.transpose(0, 3, 1, 2)[:, ::-1].var(2)[:, ::3],
    "stencil": lambda x: abs(laplacian(x)).max(SPACE),
    "stencils": lambda x: laplacian(np.gradient(x, axis=2))[:, ::5],
    "spectrum": lambda x: (abs(np.fft.rfft(x, axis=3)) ** 2).mean((1, 2)),
    "totals": lambda x: x.cumsum(2).argmax(3),
}


@pytest.mark.parametrize("name", [*BUILT_IN, "profile", "stencil", "spectrum"])
def test_64_times_the_ranks_add_only_a_few_levels_to_the_trees(name, monkeypatch):
    add, counts = Graph.add, []

    def counting(*arguments, **options):
        counts[-1] += 1
        return add(*arguments, **options)

    monkeypatch.setattr(Graph, "add", counting)
    for grid in (4, 4, 4), (16, 16, 16):
        counts.append(0)
        compile_job("job", {name: (BUILT_IN | IN_NUMPY)[name](source(Leg("run"), layout_on(grid)))}, None)
    assert counts[1] <= counts[0] + 15


def test_a_worker_keeps_a_few_bytes_for_each_rank_and_instantiates_only_its_own_tasks():
    layout, own = layout_on((32, 32, 16)), range(5008, 5024)
    analyses = {name: BUILT_IN[name](source(Leg("run"), layout)) for name in ("growth", "alert", "average")}
    packed = documents.pack(compile_job("job", analyses, None))
    tracemalloc.start()
    specs = documents.unpack(packed, JobSpec).analyses
    kept_bytes, _ = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert kept_bytes < 64 * len(layout.blocks)
    for spec in specs:
        assert all([read.box for read in spec.reads[rank]] == layout.boxes_of(rank) for rank in own)
        assert (share := spec.program.share(own)).nbytes < spec.program.nbytes / 20
        assert {partition for partition, _ in program.load(share.pack(), own)} == set(own)


@pytest.mark.parametrize("name", [*sorted(BUILT_IN.keys() - {"full"}), "profile"])
def test_staggered_blocks_take_no_more_than_three_times_the_tasks(name):
    def count_tasks(is_staggered):
        x = source(Leg("run"), layout_on((16, 8, 8), is_staggered))
        return compile_job("job", {name: (BUILT_IN | IN_NUMPY)[name](x)}, None).analyses[0].partitions.total

    assert count_tasks(True) <= 3 * count_tasks(False)


@pytest.mark.parametrize("name", ["eddies", "thinned eddies"])
def test_a_mean_that_meets_staggered_blocks_again_is_not_made_anew_for_each_block(name):
    x = source(Leg("run"), layout := layout_on((16, 8, 8), is_staggered=True))
    (spec,) = compile_job("job", {name: IN_NUMPY[name](x).max(SPACE)}, None).analyses
    assert spec.partitions.total < 20 * len(layout.blocks)


def test_a_thinned_profile_of_staggered_blocks_reads_only_its_own_planes(staggered):
    expected = np.zeros(STEPS.shape[1:], int)
    expected[..., 3:40:5] = 1
    np.testing.assert_equal(staggered.mask(staggered["x"].mean((1, 2))[:, 3:40:5], "x"), expected)


def test_each_rank_summarises_its_staggered_block_as_a_whole():
    layout = layout_on((16, 8, 8), is_staggered=True)
    (spec,) = compile_job("job", {"alert": BUILT_IN["alert"](source(Leg("run"), layout))}, None).analyses
    summarised = [(rank, read.box) for rank, reads in spec.reads.items() for read in reads if read.summary]
    assert summarised == rank_boxes(layout)


def test_reads_that_tile_a_block_are_joined_for_all_ranks_at_once(monkeypatch):
    monkeypatch.delattr(reading, "_joined")
    x = source(Leg("run"), layout := layout_on((4, 4, 1)))
    halves = np.exp(x[..., :7]).sum(SPACE), np.exp(x[..., 7:]).sum(SPACE)  # No rank can make these sums.
    (spec,) = compile_job("job", {"sum": sum(halves)}, None).analyses
    assert [(rank, read.box) for rank, (read,) in spec.reads.items()] == rank_boxes(layout)


@given(st.lists(st.tuples(st.slices(6), st.slices(4)), min_size=2, max_size=5), tilings((6, 4)))
def test_several_slices_read_exactly_their_elements(keys, blocks):
    sim, expected = Simulation({"x": STEPS[:1, :6, :4, 0]}, {"x": blocks}), np.zeros((6, 4), int)
    keys = [key for key in keys if expected[key].size] or [np.s_[:1, :1]]
    for key in keys:
        expected[key] = 1
    np.testing.assert_equal(sim.mask(sum(sim["x"][:, *key].sum((1, 2)) for key in keys), "x"), expected)


STEPS = np.random.default_rng(0).normal(size=(3, 48, 48, 48))


@pytest.fixture(scope="module")
def staggered():
    splits = {name: blocks_on((4, 4, 4), 12, True, seed) for seed, name in enumerate("xy")}
    sim = Simulation({"x": STEPS, "y": STEPS[::-1]}, splits)
    assert all(are_staggered(layout.blocks) for layout in sim.layouts.values())
    return sim


@pytest.mark.parametrize("name", IN_NUMPY)
def test_staggered_blocks_give_what_numpy_does(name, staggered):
    f = IN_NUMPY[name]
    np.testing.assert_allclose(staggered.values(f(staggered["x"]), workers=5), f(STEPS), atol=1e-10)


def test_two_arrays_that_are_staggered_differently_meet(staggered):
    alerts = staggered.values(tailrace.alert(staggered["x"] - 2 * staggered["y"], above=3), workers=5, seed=0)
    for alert, step in zip(alerts, STEPS - 2 * STEPS[::-1], strict=True):
        assert (alert.count, alert.peak, step[alert.index]) == ((step > 3).sum(), step.max(), step.max())


@pytest.mark.parametrize("name", BUILT_IN)
def test_a_built_in_analysis_gives_the_same_on_staggered_blocks_as_on_one(name, staggered):
    whole = Simulation({"x": STEPS}, (1,))
    own, expected = (sim.values(BUILT_IN[name](sim["x"]))[-1] for sim in (staggered, whole))
    if isinstance(own, PCA):
        np.testing.assert_allclose(own.explained_variance, expected.explained_variance, rtol=1e-6)
        np.testing.assert_allclose(own.components, expected.components, atol=1e-5)
    else:
        assert own == expected


@settings(max_examples=6, deadline=None)
@given(tilings((32, 9, 8)))
def test_any_tiling_can_be_worked_on_block_by_block(blocks):
    steps = STEPS[:1, :32, :9, :8]
    sim = Simulation({"x": steps}, {"x": blocks})
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(fields, "are_staggered", lambda _: True)
        for f in IN_NUMPY.values():
            np.testing.assert_allclose(sim.values(f(sim["x"])), f(steps), atol=1e-10)


def test_sizes_that_are_scaled_from_a_few_ranks_equal_those_of_each_rank(monkeypatch):
    run = run_of(layout := layout_on((8, 8, 4)))
    x = source(Leg("run"), layout)
    parts = x, x[..., :50], x[:, 45], x[:, ::8, ::8, ::8], x[:, 30:-30].astype("float16")
    job = compile_job("job", {str(n): part.sum(1) for n, part in enumerate(parts)}, None)
    claims = [Claim(number, number, spec) for number, spec in enumerate(job.analyses)]

    def sizes():
        demand = Demand(run, claims)
        pinned = [demand.pinned_by([claim.pipeline]) for claim in claims]
        return (
            len(demand._kinds.alike),
            [demand.passed, demand.whole, *pinned],
            str(Contract(job, run.layouts)),
        )

    few, *scaled = sizes()
    monkeypatch.setattr(rank_kinds, "MOST_EXACT_KINDS", run.size)
    many, *exact = sizes()
    np.testing.assert_equal(scaled, exact)
    assert few < many / 10


@pytest.mark.parametrize(
    "damage",
    [
        {"reads": Reads.of({5: [Read("x", ((0, 9, 1),) * 3)], 0: [Read("x", ((0, 9, 1),) * 3)]})},
        {"reads": Reads.of({64: [Read("x", ((150, 160, 1),) * 3)]})},
        {"reads": Reads.of({0: [Read("x", ((0, 9, 1),) * 3), Read("x", ((0, 9, 0),) * 3)]})},
        {"reads": Reads((b"", b"\x04 no table"), ())},
        {"scratch_bytes": Amounts.of({COORDINATOR: 1, 64: 1})},
        {"state_bytes": Amounts.of({3: -1})},
        {"state_bytes": Amounts(Amounts.of({3: 1}).contents[0][::-1])},
    ],
)
def test_a_job_whose_packed_tables_do_not_fit_the_run_is_refused(damage):
    run = run_of(layout := layout_on((4, 4, 4)))
    job = compile_job("job", {"alert": BUILT_IN["alert"](source(Leg("run"), layout))}, None)
    assert open_job(documents.pack(job), run) == job
    damaged = replace(job, analyses=[replace(job.analyses[0], **damage)])
    assert open_job(documents.pack(damaged), run) == "its document does not fit the run's arrays."


@pytest.mark.parametrize("has_lists", [False, True])
def test_regions_are_cut_into_their_elements_in_each_staggered_block(has_lists):
    rng, blocks = np.random.default_rng(0), blocks_of(layout_on((4, 4, 4), True).blocks, True)

    def draw_indices():
        start, stop = sorted(rng.choice(161, 2, replace=False).tolist())
        if has_lists and rng.random() < 0.5:
            return ascending(np.unique(rng.integers(start, stop, 4)))
        return range(start, stop, int(rng.choice([1, 3, 70])))

    def listed(indices):
        return indices.values.tolist() if isinstance(indices, IndexList) else list(indices)

    regions = Regions.of(*(tuple(draw_indices() for _ in SPACE) for _ in range(40)))
    expected = {}
    for row, region in enumerate(regions):
        for number, block in enumerate(blocks.regions):
            axes = zip(region, block, strict=True)
            if all(shared := [[n for n in listed(own) if n in held] for own, held in axes]):
                expected[row, number] = shared
    parts, numbers = blocks.cut(regions)
    rows = np.arange(len(regions)).repeat(parts.counts)
    found = zip(rows, numbers, parts.regions, strict=True)
    assert len(rows) == len(expected)
    assert {(row, number): [*map(listed, part)] for row, number, part in found} == expected
    wholes = regions.take(rows)
    for axis in zip(wholes.axes, parts.regions.axes, places_in(wholes, parts.regions), strict=True):
        assert all(listed(whole)[place] == listed(part) for whole, part, place in zip(*axis, strict=True))


EXTENTS = st.lists(st.slices(30).map(range(30).__getitem__).filter(len), min_size=1, max_size=8)


@given(EXTENTS, EXTENTS, st.sets(st.integers(1, 29)))
def test_ranges_in_an_array_are_cut_and_found_like_those_in_a_list(made, wanted, inner_edges):
    def as_list_and_array(extents):
        axis = Varying.of(indices if indices.step > 0 else indices[::-1] for indices in extents)
        return (Regions([own], len(extents)) for own in (axis, Ranges.of(axis).as_axis()))

    edges = [(0, *sorted(inner_edges), 30)]
    listed, packed = (regions.cut_at(edges) for regions in as_list_and_array(made))
    assert ([*packed.regions], [*packed.counts]) == ([*listed.regions], [*listed.counts])
    known, tasks = packed.regions.distinct()[0], TasksByRegion()
    tasks.add(known, np.arange(len(known)))
    numbers = {region: number for number, region in enumerate(known)}
    assert len(numbers) == len(known)
    for regions in as_list_and_array(made + wanted):
        assert tasks.find(regions).tolist() == [numbers.get(region, -1) for region in regions]
