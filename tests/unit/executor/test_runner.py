"""One runner, fed by hand."""

import pickle
import re
import sys
import threading
import weakref
from types import ModuleType
from unittest.mock import ANY

import dask
import dask.array as da
import numpy as np
import pytest

from tailrace import map_chunks, scan, time_average, without_copies
from tailrace.executor import outcomes, packing, pieces
from tailrace.executor.runner import Runner
from tailrace.protocol.control.jobs import COORDINATOR, Read, Timestamp
from tailrace.protocol.state.fresh_copies import Copies
from tailrace.protocol.wire.states import Listed
from tailrace.protocol.wire.tasks import (
    Arrived,
    Begin,
    Carried,
    Carry,
    Finished,
    Load,
    Loaded,
    Outcome,
    Retain,
    Value,
)
from tests.unit.harness import STATIC_STEP, Simulation

DATA = np.arange(4 * 6.0).reshape(4, 6)
SIM = Simulation({"x": DATA}, (2,))
X = SIM["x"]
UNCHANGED = Copies(0, have_changed=False)


class Driver:
    def __init__(self, analysis, worker=0, primaries=(0, 0, 0), **room):
        self.spec, self.runner = SIM.compile(analysis), Runner()
        self.runner.receive(Load(7, worker, list(primaries), STATIC_STEP, **room), self.spec.program.pack())
        assert self.runner.take() == [(Loaded(7), b"")]

    def pieces(self, step, ranks=(0, 1)):
        for rank in ranks:
            parts, payload = SIM.piece(self.spec.reads[rank], step)
            self.runner.receive(Arrived(step, rank, parts), memoryview(payload))

    def tell(self, *messages):
        """Then runs all that can run. Returns the outputs, and keeps their payloads."""
        for message in messages:
            self.runner.receive(message, b"")
        emitted = []
        while self.runner.next_step() is not None:
            emitted += self.runner.work()
        self.payloads = [payload for _, payload in emitted]
        return [message for message, _ in emitted]

    def load(self, epoch, worker, primaries):
        self.runner.receive(Load(epoch, worker, list(primaries), STATIC_STEP), self.spec.program.pack())
        assert self.runner.take() == [(Loaded(epoch), b"")]

    def destinations(self, step, ranks):
        """The workers to which this step's values go."""
        self.pieces(step, ranks)
        outputs = self.tell(Timestamp(step, step), Begin(step, []))
        return [output.worker for output in outputs if isinstance(output, Value)]


def done(step, status="ok", copies=None):
    return [Outcome(7, step, status, copies=copies), Finished(7, step)]


def test_tasks_that_stay_in_a_new_epoch_are_kept_and_send_to_the_new_workers():
    driver = Driver(X.sum(axis=1), primaries=(0, 1, 1))
    wiring = driver.runner._wiring
    assert driver.destinations(0, [0]) == [1]
    driver.load(8, 3, (3, 2, 2))
    assert driver.runner._wiring is wiring
    assert driver.destinations(0, [0]) == [2]


def test_a_rank_that_comes_in_a_new_epoch_gets_its_tasks():
    driver = Driver(X.sum(axis=1), primaries=(0, 1, 0))
    assert driver.destinations(0, [0]) == []
    driver.load(8, 0, (0, 0, 0))
    driver.pieces(0)
    assert driver.tell(Timestamp(0, 0), Begin(0, [])) == [Outcome(8, 0, "ok"), Finished(8, 0)]


def test_kept_tasks_do_not_read_a_static_piece_where_it_lay_in_the_last_epoch():
    sim, runner = Simulation({"x": DATA, "g": np.arange(6.0)}, (1,), static=["g"]), Runner()
    spec = sim.compile((sim["x"] * sim["g"]).sum(axis=1))
    for epoch in (1, 2):
        runner.receive(Load(epoch, 0, [0, 0], STATIC_STEP), spec.program.pack())
        parts, piece = sim.piece(spec.reads[0], STATIC_STEP)
        runner.receive(Arrived(STATIC_STEP, 0, parts), static := bytearray(piece))
        runner.receive(Begin(0, []))
        runner.receive(Arrived(0, 0, (sent := sim.piece(spec.reads[0], 0))[0]), sent[1])
        runner.receive(Timestamp(0, 0))
        emitted = []
        while runner.next_step() is not None:
            emitted += runner.work()
        (value,) = (payload for message, payload in emitted if isinstance(message, Outcome))
        assert pickle.loads(value) == DATA[0] @ np.arange(6.0)
        static[:] = bytes(len(static))


