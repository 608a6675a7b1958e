"""A function of `map` is called once, so a draw from a global generator would be the same on every step."""

import random
from functools import partial

import dask.array as da
import numpy as np
import pytest
import scipy.stats
from numpy.random import normal

from tests.unit.harness import Simulation

SIM = Simulation({"x": np.zeros((2, 4))}, (2,))


def kick(size):
    return np.random.normal(size=size)


def noisy(block):
    return block + kick(block.shape) + random.gauss()


def by_a_local_function(a):
    def draw():
        return normal(size=4)

    return a + draw()


def over_several_lines(a):
    return (
        np.random
        .normal(size=4)
    ) + a  # fmt: skip


def by_another_name(a):
    generator = np.random
    return a + generator.normal(size=4)


def fresh(a):
    return a.map_blocks(noisy)


class Kicker:
    def draw(self):
        return kick(4)

    def __call__(self, a):
        return a + self.draw()


@pytest.mark.parametrize(
    "f",
    [
        lambda a: a + normal(size=4),
        lambda a: a + kick(4),
        lambda a: a + scipy.stats.norm.rvs(size=4),
        lambda a: a + scipy.stats.norm(0, 2).rvs(size=4),
        lambda a: a + random.gauss(),
        lambda a: a + da.random.normal(size=4),
        lambda a: a + np.array([normal() for _ in range(4)]),
        partial(lambda size, a: a + kick(size), 4),
        by_a_local_function,
        by_another_name,
        over_several_lines,
        Kicker(),
    ],
)
def test_a_draw_is_refused_however_it_is_spelt(f):
    with pytest.raises(ValueError, match="same on every step"):
        SIM["x"].map(f)


@pytest.mark.parametrize(
    "f",
    [
        lambda a: a.map_blocks(noisy),
        lambda a: a.map_blocks(lambda block: block + normal()),
        lambda a: fresh(a) + np.random.default_rng(0).normal(size=4),
        lambda a: fresh(a) + scipy.stats.norm.mean(),
    ],
)
def test_noise_that_is_drawn_for_each_block_is_fresh(f):
    first, second = SIM.values(SIM["x"].map(f))
    assert not np.array_equal(first, second)
