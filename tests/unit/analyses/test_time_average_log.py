"""A large time average saves its mean every few steps, and keeps a log of the steps in between."""

import pickle
from functools import partial

import numpy as np
import pytest

from tailrace import offline, time_average
from tailrace.campaign import stored_values
from tailrace.executor import packing
from tailrace.executor.engine import scan
from tailrace.executor.kernels import logs
from tailrace.executor.runner import Runner
from tailrace.protocol.control.jobs import Timestamp
from tailrace.protocol.wire import states as wire_states
from tailrace.protocol.wire import tasks
from tests.unit.harness import STATIC_STEP, Simulation

RANKS, STEPS = 8, 11
TIMES = np.array([0, 0, 1, 1.5, 1.5, 4, 3, 5, 7.25, 8, 11])
"""Time stands still twice, and goes back once."""


def simulation(dtype="f4", steps=STEPS):
    field = np.random.default_rng(0).standard_normal((STEPS, RANKS, 140_000)).astype(dtype)
    return Simulation({"x": field[:steps]}, (RANKS,), times=TIMES[:steps])


@pytest.mark.parametrize("dtype", ["f4", "f8"])
@pytest.mark.parametrize("before", [lambda x: x, lambda x: x * x - x.lag(1)], ids=["piece", "computed"])
def test_the_log_changes_no_bit(dtype, before, monkeypatch):
    def results():
        sim = simulation(dtype)
        return sim.run(time_average(before(sim["x"])))

    logged = results()
    monkeypatch.setattr(logs, "SMALL_BYTES", np.inf)
    np.testing.assert_equal(logged, results())


@pytest.mark.parametrize("steps", [8, 9, 10, 11])
def test_each_step_sends_and_holds_what_the_plan_says_on_a_worker_with_every_second_rank(steps):
    sim = simulation(steps=steps)
    mean, ranks = time_average(sim["x"]), range(0, RANKS, 2)
    spec = sim.compile(mean)
    sim.run(mean)
    sizes = [
        (step, len(blob)) for rank in ranks for (step, _), blob in sim.last_run.state[rank].blobs.items()
    ]
    sent_bytes = sum(size_bytes for step, size_bytes in sizes if step == steps - 1)
    assert sent_bytes == sum(spec.renewed_bytes[rank] for rank in ranks) == 1.5 * len(ranks) * 4 * 140_000
    assert sum(size_bytes for _, size_bytes in sizes) == sum(spec.state_bytes[rank] for rank in ranks)


