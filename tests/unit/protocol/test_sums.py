"""Ranks sum in place of workers where that is cheap, and no bit of a result shows who did."""

import random
from itertools import combinations
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

import tailrace
from tailrace.bridge.arrays.blocks import all_blocks, array_name
from tailrace.bridge.arrays.buffers import Buffers, Promise
from tailrace.bridge.arrays.cutting import RankContract
from tailrace.bridge.handoff import Handoff
from tailrace.graph import Contract, compile_job, source
from tailrace.graph.compile.traffic import TileTraffic, readers_of
from tailrace.protocol.arrays.assembly import assemble
from tailrace.protocol.control.jobs import Reads, Timestamp
from tailrace.protocol.control.placement import JobEntry, Member, Pipeline, Placement, Watermark
from tailrace.protocol.control.run_state import Cursor, Offer, RunState, Schedule
from tailrace.protocol.state.legs import NO_LEG
from tailrace.protocol.wire import documents, pushdown, sum_costs, tasks
from tailrace.protocol.wire.tiles import Clause
from tailrace.scheduler.flow.ledger import Ledger
from tailrace.scheduler.jobs.validation import open_job
from tailrace.scheduler.placement import assignment, memory_plan
from tailrace.scheduler.placement.demand import Claim, Demand
from tailrace.simd import _native
from tests.unit.harness import STATIC_STEP, _Run
from tests.unit.protocol.test_pushdown import LAYOUTS, as_a_solver_sets_it, bits

SHAPE = (6, 5, 7, 37)
VELOCITY = (3, 4)
WEIGHTS = np.random.default_rng(0).normal(size=SHAPE[2:])


@pytest.fixture
def at_any_cost():
    with (
        mock.patch.multiple(sum_costs, LEAST_SHRINKAGE=0, percents=lambda *_: (1, 0)),
        mock.patch.object(sum_costs.Verdict, "is_made", True),
    ):
        yield


class Plasma:
    """Ranks with "f" and "g", "phi" without the last two axes, and static arrays of both shapes."""

    def __init__(self, dtype="float64", shape=SHAPE, rows=(0, 2, 3, 6), columns=(0, 4, 7), ranks=4):
        self.declared = [{} for _ in range(ranks)]
        self.shapes = dict.fromkeys(["f", "g", "metric"], shape) | dict.fromkeys(["phi", "area"], shape[:2])
        self.dtypes = dict.fromkeys(self.shapes, dtype) | {"metric": "float32", "area": "float64"}
        for number, (row, column) in enumerate(np.ndindex(len(rows) - 1, len(columns) - 1)):
            start = rows[row], 0, columns[column], 0
            lengths = rows[row + 1] - rows[row], shape[1], columns[column + 1] - columns[column], shape[3]
            for name, whole in self.shapes.items():
                if len(whole) == 4 or not column:
                    own = whole, start[: len(whole)], lengths[: len(whole)], self.dtypes[name]
                    block = tailrace.Block(*own, static=name in ("metric", "area"))
                    self.declared[number % ranks].setdefault(name, []).append(block)
        self.layouts = assemble(self.declared)
        self.arrays = {name: source(NO_LEG, layout) for name, layout in self.layouts.items()}

    def contract(self, specs, rank=0, statics=dict):
        clauses = [
            Clause(
                n,
                STATIC_STEP,
                spec.steps,
                spec.reads[rank],
                0,
                spec.depth,
                spec.index_lists,
                spec.sum_programs,
            )
            for n, spec in enumerate(specs)
            if rank in spec.reads
        ]
        return RankContract(clauses, self.declared[rank], statics)

    def draw(self, rng):
        draws, step = np.random.default_rng(rng.randrange(1 << 32)), {}
        for name, shape in self.shapes.items():
            values = draws.normal(size=shape) * 10.0 ** draws.integers(-3, 3, shape)
            if np.dtype(self.dtypes[name]).kind == "c":
                values = values + 1j * draws.normal(size=shape)
            values.flat[draws.integers(values.size)] = rng.choice([0, 0, 0, 1e-42, np.inf, np.nan])
            step[name] = values.astype(self.dtypes[name])
        return step

    def blocks(self, rank, step, layouts):
        return {
            key: layouts[array_name(key)](step[array_name(key)][tuple(slice(*span) for span in block.box)])
            for key, block in all_blocks(self.declared[rank]).items()
        }

    def results(self, specs, steps, layouts):
        runs = [_Run(spec, [0, 1, 1, 0, 0], list(range(len(steps))), None) for spec in specs]
        for rank in range(len(self.declared)):
            first = self.blocks(rank, steps[0], layouts)
            contract = self.contract(specs, rank, first.copy)
            for cut in contract.static.values():
                ((copy, payload),) = cut.copy(first, memoryview(bytearray(cut.size_bytes)), STATIC_STEP, rank)
                for run in runs:
                    run.post(run.primaries[rank], tasks.Arrived(STATIC_STEP, rank, copy.parts, 0, 1), payload)
            for number, step in enumerate(steps):
                cut, own = contract.largest, self.blocks(rank, step, layouts)
                piece = memoryview(bytearray(b"\xff" * cut.size_bytes))
                no_compiler = mock.patch("tailrace.simd.binding.compiled", side_effect=AssertionError)
                with no_compiler, as_a_solver_sets_it():
                    tiles = cut.copy(own, piece, number, rank)
                for copy, payload in tiles:
                    for pipeline, count in zip(copy.key.readers, copy.counts, strict=True):
                        arrived = tasks.Arrived(number, rank, copy.parts, copy.tile, count)
                        runs[pipeline].post(runs[pipeline].primaries[rank], arrived, payload)
        for run in runs:
            for number in range(len(steps)):
                run.tell_all(Timestamp(number, float(number)))
        return [run.finish() for run in runs]


