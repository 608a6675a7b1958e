"""Extremes have the types that Tailrace 0.5.0 gave them, so the states that follow them go on."""

import numpy as np
import pytest

from tailrace import derivative, time_average
from tailrace.graph import compile_job
from tailrace.protocol.control.jobs import in_double, only_widens
from tests.unit.harness import Simulation

X = Simulation({"x": np.ones((3, 4, 4, 4), "f4")}, (2,))["x"]
PEAK = (X / 3).max(3)


@pytest.mark.parametrize(
    ("y", "former"),
    [
        (PEAK, "f4"),
        (np.roll(X * X, 1, 1).min(3), "f4"),
        (np.roll(derivative(PEAK), 1, 1) - X[..., 0], "f4"),
        (np.stack([PEAK, np.broadcast_to(PEAK[:, :1], PEAK.shape)], 1), "f4"),
        (PEAK.window(2).max(1), "f4"),
        ((X * X).max(3), "f8"),
        ((PEAK * PEAK).max(1), "f8"),
        (PEAK - PEAK.mean(1, keepdims=True), "f8"),
        (PEAK.astype("f8"), "f8"),
        (np.stack([PEAK, PEAK], 1, dtype="f8"), "f8"),
        (PEAK.map_blocks(np.sin), "f4"),
        (np.concatenate([PEAK, X[..., 0]], 1), "f4"),
        (np.max(X / 3, 3, initial=0), "f4"),
        (np.interp(PEAK, [-5, 5], [0, 1]), "f8"),
        (X.astype("i4").max(3) / 2, "f8"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_a_pod_gets_the_type_that_its_saved_basis_was_made_from(y, former):
    assert y.dtype == former


def test_the_lag_of_a_maximum_is_carried_if_it_was_small_in_its_former_type():
    """Two steps of the plane are under 1 MiB in float32, and over it in float64."""
    x = Simulation({"x": np.ones((3, 384, 256, 2), "f4")}, (2,))["x"]

    def lags(y):
        rate = time_average(derivative(y.max(3), order=2))
        (spec,) = compile_job("", {"rate": rate}, None, is_recipe=True).analyses
        return [(in_double(slot.role), slot.box, slot.length) for slot in spec.states.history]

    assert lags(x / 3) == lags(x) != []


def test_a_state_goes_on_into_wider_floats_and_never_into_narrower_ones():
    single, double = "float64[2], complex64[4]", "float64[2], complex128[4]"
    assert only_widens(single, double) and only_widens(single, single)
    assert not only_widens(double, single)
    assert not only_widens(single, "float64[2], complex128[5]")
