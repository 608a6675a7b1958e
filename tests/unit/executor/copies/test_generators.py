"""No two copies of an ordinary random generator pass the same numbers off as noise."""

import random

import dask
import dask.array as da
import numpy as np
import pytest

import tailrace
from tests.unit.harness import Simulation

SIM = Simulation({"x": np.zeros((3, 8))}, (2,))
CALLS = {
    "apply": lambda x, f: x.apply(f, shape=8, dtype=float),
    "apply with a state": lambda x, f: x.apply(lambda _, a: (0, f(a)), shape=8, dtype=float, state=0),
    "map_blocks": lambda x, f: x.map_blocks(f, dtype=float),
    "elementwise": lambda x, f: x.map(f, elementwise=True),
}


def assert_every_step_fails_with_the_way_out(analysis):
    results = SIM.run(analysis)
    assert [result.status for result in results] == ["failed"] * 3
    assert all("rng = tailrace.noise(seed)" in result.reason for result in results)


@pytest.mark.parametrize("make", [np.random.default_rng, np.random.RandomState, random.Random])
@pytest.mark.parametrize("seed", [None, 1])
@pytest.mark.parametrize("call", CALLS)
def test_a_draw_fails_the_step(call, seed, make):
    rng = make(seed)
    assert_every_step_fails_with_the_way_out(CALLS[call](SIM["x"], lambda a: a + rng.random()))


def test_numbers_that_were_drawn_on_an_earlier_step_serve_no_later_one():
    rng, batch = np.random.default_rng(1), []

    def noisy(step):
        batch.extend([] if batch else rng.random(4))
        return step + batch.pop()

    assert_every_step_fails_with_the_way_out(CALLS["apply"](SIM["x"], noisy))


@pytest.mark.parametrize("make", [np.random.default_rng, np.random.SeedSequence])
def test_blocks_cannot_spawn_the_same_generators(make):
    parent = make()

    def noisy(block):
        return np.random.default_rng(parent.spawn(1)[0]).random(block.shape)

    assert_every_step_fails_with_the_way_out(CALLS["map_blocks"](SIM["x"], noisy))


@pytest.mark.parametrize("call", CALLS)
def test_a_generator_that_is_only_held_or_is_made_inside_does_no_harm(call):
    rng = np.random.default_rng(1)
    table = rng.random()
    x = CALLS[call](SIM["x"], lambda a: a + table * bool(rng) + np.random.default_rng(2).random())
    np.testing.assert_array_equal(SIM.values(x), table + np.random.default_rng(2).random())


def test_a_generator_in_a_state_gives_every_analysis_the_seeds_own_numbers():
    rng = np.random.default_rng(1)

    def step(state, _):
        state, output = dask.delayed(lambda rng: (rng, rng.random()), nout=2)(state)
        return state, da.from_delayed(output, (), float)

    def recipe(arrays):
        scanned = tailrace.scan(step, rng, arrays["x"])
        return {"a": scanned, "b": scanned + 0}

    results = tailrace.evaluate(recipe, {"x": np.zeros(4)})
    assert [[result.value for result in results[name]] for name in "ab"] == [list(rng.random(4))] * 2