def some_reduction(rng, arrays):
    f, phi, area = arrays["f"], arrays["phi"][..., None, None], arrays["area"][..., None, None]
    others = [arrays["g"], arrays["metric"], phi, area, WEIGHTS, WEIGHTS[0].astype("f4"), 3, 0.1]
    x = f
    for other in rng.sample(others, rng.choice([0, 1, 1, 2, 3])):
        x = rng.choice([np.multiply, np.multiply, np.add, np.subtract])(*rng.sample([x, other], 2))
    x = rng.choice(
        [lambda x: x, lambda x: x, abs, lambda x: x * np.conj(x), lambda x: np.where(f.real > 0, x, 0)]
    )(x)
    x = x[
        rng.choice(
            [np.s_[:], np.s_[:], np.s_[:, 1:, ::2], np.s_[..., ::-3], np.s_[:, :, 2], np.s_[:, ::-1, None]]
        )
    ]
    if rng.random() < 0.3:
        x = x.transpose(0, *rng.sample(range(1, x.ndim), x.ndim - 1))
    axes = tuple(sorted(rng.sample(range(1, x.ndim), rng.randrange(1, x.ndim))))
    return rng.choice(
        [
            lambda: x.sum(axis=axes),
            lambda: x.sum(axis=axes) - x.sum(axis=axes).lag(1),
            lambda: x.mean(axis=axes),
            lambda: x.var(axis=axes),
            lambda: x.real.max(axis=axes),
            lambda: np.nanmin(x.real, axis=axes),
            lambda: (x.real > 1).sum(axis=axes),
        ]
    )()


def reversed_in_memory(block):
    return np.ascontiguousarray(block[..., ::-1])[..., ::-1]


def among_components(block):
    return np.stack([block] * 5, axis=-1)[..., 1]


def with_axes_rolled(block):
    return np.moveaxis(np.ascontiguousarray(np.moveaxis(block, 0, -1)), -1, 0)