@pytest.mark.parametrize("first", ["comes late", "is given up", "fails before the call"])
def test_the_function_of_apply_gets_the_steps_in_their_order(first):
    def check(block):
        if first == "fails before the call" and block.size and block.max() == DATA[0].max():
            raise ValueError
        return block

    seen = []
    tally = X.map_blocks(check).apply(lambda step: seen.append(0) or len(seen), shape=(), dtype=int)
    driver = Driver(tally)
    driver.pieces(2)
    driver.pieces(1)
    assert driver.tell(Begin(0, []), Begin(1, []), Begin(2, [])) == []
    if first != "is given up":
        driver.pieces(0)
    outputs = zip(driver.tell(Retain(first == "is given up", [])), driver.payloads, strict=True)
    values = {output.step: pickle.loads(payload) for output, payload in outputs if payload}
    assert values == ({0: 1, 1: 2, 2: 3} if first == "comes late" else {1: 1, 2: 2})


def test_a_later_step_does_not_wait_for_an_earlier_one_and_the_earliest_runs_first():
    driver = Driver(X.sum(1))
    driver.pieces(2)
    driver.pieces(1)
    assert driver.tell(Begin(2, []), Begin(1, []), Begin(0, [])) == done(1) + done(2)
    driver.pieces(0)
    assert driver.tell() == done(0)
    assert pickle.loads(driver.payloads[0]) == DATA[0].sum()


def test_later_steps_wait_for_the_commit_of_a_large_result_but_earlier_ones_do_not():
    driver = Driver(X.map(dask.delayed(lambda x: np.zeros(1 << 20))))
    for step in (1, 2, 3):
        driver.pieces(step)
    assert driver.tell(*(Begin(step, []) for step in range(4))) == done(1, copies=UNCHANGED)
    driver.pieces(0)
    assert driver.tell() == done(0, copies=UNCHANGED)
    assert driver.tell(Retain(1, [])) == []
    assert driver.tell(Retain(2, [])) == done(2, copies=UNCHANGED)


@pytest.mark.parametrize(("room", "steps"), [({"result_bytes": 8 << 20}, 4), ({"spare_bytes": 20 << 20}, 3)])
def test_large_results_hold_no_step_back_while_there_is_room_for_them(room, steps):
    driver = Driver(X.map(dask.delayed(lambda x: np.zeros(1 << 20))), **room)
    for step in range(4):
        driver.pieces(step)
    emitted = driver.tell(*(Begin(step, []) for step in range(4)))
    assert emitted == [message for step in range(steps) for message in done(step, copies=UNCHANGED)]


def test_later_steps_wait_too_after_a_value_for_another_worker_that_is_far_above_its_estimate():
    large = (
        X[:, :1].apply(lambda x: x, shape=(1,), dtype=float).map(dask.delayed(lambda x: np.zeros(1 << 20)))
    )
    driver = Driver(large, primaries=(0, 0, 1))
    for step in (0, 1):
        driver.pieces(step, ranks=[0])
    assert driver.tell(Begin(0, []), Begin(1, [])) == [Value(7, 0, 1), Finished(7, 0)]
    assert driver.tell(Retain(1, [])) == [Value(7, 1, 1), Finished(7, 1)]


def test_a_finished_or_settled_step_does_not_run_again():
    driver = Driver(X.sum(1))
    driver.pieces(0)
    assert driver.tell(Begin(0, [])) == done(0)
    assert driver.tell(Begin(0, []), Begin(1, []), Retain(2, [])) == []
    driver.pieces(1)
    assert driver.tell(Begin(1, [])) == []


def test_only_tasks_that_use_the_time_wait_for_it():
    driver = Driver(X.sum(1) * X.time, worker=1, primaries=(0, 1, 0))
    driver.pieces(0, [1])
    assert driver.tell(Begin(0, [])) == [Value(7, 0, 0), Finished(7, 0)]
    driver = Driver((X * X.time).sum(1), worker=1, primaries=(0, 1, 0))
    driver.pieces(0, [1])
    assert driver.tell(Begin(0, [])) == []
    assert driver.tell(Timestamp(0, 2.0)) == [Value(7, 0, 0), Finished(7, 0)]


def test_values_are_batched_and_may_precede_their_step_come_twice_or_be_stale():
    sender, coordinator = (Driver(X.sum(1), worker, primaries=(1, 1, 0)) for worker in (1, 0))
    sender.pieces(0)
    assert sender.tell(Begin(0, [])) == [Value(7, 0, 0), Finished(7, 0)]
    for message in (Value(6, 1, 0), Value(7, 0, 0), Value(7, 0, 0)):
        coordinator.runner.receive(message, sender.payloads[0])
    assert coordinator.tell(Begin(0, []), Begin(1, [])) == done(0)


