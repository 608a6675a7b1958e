"""No two copies of a random generator pass the same numbers off as noise."""

import random

import numpy as np
import pytest

import tailrace
from tests.unit.harness import Simulation


def two_blocks():
    return Simulation({"x": np.zeros((3, 8))}, (2,))


@pytest.mark.parametrize("make", [np.random.default_rng, np.random.RandomState, random.Random])
def test_noise_for_several_blocks_fails_with_the_way_out(make):
    sim, rng = two_blocks(), make()
    with pytest.raises(Exception, match="every copy would give the same numbers"):
        sim.values(sim["x"].map_blocks(lambda block: block + rng.random(), dtype=float))


def test_noise_for_two_calls_fails():
    sim, rng = two_blocks(), np.random.default_rng()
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 4614")
def test_two_analyses_get_different_noise():
    rng = np.random.default_rng()

    def recipe(arrays):
        return {name: arrays["x"].apply(lambda a: a + rng.random(), shape=(), dtype=float) for name in "ab"}

    (one,), (other,) = tailrace.evaluate(recipe, {"x": [0.0]}).values()
    assert "failed" in (one.status, other.status) or one.value != other.value
