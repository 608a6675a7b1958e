import pickle

import numpy as np
import pandas as pd
import pytest

from tailrace.analyses.values import PCA, Alert
from tailrace.client import Result
from tailrace.client.tables import to_pandas, to_xarray


def with_gaps(first, second):
    return iter(
        [
            Result(0, 0.0, "warmup"),
            Result(2, 0.5, "ok", first),
            Result(4, None, "skipped"),
            Result(6, 1.5, "failed", reason="it raised"),
            Result(8, 2.0, "ok", second),
        ]
    )


def test_every_step_has_a_row():
    frame = to_pandas(with_gaps(np.array(1.5), np.float32(2.5)))
    assert list(frame.index) == [0, 2, 4, 6, 8]
    assert list(frame.status) == ["warmup", "ok", "skipped", "failed", "ok"]
    assert frame.reason[6] == "it raised"
    np.testing.assert_array_equal(frame.time, [0, 0.5, np.nan, 1.5, 2])
    np.testing.assert_array_equal(frame.value, [np.nan, 1.5, np.nan, np.nan, 2.5])


def test_alerts_keep_their_types_beside_missing_steps():
    frame = to_pandas(with_gaps(Alert(False, 0, 1.0, (0, 1)), Alert(True, 2**60 + 1, 4.0, (3, 2))))
    assert list(frame[frame.fired].index) == [8]
    assert frame["count"][8] == 2**60 + 1
    assert frame["count"][4] is pd.NA
    assert frame["index"][8] == (3, 2)


def test_a_step_without_a_value_does_not_count_as_fired():
    quiet = Alert(False, 0, 1.0, (0, 1))
    data = to_xarray(with_gaps(quiet, quiet))
    assert not data.fired.any()
    assert list(data["count"].isnull()) == [True, False, True, True, False]


def test_arrays_stack_along_step():
    images = np.arange(12.0).reshape(2, 2, 3)
    data = to_xarray(with_gaps(*images))
    assert data.value.dims == ("step", "value_dim_0", "value_dim_1")
    np.testing.assert_array_equal(data.value.sel(step=[2, 8]), images)
    assert data.value.sel(step=[0, 4, 6]).isnull().all()
    assert data.time.sel(step=8) == 2.0
    np.testing.assert_array_equal(to_pandas(with_gaps(*images)).value[8], images[1])


def test_pca_fields_share_named_dimensions():
    value = PCA(np.eye(2, 3), np.ones(2), np.ones(2) / 2, None, 5, (3,), 0.0, 0.0, 0)
    data = to_xarray(with_gaps(value, value))
    assert data.components.dims == ("step", "component", "feature")
    assert data.explained_variance.dims == ("step", "component")
    assert "mean" not in data


def test_nested_values_are_flattened_and_do_not_hide_the_labels():
    value = {"time": 7.0, "histogram": (np.ones(3), np.arange(4.0)), "flux": {"in": 1j}}
    data = to_xarray(with_gaps(value, value))
    assert set(data) == {"value.time", "histogram.0", "histogram.1", "flux.in"}
    assert to_pandas(with_gaps(value, value))["value.time"][2] == 7.0


def test_changing_shapes_name_the_steps():
    with pytest.raises(ValueError, match=r"\(2,\) on step 2 and \(3,\) on step 8.*to_pandas"):
        to_xarray(with_gaps(np.ones(2), np.ones(3)))
    assert len(to_pandas(with_gaps(np.ones(2), np.ones(3))).value[8]) == 3


def test_no_results_make_empty_tables():
    assert list(to_pandas([]).columns) == ["time", "status", "reason", "run", "since"]
    assert to_xarray([]).sizes == {"step": 0}


def test_a_result_that_was_pickled_before_it_had_since_opens_whole():
    pickled_by_0_4 = (
        b"ccopy_reg\n_reconstructor\np0\n(ctailrace.client.job\nResult\np1\nc__builtin__\nobject\np2\nNtp3\n"
        b"Rp4\n(lp5\nI3\naF1.5\naVok\np6\naF2.0\naV\np7\naVr\np8\nab."
    )
    assert pickle.loads(pickled_by_0_4) == Result(3, 1.5, "ok", 2.0, "", "r", since=None)
    current = Result(3, 1.5, "ok", 2.0, "", "r", since=1)
    assert pickle.loads(pickle.dumps(current)) == current


@pytest.mark.parametrize("large", [2**60 + 1, -(2**60) - 1, np.uint64(2**64 - 3), np.array([1, 2**60 + 1])])
def test_large_integers_stay_exact_beside_missing_steps(large):
    values = to_xarray(with_gaps(large, large + 1))["value"]
    assert values.values[[1, 4]].tolist() == [np.asarray(value).tolist() for value in (large, large + 1)]
    assert values.dropna("step").step.values.tolist() == [2, 8]


def test_a_large_integer_stays_exact_beside_a_float():
    assert to_xarray(with_gaps(2**60 + 1, 0.5))["value"].values[[1, 4]].tolist() == [2**60 + 1, 0.5]
    assert to_pandas(with_gaps(2**60 + 1, 0.5))["value"].dropna().tolist() == [2**60 + 1, 0.5]
