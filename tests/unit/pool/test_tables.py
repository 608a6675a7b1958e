"""The members' results as one dataset, and the parameters that label them."""

import numpy as np
import pytest

from tailrace.bridge.pool_member import Description, checked_parameters
from tailrace.client import Result, tables
from tailrace.recording.members import joined


def table(**values_by_member):
    def member(name, values):
        rows = [
            Result(step=step, time=step / 2, status="ok", value=value) for step, value in enumerate(values)
        ]
        return Description(name, {"time": 1, "drive": len(values)}), tables.to_xarray(rows)

    return joined("x", [member(name, values) for name, values in values_by_member.items()])


def test_values_of_different_shapes_are_not_padded(caplog):
    data = table(a=[np.ones(2)], b=[np.full(3, 2.0)], c=[np.full(2, 3.0)])
    assert data.value.sel(member=["a", "c"]).values.tolist() == [[[1, 1]], [[3, 3]]]
    assert data["value#2"].sel(member="b").values.tolist() == [[2, 2, 2]]
    assert data.value.sel(member="b").isnull().all()
    assert "other axes in 'b'" in caplog.text


def test_a_missing_flag_is_not_true_and_a_large_count_is_not_rounded():
    data = table(a=[{"fired": False, "count": 2**60 + 1}], b=[{"fired": True, "count": 1}] * 2)
    assert data.fired.values.tolist() == [[False, None], [True, True]]
    assert data["count"].values[0, 0] == 2**60 + 1


def test_a_parameter_never_takes_the_place_of_a_result():
    data = table(a=[1.0], b=[1.0, 2.0])
    assert data.time.sel(member="b").values.tolist() == [0, 0.5]
    assert (data["parameters.time"].values.tolist(), data.drive.values.tolist()) == ([1, 1], [1, 2])


def test_parameters_are_taken_as_programs_have_them(monkeypatch):
    monkeypatch.setenv("TAILRACE_PARAMETERS", '{"drive": 3.5, "kind": "ITG"}')
    assert checked_parameters(None) == {"drive": 3.5, "kind": "ITG"}
    given = {"n": np.int32(3), "x": np.float32(0.5), "on": np.True_, "zero_d": np.array(2.0)}
    assert repr(checked_parameters(given)) == "{'n': 3, 'x': 0.5, 'on': True, 'zero_d': 2.0}"


@pytest.mark.parametrize("given", ["drive=3.5", "[1]", {"x": [1, 2]}, {"x": np.nan}, {1: 2}, {"x": None}])
def test_other_parameters_are_refused(given):
    with pytest.raises(TypeError, match="parameter"):
        checked_parameters(given)


def test_a_text_beyond_ascii_is_read_in_any_locale_or_refused():
    assert checked_parameters('{"\udcc3\udca9": "\udcc3\udca9"}') == {"é": "é"}
    with pytest.raises(ValueError, match="not valid UTF-8"):
        checked_parameters({"kind": "\udc80"})
