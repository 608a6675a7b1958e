"""What a rank makes of its particles, and what an executor then reads."""

import itertools
from itertools import chain, repeat

import numpy as np
import pytest
from numpy.testing import assert_array_equal

from tailrace import Block, Particles
from tailrace.bridge.arrays.arguments import PutArguments
from tailrace.bridge.arrays.cutting import RankContract
from tailrace.bridge.outbox import Outbox
from tailrace.bridge.particles.limits import PutLimits
from tailrace.bridge.particles.memory import RECENT_STEPS, ParticleMemory
from tailrace.executor.pieces import ColumnReader, PartIndex, TooManyParticles
from tailrace.protocol.arrays.assembly import assemble
from tailrace.protocol.arrays.particles import ColumnRead, Comparison
from tailrace.protocol.control.jobs import Read, Steps
from tailrace.protocol.control.run_state import Offer
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.pushdown import MOST_FILTERS
from tailrace.protocol.wire.tiles import Clause
from tailrace.simd import _native
from tests.unit.bridge import test_rank

DTYPES = {"kind": "int8", "x": "float64", "u": "float32", "id": "uint64", "z": "complex128", "h": "float16"}
DECLARED = {"e": Particles(DTYPES).cell(3, 4)}
FIRST_ID = 2**63 + 1


def table(rows):
    rng = np.random.default_rng(rows)
    columns = {name: rng.uniform(1, 9, rows).astype(dtype) for name, dtype in DTYPES.items()}
    columns["u"][::7] = np.nan
    return columns | {"id": FIRST_ID + np.arange(rows, dtype="u8")}


def above(column, number):
    return (Comparison.of(column, "greater", np.dtype(DTYPES[column]).type(number)),)


def column(name, where=()):
    return ColumnRead(name, DTYPES.get(name, "V0"), where)


class Step:
    """One put of rank 3. Each list of columns is a pipeline's, and earlier ones have higher priorities."""

    def __init__(self, given, *pipelines, limits=None):
        clauses = [
            Clause(n, -1, Steps(), [Read("e", ((3, 4, 1),), column=read) for read in reads], -n)
            for n, reads in enumerate(pipelines)
        ]
        cut, memory = RankContract(clauses, DECLARED).largest.particles, ParticleMemory(None)
        memory.pool.resize(1 << 20)
        memory.pool.add(np.full(1 << 20, 0xFF, np.uint8))
        arrays = PutArguments(DECLARED, 0).check({"e": given}, 0, ())
        self.copied = cut.copy(arrays, limits or PutLimits(3, 0.2, None, Outbox(print), int, print), memory)
        self.tiles = cut.tiles(self.copied, 0, 3)

    def read(self, pipeline, wanted):
        own = [(copy.parts, bytes(data)) for copy, data in self.tiles if pipeline in copy.key.readers]
        parts, payloads = map(list, zip(*own, strict=True))
        return ColumnReader("e", wanted).read(PartIndex(parts), payloads)


LAYOUTS = {
    "columns": lambda columns: columns,
    "packed structs": lambda columns: np.rec.fromarrays(list(columns.values()), names=list(columns)),
    "reversed views": lambda columns: {name: values[::-1].copy()[::-1] for name, values in columns.items()},
}


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("rows", [0, 1, 9, 1024, 5003])
def test_each_pipeline_reads_the_rows_that_numpy_selects_and_nothing_else_leaves(rows, layout):
    columns = table(rows)
    masks = {
        (): np.ones(rows, bool),
        above("u", 2): columns["u"] > 2,
        above("u", 99): columns["u"] > 99,
        above("x", 8) + above("id", FIRST_ID + 2): (columns["x"] > 8) & (np.arange(rows) > 2),
    }
    pipelines = [[column(name, where) for name in [*DTYPES, ""]] for where in masks]
    step = Step(LAYOUTS[layout](columns), *pipelines)
    for pipeline, (where, mask) in enumerate(masks.items()):
        assert len(step.read(pipeline, column("", where))) == mask.sum()
        for name, values in columns.items():
            assert_array_equal(step.read(pipeline, column(name, where)), values[mask], strict=True)
    for copy, payload in step.tiles:
        padding = np.frombuffer(payload, np.uint8).copy()
        for part in copy.parts:
            padding[part.offset :][: part.column.size_bytes(part.rows)] = 0
        assert not padding.any()