@pytest.mark.parametrize("seed", [*range(8), 19, 34, 101])
def test_random_reductions_give_the_same_bits_on_ranks_and_on_workers(seed, at_any_cost):
    rng = random.Random(seed)
    dtype = rng.choice(["float32", "float64", "complex64", "complex128"])
    plasma = Plasma(dtype, columns=rng.choice([(0, 4, 7), (0, 7)]), ranks=3)
    analyses = {str(n): some_reduction(rng, plasma.arrays) for n in range(2)}
    f = plasma.arrays["f"]
    analyses |= {"n": (f * WEIGHTS).sum(axis=VELOCITY), "u": (WEIGHTS[0] * f).mean(axis=VELOCITY)}
    specs, steps = compile_job("", analyses, None).analyses, [plasma.draw(rng) for _ in range(2)]
    assert forms(plasma.contract(specs).largest)[-1] == {"sum"}
    choices = [*LAYOUTS, reversed_in_memory, among_components, with_axes_rolled]
    layouts = dict.fromkeys(plasma.shapes, rng.choice(LAYOUTS)) | {
        rng.choice(["f", "g", "metric"]): rng.choice(choices)
    }
    with np.errstate(all="ignore"):
        by_workers = plasma.results([pushdown.unreduced(spec) for spec in specs], steps, layouts)
        for own, expected in zip(plasma.results(specs, steps, layouts), by_workers, strict=True):
            assert own[-1].status == "ok", own[-1].reason
            assert [bits(result.value) for result in own] == [bits(result.value) for result in expected]


def forms(cut):
    """For each pipeline: whether it is sent "elements", a "sum" or a "summary"."""
    found = {}
    for copy, _ in cut.tiles(dict.fromkeys(range(0, cut.size_bytes, 4), False), memoryview(b""), 0, 0):
        for pipeline in copy.key.readers:
            names = {"NoneType": "elements", "SumSpec": "sum", "SummarySpec": "summary"}
            found.setdefault(pipeline, set()).update(
                names[type(part.summary).__name__] for part in copy.parts
            )
    return [found[pipeline] for pipeline in sorted(found)]


BLOCK = (32, 24, 32, 16)
"""Large enough for a sum to pay."""
LARGE_WEIGHTS = np.linspace(0, 1, 32 * 16).reshape(32, 16)


@pytest.fixture
def large():
    return Plasma("float64", (2 * BLOCK[0], *BLOCK[1:]), (0, 32, 64), (0, 32), ranks=2)


def moments(f, count=3):
    return {f"moment {n}": (f * LARGE_WEIGHTS**n).sum(axis=VELOCITY) for n in range(count)}


def outcome(plasma, analyses):
    """What rank 0 sends for each analysis, and what the contract gives as the reasons."""
    job = compile_job("", analyses, None)
    contract = Contract(job, plasma.layouts)
    assert all(reason in str(contract) for reason in contract.arrays["f"].why)
    return forms(plasma.contract(job.analyses).largest), " ".join(contract.arrays["f"].why)


def test_three_moments_are_one_loop_and_a_hundredth_of_the_bytes():
    large = Plasma("float64", (64, 96, 32, 16), (0, 32, 64), (0, 32), ranks=2)
    job = compile_job("", moments(large.arrays["f"]), None)
    cut, contract = large.contract(job.analyses).largest, Contract(job, large.layouts)
    assert len(cut._kernels) == 1 and cut.size_bytes == cut.bulk_bytes == 3 * 32 * 96 * 8
    assert (contract.arrays["f"].sent, contract.nbytes) == ("sums", 2 * cut.nbytes)
    assert "f: the ranks reduce it, since the 3 reductions should cost" in str(contract)


def test_the_reasons_are_those_of_the_jobs_own_priority(large):
    job, lower = (compile_job("", moments(large.arrays["f"], count), None) for count in (3, 12))
    own = readers_of(job.analyses, 100, priority=1)
    for running in own, [*readers_of(lower.analyses), *own]:
        assert "f: the ranks reduce it" in str(Contract(job, large.layouts, 100, running))


def test_sums_that_together_cost_more_than_sending_are_all_left_to_the_workers(large):
    sent, why = outcome(large, moments(large.arrays["f"], 12))
    assert sent == 12 * [{"elements"}] and "the 12 reductions would cost a rank" in why


