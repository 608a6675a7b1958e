"""No two copies of a random generator pass the same numbers off as noise."""

import pickle
import random

import numpy as np
import pytest

import tailrace
from tailrace.executor.runner import Runner
from tailrace.graph import compile_job
from tailrace.protocol.control.jobs import Timestamp
from tailrace.protocol.wire import tasks
from tests.unit.harness import Simulation


def two_blocks():
    return Simulation({"x": np.zeros((3, 8))}, (2,))


@pytest.mark.parametrize("make", [np.random.default_rng, np.random.RandomState, random.Random])
def test_seeded_noise_for_several_blocks_fails_with_the_way_out(make):
    sim, rng = two_blocks(), make(1)
    with pytest.raises(Exception, match="every copy would give the same numbers"):
        sim.values(sim["x"].map_blocks(lambda block: block + rng.random(), dtype=float))


def test_seeded_noise_for_two_calls_fails():
    sim, rng = two_blocks(), np.random.default_rng(1)
    one, other = (sim["x"][:, n].apply(lambda a: a + rng.random(), shape=(), dtype=float) for n in (0, 7))
    with pytest.raises(Exception, match="every copy would give the same numbers"):
        sim.values(one - other)


def test_the_only_call_that_draws_gets_pythons_numbers():
    sim, rng = two_blocks(), np.random.default_rng(1)
    held = sim["x"].map_blocks(lambda block: block * bool(rng), dtype=float)
    held = held.apply(lambda a: a.sum() * bool(rng), shape=(), dtype=float)
    noisy = held.apply(lambda a: a + rng.random(), shape=(), dtype=float)
    assert sim.values(noisy) == list(rng.random(3))


def test_a_table_that_is_drawn_once_is_the_same_for_all_blocks():
    sim, rng, memo = two_blocks(), np.random.default_rng(1), []

    def shifted(block):
        if not memo:
            memo.append(rng.random())
        return block + memo[0]

    assert (np.array(sim.values(sim["x"].map_blocks(shifted, dtype=float))) == rng.random()).all()


def each_step(x, function):
    return x.apply(function, shape=(), dtype=float)


def evaluated(**functions):
    def recipe(arrays):
        return {name: each_step(arrays["x"], function) for name, function in functions.items()}

    results = tailrace.evaluate(recipe, {"x": np.zeros(3)})
    return [[r.value if r.status == "ok" else r.reason for r in results[name]] for name in functions]


@pytest.mark.parametrize("make", [np.random.default_rng, np.random.RandomState])
def test_blocks_get_noise_of_their_own_and_one_table_if_there_is_no_seed(make):
    sim, rng, memo = two_blocks(), make(), []

    def noisy(block):
        if not memo:
            memo.append(int(1e6 * rng.random()))
        return memo[0] + rng.random(block.shape)

    values = np.array(sim.values(sim["x"].map_blocks(noisy, dtype=float)))
    assert len(np.unique(values)) == values.size
    assert (values.astype(int) == int(1e6 * rng.random())).all()


def test_two_analyses_get_different_noise():
    rng = np.random.default_rng()
    one, other = evaluated(a=lambda _: rng.random(), b=lambda _: rng.random())
    assert len(set(map(float, one + other))) == 6


def test_two_jobs_get_different_noise():
    sim, rng, values = two_blocks(), np.random.default_rng(), []
    for _ in range(2):
        noisy = each_step(sim["x"], lambda _: rng.random())
        compile_job("job", {"noisy": noisy}, None, is_dict=True)
        values += sim.values(noisy)
    assert len(set(map(float, values))) == 6


def test_only_the_first_of_two_analyses_gets_a_seeds_numbers():
    rng = np.random.default_rng(1)
    one, other = evaluated(a=lambda _: rng.random(), b=lambda _: rng.random())
    assert one == list(rng.random(3))
    assert all("every copy would give the same numbers" in str(reason) for reason in other)


def test_an_analysis_that_only_holds_the_generator_leaves_it_to_one_that_draws():
    rng = np.random.default_rng(1)
    assert evaluated(a=lambda _: float(bool(rng)), b=lambda _: rng.random()) == [[1] * 3, list(rng.random(3))]


@pytest.mark.parametrize("seed", [None, 1])
def test_one_call_gives_the_same_noise_to_two_analyses(seed):
    rng = np.random.default_rng(seed)

    def recipe(arrays):
        noisy = each_step(arrays["x"], lambda _: rng.random())
        return {"a": noisy, "b": noisy + 0}

    results = tailrace.evaluate(recipe, {"x": np.zeros(3)})
    assert [[result.value for result in results[name]] for name in "ab"] == [list(rng.random(3))] * 2


@pytest.mark.parametrize("make", [np.random.default_rng, np.random.SeedSequence])
def test_blocks_cannot_spawn_the_same_generators(make):
    sim, parent = two_blocks(), make()

    def noisy(block):
        return np.random.default_rng(parent.spawn(1)[0]).random(block.shape)

    with pytest.raises(Exception, match="every copy would give the same numbers"):
        sim.values(sim["x"].map_blocks(noisy, dtype=float))


@pytest.mark.parametrize("make", [np.random.default_rng, np.random.RandomState, random.Random])
@pytest.mark.parametrize("between", ["nothing", "a missed epoch", "another coordinator"])
def test_a_seeds_numbers_go_on_in_a_new_epoch_or_else_a_new_stream_does(make, between):
    rng, runner = make(1), Runner()
    noisy = each_step(two_blocks()["x"].time, lambda _: rng.random())
    packed = compile_job("job", {"noisy": noisy}, None).analyses[0].program.pack()

    def in_epoch(epoch, steps, coordinator=0, **past):
        runner.receive(tasks.Load(epoch, 0, [0, coordinator], -1, **past), packed)
        runner.receive(tasks.Retain(steps.start, []))
        emitted = []
        for step in steps:
            runner.receive(Timestamp(step, step))
            runner.receive(tasks.Begin(step, []))
            while runner.next_step() is not None:
                emitted += runner.work()
        return [
            said.reason or pickle.loads(value) for said, value in emitted if isinstance(said, tasks.Outcome)
        ]

    expected = [rng.random() for _ in range(6)]
    assert in_epoch(1, range(4)) == expected[:4]
    if between == "another coordinator":
        in_epoch(2, range(0), coordinator=1, has_earlier_steps=True)
    later = in_epoch(3, range(2, 6), has_earlier_steps=True, has_missed_epoch=between == "a missed epoch")
    if between == "nothing":
        assert later == expected[2:]
    else:
        assert len({*map(float, later), *expected}) == 10
        assert later == in_epoch(4, range(2, 6), has_earlier_steps=True)


def test_a_function_that_adds_noise_in_place_is_applied_once():
    sim, rng = two_blocks(), np.random.default_rng()

    def detector(signal):
        signal *= 10
        signal += rng.normal(0, 1e-6, signal.shape)
        return signal

    one, other = ((sim["x"] + n).apply(detector, shape=(8,), dtype=float) for n in (1, 2))
    np.testing.assert_allclose(sim.values(one + other), 30, rtol=1e-4)
