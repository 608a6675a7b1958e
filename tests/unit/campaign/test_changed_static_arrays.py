"""A lagged value has the static arrays of its own step, though the next run or leg puts other ones."""

from dataclasses import replace

import numpy as np
import pytest

from tailrace import derivative
from tailrace.campaign.rechunk import WITHOUT_LAGS
from tailrace.graph.ir import expressions, fields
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


@pytest.mark.parametrize("reduce", [np.sum, np.max, np.var])
@pytest.mark.parametrize("outer_lag", [0, 1])
def test_a_reduction_does_not_lag_a_static_operand_with_the_changing_ones(monkeypatch, reduce, outer_lag):
    def field(x):
        product = x["a"].lag(2) * x["w"]
        return product.lag(outer_lag) if outer_lag else product

    published = np.array(through_restart(monkeypatch, field)[2 + outer_lag :])
    sums = through_restart(monkeypatch, lambda x: total(reduce(field(x), axis=SPACE)))
    np.testing.assert_allclose(sums[2 + outer_lag :], np.cumsum(reduce(published, axis=SPACE)))


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("is_unchanged", [False, True])
def test_the_past_that_earlier_formats_kept_of_such_a_reduction_passes_for_no_other(
    monkeypatch, order, is_unchanged
):
    def analysis(x):
        first, second = [(x["a"].lag(1) * x["w"]).sum(SPACE), x["b"].sum(SPACE).lag(1)][::order]
        return total(first + second + (x["a"] - x["a"].lag(1)).sum(SPACE))

    make = fields.Reduction.__init__

    def as_up_to_format_5(reduction, argument, *others):
        if all(view.lag or view.field.static for view in argument.views):
            argument = argument.rewrite(lambda view: replace(view, static_lag=int(view.field.static)), {})
        make(reduction, argument, *others)

    with monkeypatch.context() as patch:
        patch.setattr(fields.Reduction, "__init__", as_up_to_format_5)
        _, states, stored = run(monkeypatch, analysis, (2,), range(RESTART), static=OLD)
    results = resumed(monkeypatch, states, stored, analysis, is_unchanged, static=OLD)
    expected = run(monkeypatch, analysis, (2,), range(STEPS), static=OLD)[0][RESTART:]
    assert (results[0].status, results[0].reason) == ("warmup", WITHOUT_LAGS)
    np.testing.assert_allclose(
        *(np.diff([result.value for result in own[1:]]) for own in (results, expected))
    )


@pytest.mark.parametrize("is_scanned", [False, True])
def test_a_lag_fills_up_again_if_its_state_lacks_the_static_arrays(monkeypatch, is_scanned):
    """Formats 1 to 4 are like that."""

    def analysis(x):
        lagged = VALUES["product"](x)[:, :2, :2].lag(1)
        return total(lagged) if is_scanned else lagged

    before, states, stored = run(monkeypatch, analysis, (2,), range(RESTART), static=OLD)
    states = harness.replace(
        states, history=StateSlots.of(s for s in states.history if "array w" not in s.role)
    )
    first, second, *_ = resumed(monkeypatch, states, stored, analysis, True, static=NEW)
    assert (first.status, first.reason) == ("warmup", WITHOUT_LAGS * is_scanned)
    expected = before[-1].value * is_scanned + (DATA[RESTART] * NEW["w"])[:2, :2]
    np.testing.assert_allclose(second.value, expected)