def test_the_coordinator_hands_a_value_out_before_it_works_on_its_own_ranks():
    large = Simulation({"x": np.ones((1, 1 << 19))}, (2,))
    spec, runner = large.compile(time_average(large["x"]).sum(1)), Runner()
    runner.receive(Load(7, 0, [0, 1, 0], STATIC_STEP), spec.program.pack())
    parts, payload = large.piece(spec.reads[0], 0)
    runner.receive(Arrived(0, 0, parts), memoryview(payload))
    for message in (Begin(0, []), Timestamp(0, 0.0), Carry(0, [Listed(0), Listed(COORDINATOR)])):
        runner.receive(message)
    emitted = []
    while runner.next_step() is not None:
        emitted += [message for message, _ in runner.work()]
    (own_state,) = (
        message for message in emitted if type(message) is Carried and message.states[0].partition == 0
    )
    assert emitted.index(Value(7, 0, 1)) < emitted.index(own_state)


def test_a_worker_with_no_tasks_finishes_each_step():
    assert Driver(X.sum(1), worker=3).tell(Begin(0, [])) == [Finished(7, 0)]


def test_only_tasks_that_read_state_wait_for_it_and_the_outcome_follows_the_state():
    total = scan(lambda state, step: (state + step, state), 0.0, X.sum(1))
    driver = Driver(total, worker=1, primaries=(1, 1, 0))
    driver.pieces(0)
    assert driver.tell(Begin(0, [])) == [Value(7, 0, 0), Finished(7, 0)]

    driver = Driver(total)
    driver.pieces(0)
    driver.pieces(1)
    assert driver.tell(Begin(0, []), Begin(1, [])) == []
    assert driver.tell(Carry(0, [Listed(COORDINATOR)])) == [
        Carried(7, 0, [Listed(COORDINATOR, ANY)]),
        *done(0),
    ]
    driver.runner.receive(Carry(1, [Listed(COORDINATOR)]), driver.payloads[0])
    assert driver.tell() == [Carried(7, 1, [Listed(COORDINATOR, ANY)]), *done(1)]
    assert pickle.loads(driver.payloads[1]) == DATA[0].sum()


def test_state_is_carried_through_a_warm_up():
    driver = Driver(scan(lambda state, step: (state + step,) * 2, 0.0, X.lag(1).sum(1)))
    assert driver.tell(Begin(0, []), Carry(0, [Listed(COORDINATOR)])) == [
        Carried(7, 0, [Listed(COORDINATOR, ANY)]),
        *done(0, "warmup"),
    ]


def test_retain_lets_go_of_all_but_the_lagged_pieces():
    driver = Driver(X - X.lag(1))
    held = []
    for step in range(3):
        parts, payload = SIM.piece(driver.spec.reads[0], step)
        memory = np.frombuffer(payload, "uint8")
        driver.runner.receive(Arrived(step, 0, parts), memory.data)
        driver.tell(Begin(step, [step - 1][:step]))
        held.append(weakref.ref(memory))
    del memory
    driver.tell(Retain(3, [2]))
    assert [reference() is not None for reference in held] == [False, False, True]


def test_a_piece_is_read_in_place_unless_it_is_in_several_parts():
    (read,) = SIM.compile(X).reads[1]
    for fragment in (False, True):
        parts, payload = SIM.piece([read], 1, fragment)
        memory = bytearray(payload)
        leaf = pieces.BoxReader("x", "float64", ((4, 6, 1),)).read(
            pieces.PartIndex([parts]), [memoryview(memory)]
        )
        assert leaf.tolist() == DATA[1, 4:].tolist()
        assert not leaf.flags.writeable
        assert np.shares_memory(leaf, np.frombuffer(memory, "uint8")) != fragment


def test_a_reader_follows_a_change_of_the_contract():
    reader = pieces.BoxReader("x", "float64", ((4, 6, 1),))
    narrow, wide, apart = ([Read("x", (span,))] for span in ((4, 6, 1), (0, 6, 1), (0, 5, 1)))
    for reads, fragment in ((narrow, False), (wide, False), (wide, True), (narrow, False)):
        parts, payload = SIM.piece(reads, 1, fragment)
        assert reader.read(pieces.PartIndex([parts]), [payload]).tolist() == DATA[1, 4:].tolist()
    parts, payload = SIM.piece(apart, 1)
    with pytest.raises(LookupError, match="lacks elements"):
        reader.read(pieces.PartIndex([parts]), [payload])


