"""Where axes have names, `evaluate` must take the one called `time` (language.md), or refuse.

A Zarr array names its axes (x, time). `evaluate` silently takes x for time. The control opens it with
xarray.
"""

import numpy as np
import xarray as xr
import zarr
from common import CONTROL, run
from extra import values

import tailrace


def case(folder):
    group = zarr.open_group(folder / "run.zarr", mode="w")
    phi = group.create_array("phi", data=np.ones((5, 1)) * [1.0, 2, 6], dimension_names=["x", "time"])
    arrays = xr.open_zarr(folder / "run.zarr", consolidated=False) if CONTROL else {"phi": phi}
    try:
        got = values(tailrace.evaluate(lambda a: {"x": a["phi"].mean(axis=1)}, arrays)["x"])
    except ValueError as error:
        return "time" in str(error) and not CONTROL, "[1, 2, 6], or a refusal", error
    return got == [1, 2, 6], "[1, 2, 6], or a refusal", got


run(case)
