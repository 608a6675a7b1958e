"""What ranks reduce gives the same bits as what workers do, and sends and costs no more than it should."""

import ctypes
import ctypes.util
import gc
import pickle
import platform
import random
from contextlib import contextmanager, nullcontext
from itertools import product

import numpy as np
import pytest

import tailrace
from tailrace.bridge.arrays.blocks import all_blocks
from tailrace.bridge.arrays.cutting import RankContract
from tailrace.executor.kernels.summaries import summarise
from tailrace.graph import Contract, compile_job, source
from tailrace.graph.compile.contract import readings
from tailrace.graph.compile.traffic import TileTraffic, readers_of
from tailrace.protocol.arrays import boxes
from tailrace.protocol.arrays.assembly import assemble
from tailrace.protocol.arrays.summaries import (
    LEVELS,
    SUMMARISED,
    SUMMARY,
    BoxSummary,
    SummarySpec,
    native_reduction,
)
from tailrace.protocol.control.jobs import Timestamp
from tailrace.protocol.state.legs import NO_LEG
from tailrace.protocol.wire import documents, pushdown, tasks
from tailrace.protocol.wire.tiles import Clause
from tailrace.scheduler.placement.demand import Claim, Demand
from tailrace.simd import _native
from tests.unit.harness import _Run

SHAPE = (12, 9, 70)
ALL = (1, 2, 3)
STEPS = 3


@pytest.fixture(params=[16, 8, 4])
def lanes(request):
    _native.limit_lanes(request.param)
    yield
    _native.limit_lanes(1 << 10)


@contextmanager
def as_a_solver_sets_it():
    """Flushes subnormal numbers to zero, rounds upwards, and traps on invalid operations and overflow."""
    if platform.machine() != "x86_64":
        yield
        return
    libm, before = ctypes.CDLL(ctypes.util.find_library("m")), (ctypes.c_uint32 * 8)()
    libm.fegetenv(before)
    altered = (ctypes.c_uint32 * 8)(*before)
    altered[7] = (before[7] | 0x8040 | 0x4000) & ~0x0480 & ~0x3F
    after = (ctypes.c_uint32 * 8)()
    gc.disable()  # A collection runs callbacks and finalizers, whose arithmetic would raise flags here.
    libm.fesetenv(altered)
    try:
        yield
        libm.fegetenv(after)
    finally:
        libm.fesetenv(before)
        gc.enable()
    # Python itself may have raised the flag of an inexact result.
    assert after[7] & ~0x20 == altered[7], "the solver's settings and flags are as it left them"


class Ranks:
    """Ranks with uneven blocks, some with several, which cut a job's pieces as a bridge does."""

    def __init__(self, dtype, rng):
        rows = sorted({0, *rng.sample(range(1, SHAPE[0]), 3), SHAPE[0]})
        columns = (0, rng.randrange(1, SHAPE[1]), SHAPE[1])
        self.declared = [{"x": []} for _ in range(3)]
        for number, (row, column) in enumerate(np.ndindex(len(rows) - 1, 2)):
            start = (rows[row], columns[column], 0)
            shape = (rows[row + 1] - rows[row], columns[column + 1] - columns[column], SHAPE[2])
            self.declared[number % 3]["x"].append(tailrace.Block(SHAPE, start, shape, dtype))
        self.layouts = assemble(self.declared)
        self.x = source(NO_LEG, self.layouts["x"])

    def cut(self, specs, rank, lent=frozenset(), priorities=None):
        clauses = [
            Clause(
                pipeline,
                -1,
                spec.steps,
                spec.reads[rank],
                (priorities or {}).get(pipeline, 0),
                spec.depth,
                spec.index_lists,
                ends_pause=not spec.reads_elements,
            )
            for pipeline, spec in enumerate(specs)
            if rank in spec.reads
        ]
        return RankContract(clauses, self.declared[rank]).cut_for(
            {clause.pipeline for clause in clauses}, lent
        )

    def results(self, specs, fields, layout, lent=frozenset(), environment=nullcontext):
        runs = [_Run(spec, [0, 1, 1, 0], list(range(len(fields))), None) for spec in specs]
        for rank, declared in enumerate(self.declared):
            cut = self.cut(specs, rank, lent)
            for step, field in enumerate(fields):
                own = {
                    key: layout(field[tuple(slice(*span) for span in block.box)])
                    for key, block in all_blocks(declared).items()
                }
                with environment():
                    tiles = cut.copy(own, memoryview(bytearray(cut.size_bytes)), step, rank)
                for copy, payload in tiles:
                    for pipeline, count in zip(copy.key.readers, copy.counts, strict=True):
                        arrived = tasks.Arrived(step, rank, copy.parts, copy.tile, count)
                        runs[pipeline].post(runs[pipeline].primaries[rank], arrived, payload)
        for run in runs:
            for step in range(len(fields)):
                run.tell_all(Timestamp(step, float(step)))
        return [run.finish() for run in runs]