def test_one_pieces_intermediates_are_gone_before_the_next_is_begun():
    sim = Simulation({"x": np.ones((1, 8))}, (8,))
    make = without_copies(Tracked.make)  # Otherwise a copy would live on in the place of the tracked array.
    chain = sim["x"].map(lambda a: a.map_blocks(make, dtype=float).map_blocks(Tracked.alive, dtype=float))
    assert sim.values(chain, workers=1)[0].tolist() == [1] * 8


class Tracked:
    made = weakref.WeakValueDictionary()

    @staticmethod
    def make(block):
        Tracked.made[object()] = copy = block.copy()
        return copy

    @staticmethod
    def alive(block):
        return np.full(block.shape, float(sum(made.size for made in Tracked.made.values())))


def divide(values):
    return 1 // int(values[0] - 6)


def overwrite(block):
    block[0] = 0
    return block


@pytest.mark.parametrize(
    ("f", "reason"),
    [
        (divide, r"ZeroDivisionError: .*test_runner\.py, line \d+, in divide: return 1 // int"),
        (lambda values: np.ones(1 << 58), r"MemoryError: .*test_runner\.py"),
        (lambda values: sys.exit(3), "SystemExit: 3"),
        (lambda values: threading.Lock(), "the result cannot be pickled.*lock"),
        (lambda values: np.ones(1000), "at most 64 MiB"),
        (lambda values: __import__("no_such_module"), "module 'no_such_module' is missing on the workers"),
    ],
)
def test_a_step_that_fails_says_why(f, reason, monkeypatch):
    monkeypatch.setattr(outcomes, "MAX_RESULT_BYTES", 4000)
    result = SIM.run(X.map(dask.delayed(f)))[1]
    assert result.status == "failed"
    assert re.search(reason, result.reason)


def test_a_failure_ends_its_step_alone():
    driver = Driver(X.map(dask.delayed(divide)))
    driver.pieces(1)
    driver.pieces(2)
    outcome, *rest = driver.tell(Begin(1, []), Begin(2, []))
    assert (outcome.step, outcome.status, rest) == (
        1,
        "failed",
        [Finished(7, 1), *done(2, copies=Copies(1, False))],
    )


def test_a_value_that_cannot_travel_fails_its_step():
    locks = X.map_blocks(lambda block: np.array([threading.Lock()] * len(block)), dtype=object)
    assert "goes to another worker cannot be pickled" in SIM.run(locks.map(dask.delayed(len)))[0].reason


def test_a_function_cannot_write_to_a_piece():
    assert "read-only" in SIM.run(X.map_blocks(overwrite, dtype=float))[0].reason


def test_a_missing_module_is_reported_by_the_workers_that_need_it(monkeypatch):
    module = ModuleType("my_tools")
    exec("def double(x): return 2 * x", vars(module))
    with monkeypatch.context() as patch:
        patch.setitem(sys.modules, "my_tools", module)
        spec = SIM.compile(X.map_blocks(module.double)[:, :2])
    errors = []
    for worker in (0, 1):
        loading = Runner()
        loading.receive(Load(0, worker, [0, 1, 1], STATIC_STEP), spec.program.pack())
        errors += [message.error for message, _ in loading.take()]
    assert errors[0].startswith("module 'my_tools' is missing on the workers")
    assert errors[1] == ""


@pytest.mark.parametrize("received", [bytes, bytearray])
def test_a_packed_value_gives_back_writable_arrays_and_copies_only_a_read_only_payload(received):
    large = np.random.default_rng(0).random((301, 203))
    value = {"c": large, "f": large.astype("f4", "F"), "strided": large[::2], "small": DATA, "text": "é"}
    payload = received(packing.pack(value, "it"))
    opened = packing.unpack(payload)
    np.testing.assert_equal(opened, value)
    assert opened["f"].flags.f_contiguous and opened["f"].flags.aligned and opened["c"].flags.writeable
    assert np.shares_memory(opened["c"], np.frombuffer(payload, "u1")) == (received is bytearray)


