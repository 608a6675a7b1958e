"""Alerts' indices, assignments inside `map`, and extremes of float32 arithmetic."""

import tracemalloc

import numpy as np
import pytest

from tailrace import alert, open_results
from tests.unit.campaign.test_recording import Job, ok, record
from tests.unit.harness import Simulation

HOT = np.zeros((2, 5, 7, 9))
HOT[:, 1, 3, 6] = 9
SIM = Simulation({"x": HOT, "w": np.ones((2, 9)), "q": np.ones((2, 5, 9))})
X, W = SIM["x"], SIM["w"]


def is_numpys(f, data):
    sim = Simulation({"x": data[None]})
    return np.array_equal(sim.values(sim["x"].map(f))[0], f(data))


@pytest.mark.parametrize(
    ("y", "index"),
    [
        (X.window(2).mean(1) * W[:, None, None], (1, 3, 6)),
        (X.max(1) - W[:, None], (3, 6)),
        ((W[:, None, None] * X).max(1).transpose(0, 2, 1), (3, 6)),
    ],
    ids=["window", "maximum", "transposed"],
)
def test_an_alerts_index_keeps_its_order_beside_a_profile_of_the_last_axis(y, index):
    assert SIM.values(alert(y, above=1))[-1].index == index


def test_an_alert_on_a_rolled_and_reduced_transpose_has_its_index_in_the_simulations_order():
    found = SIM.values(alert(np.roll(X.max(3).transpose(0, 2, 1), 2, 1), above=1))[-1]
    assert (found.index, found.is_global) == ((1, 3), (True, True))


def test_a_row_can_be_assigned_under_a_mask_of_the_data_inside_map():
    def mend(a):
        a = a.copy()
        a[a.max(axis=1) > 50, :] = a.min(axis=0)
        return a

    assert is_numpys(mend, np.array([[1.0, 2], [90, 4], [2, 6]]))


@pytest.mark.parametrize("level", [-1, 12, 99])
def test_a_mask_of_the_data_may_choose_all_some_or_none_of_a_middle_axis(level):
    def mend(a):
        a = a.copy()
        a[:, a[0, :, -1] > level] = -a[0, 0]
        return a

    assert is_numpys(mend, np.arange(60.0).reshape(2, 5, 6))


def test_an_assignment_to_a_reversed_slice_after_an_integer_is_numpys_inside_map():
    def mirror(a):
        a = a.copy()
        a[0, ::-1] = a[1]
        return a

    assert is_numpys(mirror, np.arange(12.0).reshape(2, 2, 3))


def test_one_tiny_element_leaves_a_recorded_profile_in_its_variable(tmp_path):
    n = np.full((3, 4, 2), 3, "f4")
    n[1, -1] = 2e-38
    sim = Simulation({"n": n})
    record(tmp_path, Job("a", {"profile": ok(sim.values((sim["n"] / 3).max(2)))}))
    assert open_results(tmp_path)["profile"]["value"].values[:, 0].tolist() == [1, 1, 1]


def test_a_recorded_field_is_read_whole_only_across_widths_of_floats(tmp_path):
    rows = [np.float32([1, np.nan]), np.array([2, 1e-50]), np.zeros(3), np.float32([4, 5])]
    record(tmp_path, Job("a", {"x": ok(rows)}))
    found = open_results(tmp_path)["x"]["value"]
    np.testing.assert_array_equal(found, [[1, np.nan], [2, 1e-50], [np.nan] * 2, [4, 5]])
    assert (found[1, 1].item(), found[[3, 1], 0].values.tolist()) == (1e-50, [4, 2])


@pytest.mark.parametrize("axis", [1, 2, 3])
def test_a_gradient_that_is_taken_a_few_lines_at_a_time_is_numpys(axis):
    x = np.random.default_rng(0).random((1, 50, 60, 70), "f4")
    sim = Simulation({"x": x}, (1,))
    found = sim.values(np.gradient(sim["x"] / 3, axis=axis).max(2))
    np.testing.assert_array_equal(found, np.gradient(x / 3, axis=axis).max(2))


def test_the_maximum_of_a_gradient_of_a_quotient_takes_few_copies_of_the_field():
    sim = Simulation({"x": np.ones((1, 128, 128, 128), "f4")}, (1,))

    def peak_bytes(y):
        tracemalloc.start()
        try:
            sim.values(abs(np.gradient(y, axis=1)).max((1, 2, 3)))
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()

    assert peak_bytes(sim["x"] / 3) <= 6 * sim.arrays["x"].nbytes
    assert peak_bytes(+(sim["x"] / 3)) <= 4 * sim.arrays["x"].nbytes


def stacked(x, w):
    return np.stack([x, w[:, None, None] * x], 1).max(1)


@pytest.mark.parametrize(
    "y",
    [
        stacked(X[..., 2:], W[..., 2:]),
        stacked(np.roll(X, 1, 3), np.roll(W, 1, 1)).transpose(0, 3, 1, 2),
        np.roll(X, (1, 2), (2, 3))[:, :, 4] * np.roll(SIM["q"], 2, 2),
        np.roll(X, 1, 2)[:, :, 4] + np.roll(X, 1, 2)[:, :, 5] * np.roll(X, 2, 2)[:, :, 0],
    ],
    ids=["sliced", "rolled", "picked", "different planes"],
)
def test_an_alert_keeps_its_index_where_arrays_of_different_rank_meet(y):
    found = SIM.values(alert(y, above=1))[-1]
    assert (found.index, found.is_global) == ((1, 3, 6), (True,) * 3)


@pytest.mark.parametrize("other", ["a", "b"])
def test_an_alert_on_a_stack_with_a_transpose_has_no_global_index(other):
    sim = Simulation({"a": HOT[:, :, :5, 6], "b": HOT[:, :, :5, 6]})
    y = np.stack([sim["a"], sim[other].transpose(0, 2, 1)], 1).max(1)
    assert sim.values(alert(y, above=1))[-1].is_global == (False, False)


def test_a_value_of_length_one_fills_every_block_under_a_mask_that_is_the_whole_key():
    def mend(a):
        a = a.rechunk((3, 2)) if hasattr(a, "rechunk") else a.copy()
        a[a[:, 0] > 0] = a[0, :1] + 100
        return a

    assert is_numpys(mend, np.arange(12.0).reshape(3, 4))


def test_a_field_that_is_read_across_widths_of_floats_can_be_edited_in_memory(tmp_path):
    record(tmp_path, Job("a", {"x": ok([np.float32([1, 2]), np.array([3, 1e-50])])}))
    through_values, by_index = (open_results(tmp_path)["x"]["value"] for _ in range(2))
    through_values.values[0] = 5
    by_index[0] = 5
    assert through_values.values.tolist() == by_index.values.tolist() == [[5, 5], [3, 1e-50]]
    assert open_results(tmp_path)["x"]["value"].values[0].tolist() == [1, 2]