def test_pipelines_share_a_column_and_each_value_counts_once_among_the_distinct_bytes():
    columns = table(1000)
    fast, far = columns["u"] > 5, columns["x"] > 5
    pipelines = (
        [column("x")],
        [column("x"), column("kind")],
        *([column("id", above(name, 5))] for name in "ux"),
    )
    copied = Step(columns, *pipelines).copied
    assert copied.nbytes == 9000 + 8 * (fast.sum() + far.sum())
    assert copied.distinct_bytes == 9000 + 8 * (fast | far).sum()


@pytest.mark.parametrize(
    "reads",
    [
        [column("x"), column("u"), column("x", above("u", 3))],
        [column("x", above("u", level)) for level in range(MOST_FILTERS + 1)],
    ],
)
def test_filters_that_would_only_slow_the_put_are_left_to_the_worker(reads):
    step = Step(columns := table(100), [*reads, column("", above("u", 3))])
    assert step.copied.nbytes == 100 * 12
    assert_array_equal(step.read(0, column("x", above("u", 3))), columns["x"][columns["u"] > 3])
    assert len(step.read(0, column("", above("u", 3)))) == (columns["u"] > 3).sum()


@pytest.mark.parametrize(
    ("put_timeout_s", "buffer_bytes", "limit"), [(13e-6, 10**6, "put_timeout"), (0.2, 13_000, "buffer_bytes")]
)
def test_beyond_a_limit_only_the_pipelines_that_do_not_fit_fail(put_timeout_s, buffer_bytes, limit):
    limits = PutLimits(3, put_timeout_s, buffer_bytes, Outbox(print), int, print)
    pipelines = [column("x")], [column("x"), column("id")], [column("x"), column("u")]
    step = Step(columns := table(1000), *pipelines, limits=limits)
    assert step.copied.nbytes == 12_000
    assert_array_equal(step.read(0, column("x")), columns["x"])
    assert_array_equal(step.read(2, column("u")), columns["u"])
    with pytest.raises(TooManyParticles, match=f"rank 3 has 16,000 bytes .* {limit}"):
        step.read(1, column("id"))


@pytest.mark.parametrize("is_freed", [False, True])
def test_a_put_waits_for_the_earlier_steps_that_are_in_its_way(is_freed):
    held_bytes = [8000]
    limits = PutLimits(
        3, 0.2, 10_000, Outbox(print), lambda: sum(held_bytes), lambda *_: is_freed and held_bytes.clear()
    )
    assert Step(table(1000), [column("x")], limits=limits).copied.nbytes == 8000 * is_freed


def test_an_excess_is_only_offered_and_a_put_that_holds_the_gil_waits_for_the_answer(monkeypatch):
    """Such a put lets the background thread run while the rank `is_connecting`."""
    monkeypatch.setitem(test_rank.BLOCKS, "e", Particles(DTYPES).cell(1, 2))
    driven = test_rank.Driven([Clause(1, -1, Steps(), [Read("e", ((1, 2, 1),), column=column("x"))])])
    driven.hear("old", test_rank.admitted(0))
    rank, columns = driven.rank, table(5000)
    _, reservation = rank.begin()
    reservation.copy_particles({"e": columns}, PutLimits(1, 0.2, None, rank.outbox, rank.held_bytes, print))
    rank.finish(0, 0.0, reservation.tiles({}, 0, 1))
    (have,) = driven.sent(m.Have | m.TileCopy)
    ((key, size_bytes),) = have.excess
    driven.hear("old", m.Got([test_rank.piece(7)]))
    assert (size_bytes, rank.is_connecting) == (40_000, True)
    driven.hear("old", m.Want([key]), m.Got([]))
    (sent,) = driven.flush(m.TileCopy)
    assert (bytes(sent.payload), rank.is_connecting) == (columns["x"].tobytes(), False)


def test_the_spare_buffer_grows_ahead_of_the_steps_and_shrinks_after_them():
    memory = ParticleMemory(None)

    def is_pooled(size_bytes):
        memory.follow_steps()
        if memory.needs_buffer(slots=4):
            memory.add_buffer()
        idle, buffer = len(memory.pool.idle), memory.take(size_bytes)
        assert len(buffer) == size_bytes
        return len(memory.pool.idle) < idle

    assert [is_pooled(int(1000 * 1.05**step)) for step in range(50)] == [False] + [True] * 49
    assert [is_pooled(size_bytes) for size_bytes in (10**6, 10, 10**6)] == [False, True, True]
    assert all(is_pooled(100) for _ in range(RECENT_STEPS + 1))
    assert memory.pool.current_bytes == 125