@pytest.mark.parametrize(
    ("dtype", "order"), [("f4", "C"), ("f4", "F"), ("f8", "C"), ("c8", "F"), ("i2", "C")]
)
def test_each_saved_mean_has_a_recipe_that_gives_its_bytes_from_blobs_that_the_standby_has(
    dtype, order, monkeypatch
):
    real, imaginary = 100 * np.random.default_rng(0).standard_normal((2, STEPS, 4, 70_000))
    field = (real + 1j * imaginary if dtype == "c8" else real).astype(dtype)
    sim, rebuilt = Simulation({"x": field}, (2,), times=np.arange(STEPS) ** 1.5, order=order), []

    def check(values, old, new, step, usual=packing.recipes_for):
        recipes = usual(values, old, new, step)
        sent = {name: blob for name, blob in new.items() if name[0] == step and name not in recipes}
        assert sum(map(len, sent.values())) in (0, field[0].nbytes // 2)
        for name, recipe in recipes.items():
            memory = memoryview(bytearray(recipe.size_bytes))
            packing.rebuild(recipe, map((old | sent).__getitem__, recipe.blobs), memory)
            rebuilt.append(bytes(memory) == bytes(new[name]))
        return recipes

    monkeypatch.setattr(packing, "recipes_for", check)
    exact = np.trapezoid(field + np.float64(0), sim.times, axis=0) / sim.times[-1]
    np.testing.assert_allclose(sim.values(time_average(sim["x"]))[-1], exact, atol=1e-10)
    assert len(rebuilt) >= 5 and all(rebuilt)


@pytest.mark.parametrize("order", ["C", "F"])
@pytest.mark.parametrize(
    ("reader", "follows"),
    [
        (lambda mean, x: mean.sum((1, 2)), True),
        (lambda mean, x: (x - mean).var(1).max(1), True),
        (lambda mean, x: (mean[:, :, ::-1] * x).sum((1, 2)), False),
        (lambda mean, x: (mean * mean[:, :, ::-1]).sum((1, 2)), False),
    ],
)
def test_a_kernel_reads_the_mean_in_the_same_scan_only_if_it_goes_the_same_way(
    reader, follows, order, monkeypatch
):
    field = np.random.default_rng(0).standard_normal((6, 400, 400), np.float32)
    sim, taken = Simulation({"x": field}, (1,), order=order), []

    def add_behind(*arguments, usual=scan.Passes.add_behind):
        taken.append(usual(*arguments))
        return taken[-1]

    monkeypatch.setattr(scan.Passes, "add_behind", add_behind)
    together = sim.values(reader(time_average(sim["x"]), sim["x"]))
    assert any(taken) == follows
    monkeypatch.setattr(scan.Passes, "add_behind", lambda *arguments: False)
    assert together == sim.values(reader(time_average(sim["x"]), sim["x"]))
    mean = np.trapezoid(field.astype(float), axis=0)[None] / 5
    np.testing.assert_allclose(together[-1], reader(mean, field[-1:])[0])


def test_a_state_that_outlives_its_run_has_the_plain_mean():
    sim = simulation()
    mean = time_average(sim["x"])
    states, last = sim.compile(mean).states, sim.run(mean)[STEPS - 1].value
    for rank in range(RANKS):
        carried = packing.unpack(sim.last_run.state[rank].packed, sim.last_run.state[rank].blobs.values())
        (stored,) = (
            array for array in stored_values.from_carried(carried, states).values() if array.dtype == float
        )
        np.testing.assert_array_equal(stored, last[rank : rank + 1])


def test_an_executor_that_keeps_its_state_updates_the_mean_in_place_with_the_same_bits(monkeypatch):
    """A lag holds on to earlier means, and a function overwrites its argument. Step 6 lacks the cache."""

    def doubled(block):
        block *= 2
        return block

    sim = Simulation({"x": np.random.default_rng(0).standard_normal((9, 140_000), np.float32)}, (1,))
    mean = time_average(sim["x"])
    analysis = mean.map(lambda step: step.map_blocks(doubled, dtype=float)) - mean.lag(2)
    replayed, spec, runner = sim.values(analysis), sim.compile(analysis), Runner()
    empty, made, found = logs._empty, [], []
    monkeypatch.setattr(logs, "_empty", lambda *arguments: made.append(step) or empty(*arguments))
    states = dict.fromkeys(spec.state_bytes, packing.PackedState(b"", {}))
    runner.receive(tasks.Load(0, 0, [0, 0], STATIC_STEP, spec.result_bytes), spec.program.pack())
    for step in range(9):
        parts, piece = sim.piece(spec.reads[0], step)
        runner.receive(tasks.Arrived(step, 0, parts), piece)
        runner.receive(Timestamp(step, float(step)))
        runner.receive(tasks.Begin(step, [*range(step)][::-1][: spec.depth]))
        again = step not in (0, 6)
        listing = partial(tasks.Carry, step, again=again)
        for message, payload in wire_states.messages(listing, states, step - 1 if again else None):
            runner.receive(message, payload)
        while runner.next_step() is not None:
            states |= offline.saved_states(emitted := runner.work(), states)
            found += [pickle.loads(value) for said, value in emitted if type(said) is tasks.Outcome and value]
    np.testing.assert_array_equal(found, replayed)
    assert made == [0, 4, 6, 8]
