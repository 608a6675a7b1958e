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


def test_an_enclosing_variable_that_gets_its_value_after_the_call_is_refused():
    sim, analysis = applied(lambda a: later)
    later = 10
    with pytest.raises(TypeError, match="'later', which got its value only after the call"):
        sim.values(analysis)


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
def test_a_function_sees_what_its_helper_has_set_by_global(first):
    scope = script(
        f"{first}\ndef measure(a):\n    global PEAK\n    PEAK = a.max()\n"
        "def weighted(a):\n    measure(a)\n    return a.sum() * PEAK"
    )
    sim, analysis = applied(scope["weighted"])
    scope["weighted"](np.ones(1))
    assert sim.values(analysis) == [16]


def test_a_method_sees_what_a_function_has_stored_in_a_global_dict():
    scope = script(
        "PAR = {'k': 0.0}\nclass Model:\n    def at(self, x): return PAR['k'] * x\nmodel = Model()\n"
        "def f(a):\n    PAR['k'] = a.max()\n    return model.at(a.sum())"
    )
    sim, analysis = applied(scope["f"])
    assert sim.values(analysis) == [16]


def test_a_view_follows_its_work_array():
    scope = script("WORK = np.zeros(4)\nHEAD = WORK[:2]\ndef f(a):\n    WORK[:] = a\n    return HEAD.sum()")
    sim, analysis = applied(scope["f"])
    assert sim.values(analysis) == [4]


def test_a_helper_keeps_the_builtin_that_the_script_rebinds_after_the_call():
    scope = script(
        "def helper(a): return round(a.sum() + 0.25)\ndef f(a): return helper(a) if a.size else UNDEFINED"
    )
    sim, analysis = applied(scope["f"])
    scope.update(round=float)
    assert sim.values(analysis) == [8]