@pytest.mark.parametrize(
    ("update", "is_reused"),
    [
        (lambda a, b: [np.add(a, 1, out=a), b, 2], True),
        (lambda a, b: [a + 1, b, 2], False),
        (lambda a, b: [b, a, 2], False),
        (lambda a, b: [a[8:], b, 2], False),
        (lambda a, b: [a, b, "a longer pickle"], False),
    ],
    ids=["in place", "a new array", "swapped", "a view", "another layout"],
)
def test_a_packed_value_is_used_again_only_if_its_arrays_are_still_in_their_places(update, is_reused):
    first, second = np.random.default_rng(0).random((2, 10_000))
    old = packing.pack([first, second, 1], "it")
    new = packing.pack(update(*packing.unpack(old)[:2]), "it", old)
    assert (new is old) == is_reused
    np.testing.assert_equal(packing.unpack(bytes(new)), update(first, second))


def test_a_large_state_that_stays_with_its_executor_is_updated_in_its_buffer():
    @without_copies
    def add(total, step):
        return np.add(total, step, out=total)

    def update(total, step):
        total = map_chunks(add, total, step, chunks=step.chunks, dtype=step.dtype)
        return total, total.sum()

    data = np.random.default_rng(0).random((4, 20_000))
    sim, kept, saved, answers = Simulation({"x": data}, (1,)), Runner(), [], []
    spec = sim.compile(scan(update, da.zeros_like, sim["x"]))
    kept.receive(Load(0, 0, [0, 0], STATIC_STEP), spec.program.pack())
    for step in range(4):
        parts, payload = sim.piece(spec.reads[0], step)
        kept.receive(Arrived(step, 0, parts), payload)
        for message in (
            Begin(step, []),
            *(Carry(step, [Listed(partition)], step > 0) for partition in spec.state_bytes),
        ):
            kept.receive(message)
        while kept.next_step() is not None:
            for message, payload in kept.work():
                if isinstance(message, Carried):
                    saved.append(payload)
                elif isinstance(message, Outcome) and message.status == "ok":
                    answers.append(pickle.loads(payload))
    assert saved[-1] is saved[-2]
    np.testing.assert_allclose(answers, data.sum(axis=1).cumsum())


def test_a_read_only_array_keeps_its_blob_wherever_it_moves_in_the_state():
    first, second, changing = np.random.default_rng(0).random((3, 10_000))
    first.flags.writeable = second.flags.writeable = False
    packed = packing.pack_state([first, changing, first[:]], packing.PackedState(b"", {}), step=3)
    assert list(packed.blobs) == [(3, 0)] and len(packed.packed) < 1.1 * changing.nbytes
    stored = packing.PackedState(
        bytes(packed.packed), {name: bytes(blob) for name, blob in packed.blobs.items()}
    )
    kept, own, _ = packing.unpack(stored.packed, stored.blobs.values())
    assert own.flags.writeable and not kept.flags.writeable

    repacked, blobs = packing.pack_state([second, kept, kept[1:]], stored, step=4)
    assert list(blobs) == [(4, 0), (3, 0), (4, 2)] and packing.count_blobs(repacked) == 3
    np.testing.assert_equal(packing.unpack(repacked, blobs.values()), [second, first, first[1:]])


@pytest.mark.parametrize("kind", ["window", "lag"])
def test_a_carried_history_saves_each_large_value_once(kind):
    data = np.random.default_rng(0).random((7, 16, 9000))
    sim, means = Simulation({"x": data}, (1,)), data.mean(axis=1)
    mean = sim["x"].mean(axis=1)
    if kind == "window":
        np.testing.assert_allclose(sim.values(mean.window(4))[-1], means[-4:])
    else:
        np.testing.assert_allclose(sim.values(mean.lag(4)), means[:-4])
    assert sorted(step for state in sim.last_run.state.values() for step, _ in state.blobs) == [3, 4, 5, 6]


class UnspeakableError(Exception):
    def __str__(self):
        raise RuntimeError


@pytest.mark.parametrize(
    ("error", "words"),
    [(OSError("no file caf\udce9"), "no file caf\\udce9"), (UnspeakableError(), "UnspeakableError")],
)
def test_the_reason_of_a_failure_can_always_be_sent(error, words):
    def fail(block):
        raise error

    reason = SIM.run(X.map_blocks(fail, meta=np.empty((0, 0))))[0].reason
    assert words in reason.encode().decode()


def test_a_batch_ends_when_its_caller_runs_out_of_time():
    spec, runner = SIM.compile(X.time + X.time**2), Runner()
    runner.receive(Load(0, 0, [0, 0, 0], STATIC_STEP), spec.program.pack())
    runner.receive(Begin(0, []))
    runner.receive(Timestamp(0, 1.0))
    runner.take()
    assert runner.work(out_of_time=lambda: True) == []
    assert runner.work()[-1][0] == Finished(0, 0)