def test_a_weighted_energy_a_density_and_a_peak_of_complex_values_send_under_two_percent():
    plasma = Plasma("complex128", (32, 128, 32, 16), (0, 32), (0, 32), ranks=1)
    f = plasma.arrays["f"]
    analyses = {
        "energy": (abs(f) ** 2 * LARGE_WEIGHTS).sum(axis=VELOCITY),
        "density": (f * LARGE_WEIGHTS).sum(axis=VELOCITY),
        "peak": abs(f).max(axis=(1, 2, 3, 4)),
    }
    assert Contract(compile_job("", analyses, None), plasma.layouts).nbytes < 0.02 * 32 * 128 * 32 * 16 * 16


def test_a_summary_of_the_whole_block_does_not_displace_sums(large):
    sent, _ = outcome(large, moments(f := large.arrays["f"], 1) | {"alert": tailrace.alert(f)})
    assert sent == [{"sum"}, {"summary"}]


def test_elements_that_are_sent_anyway_replace_no_copy(large):
    f = large.arrays["f"]
    sent, why = outcome(large, moments(f, 2) | {"change": tailrace.derivative(f).sum(axis=VELOCITY)})
    assert sent == 3 * [{"elements"}] and "100% of those elements are needed anyway" in why
    beside = {"line": f[:, 3, 4, 5], "alert": tailrace.alert(f[:, :, :4]), "phi": large.arrays["phi"]}
    flux = {"flux": (f * large.arrays["phi"][..., None, None]).sum(axis=VELOCITY)}
    assert outcome(large, flux | beside)[0] == [{"sum"}, {"elements"}, {"summary"}, {"elements"}]


@pytest.mark.parametrize(
    ("reduction", "reason"),
    [
        (lambda f: np.sin(f).sum(axis=VELOCITY), "more than one loop"),
        (lambda f: np.exp(f).sum(axis=VELOCITY), "no loop for exponential"),
        (lambda f: f.map(lambda x: 2 * x, elementwise=True).sum(axis=VELOCITY), "more than one loop"),
        (lambda f: (f * f.lag(1)).sum(axis=VELOCITY), "an earlier step"),
        (lambda f: (f[..., 1:] - f[..., :-1]).sum(axis=VELOCITY), "as a stencil does"),
        (lambda f: (f[:, :32] * f[:, 32:]).sum(axis=VELOCITY), "on the same rank"),
        (lambda f: (f * f.max(axis=(1, 2, 3, 4), keepdims=True)).sum(axis=VELOCITY), "the workers compute"),
        (lambda f: f[..., :2].sum(axis=4), "not much smaller"),
        (lambda f: sum(np.sqrt(f + n) for n in range(9)).sum(axis=VELOCITY), "% of sending"),
        (lambda f: f[..., :8].sum(axis=4), "% of sending"),
        (lambda f: (f * np.ones(f.shape[1:])).sum(axis=VELOCITY), "its constants take over"),
        (lambda f: np.histogram(f, 9, (0, 1))[0], "a histogram"),
    ],
)
def test_the_contract_says_why_no_rank_is_asked(large, reduction, reason):
    sent, why = outcome(large, {"x": reduction(large.arrays["f"])})
    assert sent == [{"elements"}] and reason in why


def some_company(rng, arrays):
    f, g = (arrays[name][rng.choice([np.s_[:], np.s_[:], np.s_[:, :, :3], np.s_[:, :, 2:]])] for name in "fg")
    g = g if g.shape == f.shape else 2
    choices = [f * g, f * LARGE_WEIGHTS, f, f * f * g * LARGE_WEIGHTS + 1, g * f * f]
    if rng.random() < 0.3:
        return rng.choice([arrays["g"][:, :, 1], f[:, :, 0, 0], tailrace.alert(f, above=rng.random())])
    return rng.choice(choices).sum(axis=VELOCITY)