def among_ghosts(order):
    def inside(block):
        return np.asarray(np.pad(block, 2, constant_values=np.nan), order=order)[(slice(2, -2),) * block.ndim]

    return inside


LAYOUTS = [np.ascontiguousarray, np.asfortranarray, among_ghosts("C"), among_ghosts("F")]


def awkward_field(rng, dtype):
    """Few different values, so that peaks tie, at a scale that may be subnormal, or too large to narrow."""
    draws, info = np.random.default_rng(rng.randrange(1 << 32)), np.finfo(dtype)
    scale = rng.choice(
        [1, 1, 1 / 3, 0, 1e-7, 1e-41, 1e5, float(info.smallest_subnormal), float(info.max) / 64]
    )
    field = ((2 * draws.standard_normal(SHAPE)).round(rng.choice([0, 0, 6])) * scale).astype(dtype)
    for special in rng.sample([np.nan, -np.nan, np.inf, -np.inf], rng.choice([0, 0, 0, 1, 2])):
        field.flat[draws.integers(field.size, size=3)] = special
    return field, scale


def some_analysis(rng, x, scale):
    x = x[
        rng.choice(
            [np.s_[:], np.s_[:], np.s_[:, 1:-1, ::2], np.s_[:, 5], np.s_[..., None, 3::7], np.s_[:, ::-1]]
        )
    ]
    if narrowed := rng.choice(["", "", "float32", "float16"]):
        x = x.astype(narrowed)
    x, axes = abs(x) if rng.random() < 0.4 else x, tuple(range(1, x.ndim))
    return rng.choice(
        [
            lambda: tailrace.alert(x),
            lambda: tailrace.alert(x, above=2 * scale),
            lambda: tailrace.alert(x, below=0),
            lambda: tailrace.alert(x, above=3 * scale, below=-3 * scale),
            lambda: tailrace.alert(x.lag(1), above=0),
            lambda: x.max(axis=axes),
            lambda: x.min(axis=axes) - x.min(axis=axes).lag(1),
            lambda: x / x.max(axis=axes, keepdims=True),
            lambda: x,
        ]
    )()


def bits(value):
    return np.ascontiguousarray(value).tobytes() if isinstance(value, np.ndarray) else pickle.dumps(value)


@pytest.mark.parametrize("seed", range(12))
def test_results_are_the_same_to_the_bit_wherever_they_are_reduced(seed, lanes):
    rng, reduced = random.Random(seed), 0
    for _ in range(4):
        ranks = Ranks(dtype := rng.choice(["float32", "float64"]), rng)
        fields, scales = zip(*(awkward_field(rng, dtype) for _ in range(STEPS)), strict=True)
        analyses = {str(n): some_analysis(rng, ranks.x, scales[1]) for n in range(rng.choice([1, 2, 6]))}
        specs, layout = compile_job("", analyses, None).analyses, rng.choice(LAYOUTS)
        plain = [pushdown.unreduced(spec) for spec in specs]
        reduced += plain != specs
        lent = frozenset("x" * (rng.random() < 0.3))
        by_ranks = ranks.results(specs, fields, layout, lent, as_a_solver_sets_it)
        for own, expected in zip(by_ranks, ranks.results(plain, fields, layout), strict=True):
            assert own[-1].status == "ok", own[-1].reason
            assert [bits(result.value) for result in own] == [bits(result.value) for result in expected]
    assert reduced