@pytest.mark.parametrize(
    ("given", "error", "words"),
    [
        (np.zeros(3), TypeError, "a dict of columns or a structured array"),
        ({"x": np.zeros(3)}, ValueError, r"e\['kind'\] was declared"),
        (table(3) | {"x": np.zeros(4)}, ValueError, "differ in length"),
        (table(3) | {"x": np.zeros((3, 1))}, ValueError, "one axis"),
        (table(3) | {"id": np.zeros(3)}, TypeError, "declared as uint64"),
        (table(3) | {"x": np.ma.masked_all(3)}, TypeError, "masked"),
    ],
)
def test_wrong_columns_are_refused(given, error, words):
    with pytest.raises(error, match=words):
        Step(given, [column("x")])


def test_empty_lists_are_no_rows_of_any_type():
    assert Step(dict.fromkeys(DTYPES, ()), [column("id")]).read(0, column("id")).shape == (0,)


@pytest.mark.parametrize(
    ("arguments", "words"),
    [
        (({},), "a dict of types"),
        ((["x"],), "a dict of types"),
        (({"x": "U3"},), "not a boolean"),
        ((np.dtype([("x", "f8", 3)]),), "not a boolean"),
        (({"x": "f8"}, "m"), "a dict by column"),
        (({"x": "f8"}, {"y": "m"}), "the units name"),
        (({"x": "f8"}, None, 0), "`every` must be"),
    ],
)
def test_a_wrong_declaration_is_refused(arguments, words):
    with pytest.raises((TypeError, ValueError), match=words):
        Particles(*arguments)


@pytest.mark.parametrize(
    ("second", "words"),
    [
        ({}, "every rank must declare the particles 'e', but rank 1 did not"),
        ({"e": Particles({"x": "f4"}).cell(1, 2)}, "disagree on the columns"),
        ({"e": Block((2,), (1,), (1,), "uint8")}, "disagree on the columns"),
        ({"e": Particles({"x": "f8"}, every=2).cell(1, 2)}, "disagree on the every"),
    ],
)
def test_the_ranks_must_declare_their_particles_alike(second, words):
    with pytest.raises(ValueError, match=words):
        assemble([{"e": Particles({"x": "f8"}).cell(0, 2)}, second])


@pytest.mark.parametrize(
    ("offset", "length", "rows"), [(8, 4, 4), (-8, 4, 4), (0, 5, 4), (8, 4, 3), (0, 4, -1)]
)
def test_the_native_filter_never_writes_outside_its_piece(offset, length, rows):
    memory = np.zeros(64, np.uint8)
    with pytest.raises(ValueError, match=r"fit|room"):
        _native.compress(memory[16:48].data, [(np.ones(4), offset)], np.ones(length, bool), rows)
    assert not memory.any()


def test_no_spare_buffer_is_kept_beside_one_that_put_has_allocated_unless_both_fit_the_budget():
    memory = ParticleMemory(2000)
    held = memory.take(1000)
    memory.follow_steps()
    memory.add_buffer()
    assert not (memory.pool.idle or memory.needs_buffer(slots=1))
    del held
    memory.add_buffer()
    assert memory.pool.current_bytes == 1250
    assert len(memory.take(1500)) + memory.pool.current_bytes == 1500


def driven_with_budget(monkeypatch, budget_bytes, *clauses):
    """Returns the buffers of a rank that has promised four steps, and a function that puts so many rows."""
    monkeypatch.setitem(test_rank.BLOCKS, "e", Particles(DTYPES).cell(1, 2))
    reader = Clause(9, -9, Steps(), [Read("e", ((1, 2, 1),), column=column("x"))])
    driven = test_rank.Driven([reader, *clauses], (), budget_bytes)
    rank, readers = driven.rank, (9, *(clause.pipeline for clause in clauses))
    driven.hear("old", test_rank.Schedule(offers=[Offer(step, step, readers) for step in range(4)]))
    driven.flush()

    def put(rows):
        driven.flush()
        _, reservation = rank.begin()
        limits = PutLimits(1, 0.2, budget_bytes, rank.outbox, rank.held_bytes, print)
        reservation.copy_particles({"e": table(rows)}, limits)
        return reservation

    return rank.session.buffers, put


