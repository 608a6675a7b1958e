"""Inside `map`, a NumPy call goes by its arguments as they are at that time, and not by the decomposition."""

import dask.array as da
import numpy as np
import pytest

from tests.unit.harness import Simulation

DATA = np.random.default_rng(0).uniform(0.6, 1.9, size=(2, 4, 6))


def modes_in_a_loop(a):
    return np.stack([np.apply_along_axis(lambda x: abs(np.fft.rfft(x)[m]), 1, a) for m in (1, 2)])  # noqa: B023


def modes_through_a_local_function(a):
    def amplitude(line):
        return abs(np.fft.rfft(line)[mode])

    found = []
    for mode in (1, 2):  # noqa: B007
        found.append(np.apply_along_axis(lambda line: 2 * amplitude(line), 1, a))
    return np.stack(found)


def local_functions_that_share_an_array(a):
    work = np.zeros(a.shape[1])

    def fill(line):
        work[:] = 2 * line

    return np.apply_along_axis(lambda line: (fill(line), work.sum())[1], 1, a)


def widening_bins(a):
    edges, counts = np.linspace(0, 1, 4), []
    for _ in range(2):
        counts.append(np.histogram(a, edges)[0])
        edges *= 2
    return np.stack(counts)


def slope_before_a_change_of_units(a):
    slope = np.gradient(a, r := np.linspace(10.0, 17.0, 4), axis=0)
    r /= r.max()
    return slope


def ufunc_of_a_changing_number(a):
    shifted = np.add(a, level := np.array(1.0))
    level *= 2
    return shifted


def operator_on_a_changing_number(a):
    shifted = a + (level := np.array(1.0))
    level *= 2
    return shifted


@pytest.mark.parametrize(
    "f",
    [
        modes_in_a_loop,
        modes_through_a_local_function,
        local_functions_that_share_an_array,
        widening_bins,
        slope_before_a_change_of_units,
        ufunc_of_a_changing_number,
    ],
)
def test_a_call_does_not_see_what_its_arguments_become_later(f):
    sim = Simulation({"x": DATA}, (2, 1))
    np.testing.assert_allclose(sim.values(sim["x"].map(f)), [*map(f, DATA)])


def test_an_operator_takes_its_operand_as_it_is_on_that_line():
    sim, f = Simulation({"x": DATA}, (2, 1)), operator_on_a_changing_number
    np.testing.assert_allclose(sim.values(sim["x"].map(f)), f(DATA))


def heights_above(level):
    def height(line):
        return line[line > level].mean() if (line > level).any() else 0

    return lambda a: np.apply_along_axis(height, 1, a)


@pytest.mark.parametrize("level", [0.5, 1.0])
def test_a_ranks_lines_are_not_truncated_because_its_first_gives_an_int(level):
    """At the higher level the trial line of ones gives the int too."""
    (data := DATA[:1].copy())[:, 2] = 0.1
    sim = Simulation({"x": data}, (2, 1))
    np.testing.assert_allclose(
        sim.values(sim["x"].map(heights_above(level))), [heights_above(level)(data[0])]
    )


def test_a_function_may_give_an_int_for_the_trial_line_alone():
    sim = Simulation({"x": DATA}, (2, 1))
    np.testing.assert_allclose(sim.values(sim["x"].map(heights_above(1.0))), [*map(heights_above(1.0), DATA)])


def test_real_lines_stay_real_though_the_trial_line_gives_complex_numbers():
    sim = Simulation({"x": np.tile([1.0, -3, 2], (1, 2, 1))}, (2, 1))
    (roots,) = sim.values(sim["x"].map(lambda a: np.apply_along_axis(np.roots, 1, a)))
    assert np.isrealobj(roots) and np.allclose(roots, [2, 1])


def test_a_function_of_lines_sees_what_a_wrapped_helper_has_set_by_nonlocal():
    def peaks(a):
        def measure(line):
            nonlocal peak
            peak = line.max()

        peak, helpers = 0.0, [measure]
        return np.apply_along_axis(lambda line: (helpers[0](line), peak)[1], 1, a)

    sim = Simulation({"x": DATA}, (2, 1))
    np.testing.assert_allclose(sim.values(sim["x"].map(peaks)), DATA.max(axis=2))


def test_lines_of_ints_stay_ints_though_the_trial_line_gives_a_float():
    sim = Simulation({"x": DATA}, (2, 1))
    places = sim["x"].map(lambda a: np.apply_along_axis(lambda x: x.argmax() if x.std() else np.nan, 1, a))
    assert sim.values(places)[0].dtype.kind == "i"


def test_a_rank_keeps_its_imaginary_parts_though_its_first_line_is_real():
    complex_roots, real_roots = [1.0, 0, 1], [1.0, -3, 2]
    sim = Simulation({"x": np.array([[complex_roots, complex_roots, real_roots, complex_roots]])}, (2, 1))
    (roots,) = sim.values(sim["x"].map(lambda a: np.apply_along_axis(np.roots, 1, a)))
    np.testing.assert_allclose(roots[3], roots[0])


@pytest.mark.parametrize("then", [np.sum, np.cumsum, np.mean, np.max, lambda a: a.rechunk(-1) * 2])
def test_further_maths_does_not_truncate_lines_whose_trial_gave_an_int(then):
    (data := DATA[:1].copy())[:, :2] = 0.1  # So the first rank has only ints.
    sim = Simulation({"x": data}, (2, 1))
    (result,) = sim.run(sim["x"].map(lambda a: then(heights_above(1.0)(a))))
    if then in (np.sum, np.cumsum):
        assert result.status == "failed" and "give np.apply_along_axis the `dtype`" in result.reason
    else:
        heights = [0, 0, *heights_above(1.0)(data[0, 2:])]
        np.testing.assert_allclose(result.value, then(da.from_array(heights)))