@pytest.mark.parametrize("seed", range(12))
def test_summaries_equal_numpy(seed, lanes):
    rng = random.Random(seed)
    ranks = Ranks(dtype := rng.choice(["float32", "float64"]), rng)
    fields, scales = zip(*(awkward_field(rng, dtype) for _ in range(8)), strict=True)
    x, level = ranks.x[:, 1:, :, ::3], 2 * scales[0]
    analyses = {"alert": tailrace.alert(abs(x), above=level), "low": x.min(axis=ALL), "high": x.max(axis=ALL)}
    specs = compile_job("", analyses, None).analyses
    assert not any(ranks.cut(specs, rank).bulk_bytes for rank in range(3))
    results = ranks.results(specs, fields, LAYOUTS[seed % 4], environment=as_a_solver_sets_it)
    for field, alert, low, high in zip(fields, *results, strict=True):
        sizes = abs(values := field[1:, :, ::3])
        i, j, k = np.unravel_index(sizes.argmax(), sizes.shape)
        count = np.count_nonzero(~np.isfinite(sizes) | (sizes > sizes.dtype.type(level)))
        assert (alert.value.count, alert.value.index) == (count, (i + 1, j, 3 * k))
        np.testing.assert_equal(alert.value.peak, sizes.max())
        np.testing.assert_array_equal([low.value, high.value], [values.min(), values.max()])


