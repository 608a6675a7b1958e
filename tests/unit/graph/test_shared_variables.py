"""Functions that share a variable of an enclosing function still share it on the workers."""

import numpy as np

from tests.unit.harness import Simulation


def weighted_by_the_peak():
    peak = 0.0

    def measure(a):
        nonlocal peak
        peak = a.max()

    def weighted(a):
        measure(a)
        return a.sum() * peak

    return weighted


def test_a_function_sees_what_its_helper_has_set_by_nonlocal():
    sim = Simulation({"x": np.full((1, 4), 2.0)})
    assert sim.values(sim["x"].apply(weighted_by_the_peak(), shape=(), dtype=float)) == [16]


def test_it_does_so_though_it_uses_a_name_that_is_defined_later():
    def measure(a):
        nonlocal peak
        peak = a.max()

    peak, sim = 0.0, Simulation({"x": np.full((1, 4), 2.0)})
    analysis = sim["x"].apply(lambda a: (measure(a), peak * later)[1], shape=(), dtype=float)
    later = 10
    assert sim.values(analysis) == [20]


def test_calls_that_are_written_in_a_loop_still_have_a_value_each():
    sim = Simulation({"x": np.full((1, 4), 2.0)})
    one, other = [sim["x"].apply(lambda a: a.sum() * n, shape=(), dtype=float) for n in (1, 10)]  # noqa: B023
    assert sim.values(one + other) == [88]