@pytest.mark.parametrize("seed", range(6))
def test_the_plan_counts_what_ranks_send_and_fewer_pipelines_never_send_elements_for_a_sum(large, seed):
    rng = random.Random(seed)
    job = compile_job("", {str(n): some_company(rng, large.arrays) for n in range(5)}, None)
    readers = readers_of(job.analyses)
    cut = large.contract(job.analyses).largest
    run = documents.Run(NO_LEG, large.layouts, [""] * 2, [None] * 2, 0.2)
    demand = Demand(run, [Claim(*reader) for reader in readers])
    assert (demand.whole[0], demand.summed[0]) == (cut.bulk_bytes, cut.summands.nbytes)
    assert TileTraffic(readers, large.layouts).bytes_by_rank()[0] == cut.nbytes
    for count in range(2, 6):
        for some in combinations(readers, count):
            fewer = pushdown.verdicts_on_sums(some[1:], large.layouts, 0).get(0, {})
            more = pushdown.verdicts_on_sums(some, large.layouts, 0).get(0, {})
            assert all(verdict.is_made or not more[read].is_made for read, verdict in fewer.items())


def test_the_plan_scales_a_sum_by_the_axes_that_it_keeps():
    """So many ranks differ that the plan works out only one, and stretches it."""
    rows = np.cumsum([0, *range(30, 70)]).tolist()
    plasma = Plasma("float64", (rows[-1], *BLOCK[1:]), rows, (0, 32), ranks=40)
    f = plasma.arrays["f"]
    for analysis, cells in (f.sum(axis=VELOCITY), np.diff(rows) * 24), (f.sum(axis=(1, 2, 3)), 40 * [16]):
        traffic = TileTraffic(readers_of(compile_job("", {"x": analysis}, None).analyses), plasma.layouts)
        np.testing.assert_array_equal(traffic.bytes_by_rank(), np.multiply(cells, 8))