@pytest.mark.parametrize(("wide", "narrow"), [("f4", "f2"), ("f8", "f2"), ("f8", "f4"), ("c16", "c8")])
def test_narrowing_rounds_as_numpy_does(wide, narrow, lanes):
    real, rng = np.finfo(wide).dtype, np.random.default_rng(0)
    with np.errstate(all="ignore"):
        halves = np.arange(1 << 16, dtype="u2").view("f2").astype(real)
        halves = np.sort(halves[np.isfinite(halves)])
        ties = np.append((halves[1:] + halves[:-1]) / 2, real.type(65520))
        noise = np.frombuffer(rng.bytes(1 << 18), real) * 1  # The product makes every NaN a quiet one.
        near = [np.nextafter(ties, side) for side in (-np.inf, np.inf)]
        values = np.concatenate([halves, ties, *near, halves * 1e-36, noise], dtype=real).view(wide)
        expected = values.astype(narrow)
    piece = memoryview(bytearray(expected.nbytes))
    with as_a_solver_sets_it():
        _native.gather(
            piece, [(values, 0, 0, (real.itemsize, np.finfo(narrow).bits // 8, 0, b"", 0, 0, 0))], True
        )
    assert piece == expected.tobytes()


@pytest.fixture
def ranks():
    return Ranks("float64", random.Random(0))


def forms(cut):
    """For each tile, by its readers: the types of its elements, and "summary"."""
    tiles = cut.tiles(dict.fromkeys(range(cut.size_bytes), False), memoryview(bytes(cut.size_bytes)), 0, 0)
    return {
        copy.key.readers: {"summary" if part.summary else part.narrowed or "plain" for part in copy.parts}
        for copy, _ in tiles
    }


def cut_for(ranks, *analyses, **options):
    specs = compile_job("", {str(n): analysis for n, analysis in enumerate(analyses)}, None).analyses
    return ranks.cut(specs, 0, **options)


def test_a_summary_has_a_tile_of_its_own_unless_its_pipeline_waits_for_the_elements(ranks):
    x = ranks.x
    assert forms(cut_for(ranks, x, tailrace.alert(x))) == {(0,): {"plain"}, (1,): {"summary"}}
    assert forms(cut_for(ranks, x.max(axis=ALL), x.min(axis=ALL))) == {(0, 1): {"summary"}}
    assert forms(cut_for(ranks, x - x.max(axis=ALL, keepdims=True))) == {(0,): {"plain"}}


def test_a_lent_array_is_summarised_only_for_a_higher_priority_than_its_elements_go_to(ranks):
    analyses, lent = (ranks.x, tailrace.alert(ranks.x)), frozenset("x")
    assert forms(cut_for(ranks, *analyses, lent=lent)) == {(0, 1): {"plain"}}
    assert forms(cut_for(ranks, *analyses, lent=lent, priorities={1: 1}))[1,] == {"summary"}


def test_elements_await_the_primarys_word_only_if_that_can_come_without_them(ranks):
    x, alerts = ranks.x, [tailrace.alert(ranks.x, above=n) for n in range(20)]
    assert cut_for(ranks, x, alerts[0]).awaits_word
    assert not cut_for(ranks, x).awaits_word
    assert not cut_for(ranks, x, *alerts).awaits_word
    assert not cut_for(ranks, x, alerts[0], lent=frozenset("x")).awaits_word
    assert not cut_for(ranks, x[:, 0] - x.max(axis=ALL, keepdims=True)[:, 0]).awaits_word


def test_alerts_beyond_a_few_passes_are_left_to_the_workers_from_the_lowest_priority_up(ranks):
    found = forms(cut_for(ranks, *(tailrace.alert(ranks.x, above=n) for n in range(20)), priorities={19: 1}))
    summarised = [*range(pushdown.MOST_PASSES - 1), 19]
    left = tuple(n for n in range(20) if n not in summarised)
    assert found == {(n,): {"summary"} for n in summarised} | {left: {"plain"}}


def test_elements_are_narrowed_unless_that_would_send_more(ranks):
    x, narrow = ranks.x, ranks.x.astype("float32")
    assert forms(cut_for(ranks, narrow, (narrow - narrow.lag(1)).sum(axis=ALL))) == {(0, 1): {"float32"}}
    assert forms(cut_for(ranks, narrow, x[..., 0])) == {(0,): {"float32"}, (1,): {"plain"}}
    assert set().union(*forms(cut_for(ranks, narrow, x[..., 1:])).values()) == {"plain"}
    assert forms(cut_for(ranks, narrow + x)) == {(0,): {"plain"}}


@pytest.mark.parametrize("seed", range(20))
def test_the_plan_of_memory_covers_what_a_rank_sends(seed):
    rng = random.Random(seed)
    ranks = Ranks("float64", rng)
    specs = compile_job("", {str(n): some_analysis(rng, ranks.x, n) for n in range(8)}, None).analyses
    priorities = {pipeline: rng.randrange(2) for pipeline in range(len(specs))}
    planned = pushdown.planned([(n, priorities[n], spec) for n, spec in enumerate(specs)], ranks.layouts, 0)
    apart_bytes = [
        sum(documents.bytes_by_form(planned[n], ranks.layouts, 0).values()) for n in range(len(specs))
    ]
    for pipeline, spec in enumerate(specs):
        for lent in frozenset(), frozenset("x"):
            sent = forms(ranks.cut(specs, 0, lent, priorities))
            if 0 in spec.reads and not apart_bytes[pipeline]:
                assert all(kinds == {"summary"} for readers, kinds in sent.items() if pipeline in readers)
            assert ranks.cut(specs, 0, lent, priorities).bulk_bytes <= sum(apart_bytes)


@pytest.mark.parametrize("seed", range(20))
def test_contracts_count_what_the_ranks_cut_out(seed):
    rng = random.Random(seed)
    ranks = Ranks("float64", rng)
    job = compile_job("", {str(n): some_analysis(rng, ranks.x, n) for n in range(8)}, None)
    sent = {rank: ranks.cut(job.analyses, rank).nbytes for rank in range(len(ranks.declared))}
    assert Contract(job, ranks.layouts).nbytes == job.read_bytes == sum(sent.values())
    # Taken as separate jobs, they each count what they share, and leave nothing out.
    traffic = TileTraffic(readers := readers_of(job.analyses), ranks.layouts)
    apart = [reading.nbytes for reader in readers for reading in readings(traffic, [reader]).values()]
    assert max(apart) <= job.read_bytes <= sum(apart)
    assert dict(enumerate(traffic.bytes_by_rank())) == sent


def test_the_contract_shows_what_is_sent(ranks):
    def shown(**analyses):
        contract = Contract(compile_job("", analyses, None), ranks.layouts)
        assert contract.arrays["x"].sent in str(contract) and contract.arrays["x"].nbytes == contract.nbytes
        return contract.arrays["x"].sent, contract.nbytes

    x, whole_bytes = ranks.x, ranks.layouts["x"].nbytes
    assert shown(alert=tailrace.alert(x)) == ("summaries", 8 * SUMMARY.size)
    assert shown(alert=tailrace.alert(x), mean=x.mean(axis=1)) == (
        "elements and summaries",
        whole_bytes + 8 * SUMMARY.size,
    )
    assert shown(mean=x.astype("float32").mean(axis=1)) == ("float32", whole_bytes // 2)
    many = {str(n): tailrace.alert(x, above=n) for n in range(pushdown.MOST_PASSES + 1)}
    assert shown(**many) == ("elements and summaries", whole_bytes + 8 * pushdown.MOST_PASSES * SUMMARY.size)
    assert shown(narrow=x.astype("float32"), wide=x[..., 1:]) == ("elements", whole_bytes)


def test_a_lag_that_is_carried_keeps_all_digits_for_whoever_takes_it_up(ranks):
    """A peek may be lent the state of a lag, and a changed analysis may resume from it."""
    narrow = ranks.x.astype("float32")
    analysis = narrow.sum(axis=ALL) + narrow[:, 0, 0, 0].lag(3)
    (spec,) = compile_job("", {"x": analysis}, None).analyses
    reads = {read.narrowed: boxes.size(read.box) for read in spec.reads[0]}
    assert reads.keys() == {"", "float32"} and reads[""] == 1


@pytest.mark.parametrize("shape", [(3, 700), (2, 3, 5, 40), (1, 600, 3), (512, 1, 3), (7, 90, 4), (2, 2)])
@pytest.mark.parametrize("dtype", SUMMARISED)
def test_the_first_of_equal_extremes_is_found_in_a_fortran_array_of_any_shape(shape, dtype, lanes):
    rng, spec = np.random.default_rng(0), SummarySpec(LEVELS.pack(-1, 1), False, True, True)
    for level in np.linspace(0.5, 3, 12):
        values = rng.standard_normal(shape).clip(-level, level).astype(dtype)
        for layout in LAYOUTS[:2]:
            summary = summarise(layout(values), spec)
            assert (summary.lowest_at, summary.highest_at) == (values.argmin(), values.argmax())


@pytest.mark.parametrize("dtype", SUMMARISED)
@pytest.mark.parametrize("row", [17, 64, 150, 1023])
def test_one_loop_copies_and_surveys_at_any_alignment(dtype, row, lanes):
    whole = np.random.default_rng(row).normal(size=(200_000 // row, row + 3)).astype(dtype)
    reduction = native_reduction(dtype, "", SummarySpec(LEVELS.pack(-1, 2), False, True, True))
    for x, offset in product((whole, whole[:, 1:-2], whole[:, 1:-2].T, whole[:, ::2]), (0, 2, 28)):
        piece = memoryview(bytearray(64 + offset + x.nbytes))
        _, fortran = _native.gather(piece, [(x, 0, 0, reduction), (x, 64, 64 + offset, None)], True)
        assert piece[64 + offset :] == x.tobytes("CF"[fortran])
        outside = np.count_nonzero((x < -1) | (x > 2))
        found = outside, x.argmin(), x.argmax(), x.min(), x.max(), ()
        assert BoxSummary.unpack(piece, 0, ()) == found


def test_a_job_of_summaries_needs_no_memory_but_its_pass_must_fit_in_the_put_timeout(ranks):
    (spec,) = compile_job("", {"alert": tailrace.alert(ranks.x)}, None).analyses
    demand = Demand(documents.Run(NO_LEG, ranks.layouts, [""] * 3, [None] * 3, 0.2), [Claim(1, 0, spec)])
    held = [sum(np.prod(block.shape) for block in declared["x"]) for declared in ranks.declared]
    assert (demand.whole.sum(), demand.passed.max()) == (0, 8 * max(held))