def test_a_sudden_large_step_beside_a_partly_used_buffer_keeps_to_the_budget(monkeypatch):
    buffers, put = driven_with_budget(monkeypatch, 2000)
    buffers.particles.take(1000)
    held = [put(72), put(176)]
    assert buffers.particles.pool.lent_bytes == 1250
    assert len(held[1].particles.buffer) + buffers.current_bytes <= 2000


def test_particles_keep_to_the_budget_beside_the_buffers_of_promised_steps(monkeypatch):
    monkeypatch.setitem(test_rank.BLOCKS, "long", Block((2000,), (1000,), (1000,), "uint8"))
    field = Clause(1, -1, Steps(), [Read("long", ((1000, 2000, 1),))])
    buffers, put = driven_with_budget(monkeypatch, 4200, field)
    held = put(200)
    assert len(held.particles.buffer) + buffers.current_bytes <= 4200
    buffers.particles.follow_steps()
    assert buffers.slots == 1


@pytest.mark.parametrize(("rows", "fits"), [(150, False), (100, True)])
def test_a_lower_priority_leaves_a_higher_one_the_room_for_its_next_steps(monkeypatch, rows, fits):
    """A row takes 8 bytes for the higher priority, and 24 more for the lower one."""
    reads = [Read("e", ((1, 2, 1),), column=column(name)) for name in ("id", "z")]
    buffers, put = driven_with_budget(monkeypatch, 6000, Clause(10, -10, Steps(), reads, -1))
    held = [put(rows)]
    assert held[0].entry.left_out.keys() == (set() if fits else {10})
    buffers.particles.follow_steps()
    assert buffers.slots == 4
    held += [put(rows) for _ in range(3)]
    assert not any(9 in step.entry.left_out for step in held)
    assert sum(len(step.particles.buffer) for step in held) <= 6000


@pytest.mark.parametrize("where", [(), above("u", 3)])
@pytest.mark.parametrize("looks", [None, 3])
def test_put_gives_a_lower_priority_up_once_its_time_has_run_out(monkeypatch, where, looks):
    """The time runs out after so many `looks` at the clock. Before that, little of it is left."""
    clock = chain(repeat(0.17998, looks or 10**6), repeat(1.0))
    monkeypatch.setattr("tailrace.bridge.particles.limits.thread_time", clock.__next__)
    for name in "COMPARED_BYTES", "COPIED_BYTES":
        monkeypatch.setattr(f"tailrace.bridge.particles.cutting.{name}", 7000)
    limits = PutLimits(3, 0.2, None, Outbox(print), int, print, 0.0)
    step = Step(columns := table(5000), [column("kind")], [column("x", where)], limits=limits)
    assert_array_equal(step.read(0, column("kind")), columns["kind"])
    if looks:
        with pytest.raises(TooManyParticles, match="within its put_timeout"):
            step.read(1, column("x", where))
    else:
        assert_array_equal(step.read(1, column("x", where)), columns["x"][columns["u"] > 3 if where else ...])


def test_a_lower_filter_leaves_a_higher_priority_the_time_to_pass_over_its_wide_structs(monkeypatch):
    monkeypatch.setattr("tailrace.bridge.particles.limits.thread_time", itertools.count(0, 1e-5).__next__)
    for name in "COMPARED_BYTES", "COPIED_BYTES":
        monkeypatch.setattr(f"tailrace.bridge.particles.cutting.{name}", 64_000)
    columns, fast = table(20_000), above("u", 8.99)
    structs = np.rec.fromarrays(list(columns.values()), names=list(columns))
    box = above("x", 8) + above("kind", 7) + above("h", 8)
    limits = PutLimits(3, 4e-4, None, Outbox(print), int, print, 0.0)
    step = Step(structs, [column("u", fast)], [column("x", box)], limits=limits)
    assert_array_equal(step.read(0, column("u", fast)), columns["u"][columns["u"] > 8.99])


def test_a_rank_that_has_refused_a_burst_leaves_room_for_the_next_however_late_it_comes(monkeypatch):
    monkeypatch.setitem(test_rank.BLOCKS, "long", Block((2000,), (1000,), (1000,), "uint8"))
    buffers, put = driven_with_budget(
        monkeypatch, 4200, Clause(1, -1, Steps(), [Read("long", ((1000, 2000, 1),))])
    )
    assert put(200).entry.left_out
    for _ in range(100):
        buffers.particles.take(8)
        buffers.particles.follow_steps()
    assert buffers.slots == 2
