"""The JSON of `watch` has all of a value's numbers."""

import json

import numpy as np
import pandas as pd
import xarray as xr

from tailrace.cli.json_lines import to_json


def test_labelled_arrays_are_not_abridged():
    row = np.arange(2000.0)
    value = [xr.DataArray(row), pd.Series(row), pd.DataFrame({"n": row, "T": -row})]
    assert json.loads(b"".join(to_json(value))) == [[*row], [*row], {"n": [*row], "T": [*-row]}]
