"""Functions that share a variable of an enclosing function still share it on the workers."""

import numpy as np
import pytest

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


def script(text):
    """The variables of an analyst's script, whose functions travel as copies."""
    exec(text, scope := {"__name__": "__main__", "np": np})
    return scope


def applied(f):
    sim = Simulation({"x": np.full((1, 4), 2.0)})
    return sim, sim["x"].apply(f, shape=(), dtype=float)


@pytest.mark.parametrize("first", ["PEAK = 0.0", ""])
@pytest.mark.parametrize("later_in", ["measure", "weighted"])
def test_a_function_sees_what_its_helper_has_set_by_global_though_a_name_is_defined_later(first, later_in):
    one, other = ("GAIN", 1) if later_in == "measure" else (1, "GAIN")
    scope = script(
        f"{first}\nSHIFT = 1\ndef measure(a):\n    global PEAK\n    PEAK = a.max() * {one} + SHIFT - 1\n"
        f"def weighted(a):\n    measure(a)\n    return a.sum() * PEAK * {other}"
    )
    sim, analysis = applied(scope["weighted"])
    scope.update(GAIN=10, SHIFT=100)
    assert sim.values(analysis) == [160]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2141")
def test_a_method_sees_what_a_function_has_stored_in_a_global_dict():
    scope = script(
        "PAR = {'k': 0.0}\nclass Model:\n    def at(self, x): return PAR['k'] * x\nmodel = Model()\n"
        "def f(a):\n    PAR['k'] = a.max()\n    return model.at(a.sum())"
    )
    sim, analysis = applied(scope["f"])
    assert sim.values(analysis) == [16]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1979")
def test_a_view_follows_its_work_array():
    scope = script("WORK = np.zeros(4)\nHEAD = WORK[:2]\ndef f(a):\n    WORK[:] = a\n    return HEAD.sum()")
    sim, analysis = applied(scope["f"])
    assert sim.values(analysis) == [4]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2161")
def test_a_helper_keeps_the_builtin_that_the_script_rebinds_after_the_call():
    scope = script("def helper(a): return round(a.sum() + 0.25)\ndef f(a): return helper(a) * GAIN")
    sim, analysis = applied(scope["f"])
    scope.update(GAIN=1, round=float)
    assert sim.values(analysis) == [8]
