"""A lagged value has the static arrays of its own step, though the next run or leg puts other ones."""

import numpy as np
import pytest

from tailrace import derivative
from tailrace.graph.ir import expressions
from tailrace.protocol.control.jobs import StateSlots
from tests.unit import harness
from tests.unit.campaign.test_earlier_lags import DATA, RESTART, SPACE, STEPS, TIMES, resumed, run, total


def static_arrays(seed):
    rng = np.random.default_rng(seed)
    return {"w": rng.uniform(1, 2, DATA.shape[1:]), "labels": rng.integers(0, 3000, DATA.shape[1:])}


OLD, NEW = static_arrays(0), static_arrays(1)
VALUES = {
    "product": lambda x: x["a"] * x["w"],
    "float32": lambda x: x["a"].astype("f4") ** 2 * x["w"].astype("f4"),
    "sum": lambda x: (x["a"] * x["w"]).sum(axis=1),
    "normalised": lambda x: x["a"] / x["w"].sum(),
    "stencil": lambda x: np.gradient(x["a"] * np.roll(x["w"], 1, axis=0), axis=1),
    "function": lambda x: x["a"].map(lambda a, w: a * w, x["w"]),
    "indices": lambda x: x["flat"][:, x["labels"]],
    "groups": lambda x: x["a"].groupby(x["labels"], groups=3000).sum(),
}


def through_restart(monkeypatch, analysis, is_dict=False):
    before, states, stored = run(monkeypatch, analysis, (2,), range(RESTART), None, is_dict, OLD)
    return [
        result.value for result in before + resumed(monkeypatch, states, stored, analysis, True, is_dict, NEW)
    ]


@pytest.mark.parametrize("small_bytes", [0, 1 << 20])
@pytest.mark.parametrize("name", VALUES)
def test_a_scan_of_a_lag_takes_in_the_values_that_were_published(monkeypatch, name, small_bytes):
    monkeypatch.setattr(expressions, "SMALL_BYTES", small_bytes)
    published = through_restart(monkeypatch, VALUES[name])
    sums = through_restart(monkeypatch, lambda x: total(VALUES[name](x).lag(2)))
    np.testing.assert_allclose(sums[2:], np.cumsum(published[:-2], axis=0, dtype=float), rtol=1e-5, atol=1e-9)


@pytest.mark.parametrize("is_dict", [False, True])
def test_so_do_a_derivative_and_a_window(monkeypatch, is_dict):
    mass = VALUES["float32"]
    published = np.array(through_restart(monkeypatch, mass), float)
    rates = through_restart(monkeypatch, lambda x: derivative(mass(x)).sum(SPACE), is_dict)
    np.testing.assert_allclose(rates[1:], np.diff(published.sum(SPACE)) / np.diff(TIMES), rtol=1e-4)
    pairs = through_restart(monkeypatch, lambda x: mass(x).window(2).sum(axis=1), is_dict)
    np.testing.assert_allclose(pairs[1:], published[1:] + published[:-1], rtol=1e-5)


def test_the_lags_of_a_state_without_static_arrays_still_go_on(monkeypatch):
    """Formats 1 to 4 are like that."""

    def analysis(x):
        return total(VALUES["product"](x).lag(1)) + x["b"].max(SPACE).lag(1)

    _, states, stored = run(monkeypatch, analysis, (2,), range(RESTART), static=OLD)
    states = harness.replace(
        states, history=StateSlots.of(s for s in states.history if "array w" not in s.role)
    )
    results = resumed(monkeypatch, states, stored, analysis, True, static=OLD)
    expected = run(monkeypatch, analysis, (2,), range(STEPS), static=OLD)[0][RESTART:]
    np.testing.assert_allclose([result.value for result in results], [result.value for result in expected])