def test_put_only_copies_and_the_sums_come_from_that_copy(large):
    """The arrays come in two calls, as when one of them is lent."""
    job = compile_job("", {"x": (large.arrays["f"] * large.arrays["g"]).sum(axis=VELOCITY)}, None)
    cut = large.contract(job.analyses).largest
    f, g = ({key: np.ones(BLOCK)} for key in sorted(cut.deferrable))
    assert cut.arrays == {"f", "g"}
    piece, aside = np.zeros(cut.size_bytes // 8), np.empty(cut.aside_bytes, "uint8").data
    orders = cut.fill(f, piece.data, True, aside) | cut.fill(g, piece.data, False, aside)
    assert not piece.any()
    for array in (*f.values(), *g.values()):
        array.fill(7)
    (task,) = cut.sums(orders, piece.data.cast("B"), aside).tasks
    _native.run_task(task)
    np.testing.assert_array_equal(piece, 32 * 16)


def sums_beside_elements(plasma, priority, region=np.s_[:]):
    """The contract of a sum, and of a pipeline of this priority that reads elements. It checks the tiles."""
    f = plasma.arrays["f"]
    specs = compile_job("", {"sum": f.sum(axis=VELOCITY), "elements": f[region] + 0}, None).analyses
    summing, other = plasma.contract(specs).clauses
    contract = RankContract([summing, replace(other, priority=priority)], plasma.declared[0])
    values = np.asfortranarray(np.random.default_rng(0).integers(9, size=BLOCK), float)
    for cut in contract.largest, contract.cut_for({0}):
        tiles = cut.copy({("f", 0): values}, memoryview(bytearray(cut.size_bytes)), 0, 0)
        for copy, payload in tiles:
            (part,) = copy.parts
            right = values.sum(axis=(2, 3)) if part.summary else values[*(slice(*span) for span in part.box)]
            np.testing.assert_array_equal(np.ndarray(right.shape, float, payload, order=part.order), right)
    return contract


def test_a_lower_job_leaves_a_higher_ones_sums_alone_and_the_elements_are_copied_once(large):
    contract = sums_beside_elements(large, -1)
    assert forms(contract.largest) == [{"sum"}, {"elements"}] and not contract.largest.aside_bytes
    assert contract.cut_for({0}).aside_bytes == 8 * np.prod(BLOCK)


@pytest.mark.parametrize("priority", [-1, 0])
def test_put_copies_no_element_twice_for_a_job_that_reads_a_part(large, priority):
    cut = sums_beside_elements(large, priority, np.s_[:, :, 1:9:2]).largest
    parts, _ = cut.work({("f", 0): np.ones(BLOCK)})
    assert forms(cut) == [{"sum"}, {"elements"}] and [part[0].shape for part in parts] == [BLOCK]


def test_sums_that_only_some_steps_make_take_the_room_of_their_elements(large):
    contract = sums_beside_elements(large, 0)
    alone = contract.cut_for({0})
    assert forms(contract.largest) == 2 * [{"elements"}] and forms(alone) == [{"sum"}]
    assert not (alone.aside_bytes or contract.largest.summands.nbytes)


def test_the_copies_for_sums_count_against_buffer_bytes(large):
    clauses = large.contract(compile_job("", moments(large.arrays["f"], 1), None).analyses).clauses
    step_bytes = 8 * np.prod(BLOCK)
    buffers = Buffers(large.declared[0], int(3.5 * step_bytes), handoff := Handoff(0))
    buffers.clauses = clauses

    def reserve(step):
        while buffers.renew(0, Promise(0)) is None or not buffers.reserve(step, frozenset({0})):
            task, buffers.deferred_task = buffers.deferred_task, None
            if task is None:
                return False
            task()
        return True

    assert [*map(reserve, range(4))] == [True, True, True, False]
    assert 3 * step_bytes < buffers.current_bytes < 3.5 * step_bytes
    buffers.release(0)
    assert reserve(3) and handoff.position == 0


def test_a_higher_sum_has_room_for_its_copy_while_lower_sums_hold_theirs(large):
    lower, higher = large.contract(compile_job("", moments(large.arrays["f"], 2), None).analyses).clauses
    buffers = Buffers(large.declared[0], None, Handoff(0))
    buffers.clauses = [lower, replace(higher, priority=1)]

    def reserve(step, readers):
        while buffers.renew(0, Promise(0)) is None or not buffers.reserve(step, frozenset(readers)):
            task, buffers.deferred_task = buffers.deferred_task, None
            if task is None:
                return False
            task()
        return True

    step = 0
    while reserve(step, {0, 1}):
        step += 1
    assert step == buffers.slots // 2
    assert all(reserve(later, {1}) for later in range(step, buffers.slots))


def test_a_sum_reaches_a_task_that_has_moved_to_the_coordinator():
    plasma = Plasma("float64", BLOCK, (0, 32), (0, 32), ranks=1)
    specs = compile_job("", moments(plasma.arrays["f"], 1), None).analyses
    step = dict.fromkeys(("f", "g", "metric"), np.ones(BLOCK)) | dict.fromkeys(
        ("phi", "area"), np.ones(BLOCK[:2])
    )
    ((result,),) = plasma.results(specs, [step], dict.fromkeys(step, np.asfortranarray))
    assert forms(plasma.contract(specs).largest) == [{"sum"}]
    np.testing.assert_array_equal(result.value, np.full(BLOCK[:2], 32.0 * 16), strict=True)


def test_the_scheduler_refuses_a_sum_that_a_rank_could_not_make(large):
    job = compile_job("", {"x": (large.arrays["f"] * large.arrays["g"]).sum(axis=VELOCITY)}, None)
    (spec,), run = job.analyses, documents.Run(NO_LEG, large.layouts, [""] * 2, [None] * 2, 0.2)
    lead = next(read for read in spec.reads[0] if documents.programs_of([read]))
    f, g = lead.summary.operands
    assert not isinstance(open_job(documents.pack(job), run), str)
    damaged = [
        replace(spec, sum_programs={}),
        replace(spec, sum_programs=dict.fromkeys(spec.sum_programs, b"")),
    ]
    for other in replace(g, starts=(32, 0, 0, 0)), replace(g, array="absent"), replace(g, is_changing=False):
        read = replace(lead, summary=replace(lead.summary, operands=(f, other)))
        damaged.append(replace(spec, reads=Reads.of({0: [read]})))
    for analysis in damaged:
        assert "does not fit" in open_job(documents.pack(replace(job, analyses=[analysis])), run)


def test_no_other_job_changes_a_sum_of_a_slice_of_an_array_in_neither_order():
    plasma = Plasma(rows=(0, 6), columns=(0, 7), ranks=1)
    f, layouts = plasma.arrays["f"], dict.fromkeys(plasma.shapes, with_axes_rolled)
    specs = compile_job("", {"plane": f[:, 1].sum(axis=(1, 2)), "whole": f}, None).analyses
    steps = [plasma.draw(random.Random(0))]
    (alone,), (in_company,) = (plasma.results(some, steps, layouts)[0] for some in (specs[:1], specs))
    assert bits(alone.value) == bits(in_company.value)


def test_a_step_sends_narrowed_elements_if_their_copy_for_a_sum_would_not_fit_in_its_buffer(large):
    """The copy has the array's own type, which is twice as wide."""
    narrow = large.arrays["f"].astype("float32")
    specs = compile_job("", {"sum": narrow.sum(axis=VELOCITY), "elements": narrow[::2] + 0}, None).analyses
    assert forms(large.contract(specs[:1]).largest) == [{"sum"}]
    contract = large.contract(specs)
    alone = contract.cut_for({0})
    assert alone.size_bytes + alone.aside_bytes <= contract.largest.size_bytes == 4 * np.prod(BLOCK)


def narrow_sum_and_elements(plasma):
    narrow = plasma.arrays["f"].astype("float32")
    return compile_job("", {"sum": narrow.sum(axis=VELOCITY), "elements": narrow + 0}, None).analyses


def test_a_step_that_was_promised_as_a_sum_stays_one_when_another_job_asks_for_the_elements(large):
    """The workers have room only for the sum. The copy that it is made from still counts on the rank."""
    clauses, step_bytes = large.contract(narrow_sum_and_elements(large)).clauses, 8 * np.prod(BLOCK)
    buffers = Buffers(large.declared[0], int(3.5 * step_bytes), Handoff(0))

    def reserve(step, readers):
        while buffers.renew(0, Promise(0)) is None or not buffers.reserve(step, frozenset(readers)):
            task, buffers.deferred_task = buffers.deferred_task, None
            task()

    buffers.clauses = clauses[:1]
    for step in 0, 1:
        reserve(step, {0})
    buffers.clauses = clauses
    reserve(2, {0, 1})
    assert [held.cut.has_sums for held in buffers.reserved.values()] == [True, True, False]
    assert buffers.slots == 4
    reserve(0, {0, 1})
    buffers.release(1)
    assert buffers.slots == 7


def test_the_books_price_an_open_offer_of_a_sum_as_elements_once_another_job_asks_for_those(large):
    """A rank that has yet to vote for it may have no room to make the sum."""
    run, specs = (
        documents.Run(NO_LEG, large.layouts, [""] * 2, [None] * 2, 10.0),
        narrow_sum_and_elements(large),
    )
    placement, ledger = Placement(), Ledger()
    members = [Member(name, "", name, 0, 1 << 32) for name in "ab"]
    cursor = Cursor(0, Watermark(), leased=[0])
    run_state = RunState(
        Schedule(offers=[Offer(1, 1, (0,), 0)], admitted=[0], leased=[0]), cursors={0: cursor}
    )
    for count in 1, 2:
        claims = [Claim(n, 0, spec, n, str(n)) for n, spec in enumerate(specs[:count])]
        jobs = [
            JobEntry(n, str(n), NO_LEG, "running", 0, 0, [Pipeline(n, "", specs[n].steps, 0)], 0, n)
            for n in range(count)
        ]
        placement = assignment.arrange(placement, members, demand := Demand(run, claims), {})
        ledger.adopt(memory_plan.plan(placement, demand).reservations, jobs, set(), run_state)
    sum_bytes = Demand(run, claims[:1]).whole[0]
    assert ledger.backlog(run_state)[0][0] == sum_bytes + 4 * np.prod(BLOCK)
