"""The compiled `exp`, `log`, powers and `hypot`, which the terms of sums use."""

import numpy as np
import pytest

from tailrace.executor.kernels.scanning import as_scan
from tailrace.simd import binding
from tailrace.simd.programs import KernelProgram, Output, Step
from tests.unit.harness import Simulation
from tests.unit.processors import LANES, limited_to

CASES = [("exponential", np.exp, None), ("logarithm", np.log, None), ("hypotenuse", np.hypot, 3e-3)]
CASES += [("real_power", np.power, exponent) for exponent in (5 / 3, -7.9, 0.1)]


def samples(dtype):
    """They cover the type's whole range, the edges of that of `exp`, and the neighbourhoods of 0 and 1."""
    rng, limits = np.random.default_rng(0), np.finfo(dtype)
    anywhere = np.frombuffer(rng.bytes(40_000 * limits.bits // 8), dtype)
    near = rng.normal(size=20_000) * 10 ** rng.uniform(-12, 0, 20_000)
    odd = [0, -0.0, 1, -1, np.inf, -np.inf, np.nan, limits.max, limits.tiny, limits.smallest_subnormal]
    wide = rng.uniform(-1.2, 1.1, 20_000) * np.log(limits.max)
    return np.concatenate([odd, anywhere[~np.isnan(anywhere)], near, 1 + near, wide], dtype=dtype)


@pytest.mark.parametrize("dtype", ["float32", "float64"])
@pytest.mark.parametrize(("name", "ufunc", "second"), CASES)
def test_a_function_is_within_rounding_of_numpys_and_the_same_on_any_processor(name, ufunc, second, dtype):
    operands = [samples(dtype)] + [np.array(second, dtype)] * (second is not None)
    count, found = len(operands), []
    program = KernelProgram(
        count, (Step(name, dtype, (*range(count),)),), (Output("values", (count,), dtype),)
    )
    for lanes in LANES:
        with limited_to(lanes):
            found += binding.run(program, operands)[0]
    np.testing.assert_array_equal(found[1:], found[:-1])
    with np.errstate(all="ignore"):
        exact = ufunc(*[x.astype(np.longdouble) for x in operands]).astype(dtype)
    limits, units = np.finfo(dtype), 4 if name == "real_power" else 2 if name == "hypotenuse" else 1
    np.testing.assert_allclose(found[0], exact, units * limits.eps, limits.smallest_subnormal)


@pytest.mark.parametrize(
    "term",
    [
        lambda x: x * np.log(abs(x) ** 1.5 / np.exp(x)),
        lambda x: np.where(x > 0, np.hypot(x, 2), x**-2),
    ],
)
@pytest.mark.parametrize("reduction", ["sum", "std"])
def test_a_sum_of_them_is_one_pass_of_the_scan(term, reduction, monkeypatch):
    steps, scans = np.random.default_rng(0).normal(size=(2, 8, 500)), []
    monkeypatch.setattr(
        "tailrace.executor.engine.scan.as_scan", lambda *given: scans.append(as_scan(*given)) or scans[-1]
    )
    sim = Simulation({"x": steps})
    found = sim.values(getattr(term(sim["x"]), reduction)(axis=(1, 2)))
    np.testing.assert_allclose(found, getattr(term(steps), reduction)(axis=(1, 2)), 1e-13)
    assert any(scans)


@pytest.mark.parametrize("exponent", [1.5, 0.7])
def test_a_difference_that_numpy_makes_zero_is_never_negative_under_a_root(exponent):
    steps = np.random.default_rng(0).normal(size=(2, 800, 2))
    sim = Simulation({"x": steps})
    found, right = (
        ((r - r.min(axis=2, keepdims=True)) ** exponent).sum(axis=(1, 2))
        for r in (np.hypot(sim["x"], 0.3), np.hypot(steps, 0.3))
    )
    np.testing.assert_allclose(sim.values(found), right, 1e-13)


@pytest.mark.parametrize("exponent", [1.5, -1.5, -2, 0.7, -3])
def test_a_sum_of_powers_has_numpys_infinities_and_nans(exponent):
    steps = np.broadcast_to(np.array([0, -0.0, np.inf, -np.inf, np.nan, -2, 3])[:, None], (1, 7, 4))
    sim = Simulation({"x": steps})
    with np.errstate(all="ignore"):
        right = (steps**exponent).sum(axis=2)
    np.testing.assert_allclose(sim.values((sim["x"] ** exponent).sum(axis=2)), right, 1e-15)


@pytest.mark.parametrize("exponent", [0.5, -0.5, 1.5, -1.5])
def test_a_sum_of_np_power_has_numpys_values_at_the_ends_of_the_range(exponent):
    steps = np.broadcast_to(np.array([-np.inf, -0.0, 1e206, 1e-206, 1.7e308])[:, None], (1, 5, 400))
    sim = Simulation({"x": steps})
    with np.errstate(all="ignore"):
        right = np.power(steps, exponent).sum(axis=2)
    np.testing.assert_allclose(sim.values(np.power(sim["x"], exponent).sum(axis=2)), right, 1e-13)


def test_a_sum_keeps_its_bits_beside_a_maximum_of_the_same_exponential_which_has_numpys():
    steps = np.random.default_rng(0).normal(size=(2, 800, 2))
    x = (sim := Simulation({"x": steps}))["x"]
    total, highest, lowest = (getattr(np.exp(x), name)(axis=2) for name in ("sum", "max", "min"))
    together = np.array(sim.values(np.stack([total, highest, lowest], axis=1)))
    np.testing.assert_array_equal(together[:, 0], sim.values(total))
    np.testing.assert_array_equal(together[:, 1], np.exp(steps).max(axis=2))


@pytest.mark.parametrize(
    "term",
    [
        lambda r, least: np.log(r / least) ** 0.7,
        lambda r, least: np.exp(-1 / (r - least)),
        lambda r, least: np.exp(1e20 * (1 - r / least)),
        lambda r, least: np.where(r / least - 1, 1.0, 0.0),
        lambda r, least: (r / least - 1) / np.sqrt((r / least - 1) ** 2 + 1e-60),
        lambda r, least: (r - least) * (r == least) * 1e30,
    ],
)
def test_a_difference_that_numpy_makes_zero_stays_zero_where_that_matters(term):
    steps = np.random.default_rng(0).normal(size=(2, 800, 2))
    sim = Simulation({"x": steps})
    with np.errstate(divide="ignore"):
        found, right = (
            term(r, r.min(axis=2, keepdims=True)).sum(axis=(1, 2))
            for r in (np.hypot(sim["x"], 0.3), np.hypot(steps, 0.3))
        )
    np.testing.assert_allclose(sim.values(found), right, 1e-13)


def test_a_sum_keeps_its_bits_beside_a_maximum_that_needs_the_same_sine():
    x = (sim := Simulation({"x": np.random.default_rng(0).uniform(0, 1, (2, 800, 2))}))["x"]
    total, highest = np.log(np.sin(x + 1) * np.exp(x)).sum(axis=2), np.sin(x + 1).max(axis=2)
    together = np.array(sim.values(np.stack([total, highest], axis=1)))
    np.testing.assert_array_equal(together[:, 0], sim.values(total))
