"""`evaluate` must give what a cluster gives for a replay of the same file.

The time axis holds durations, which xarray stores as integers in a unit of its own choice, here
milliseconds. `evaluate` counts them in seconds, and `replay` takes the stored integers. The control holds
plain seconds.
"""

import numpy as np
import pandas as pd
import xarray as xr
from common import CONTROL, run
from extra import rate, replayed, values

import tailrace


def case(folder):
    t = np.arange(4) / 2
    times = t if CONTROL else pd.to_timedelta(t, unit="s")
    xr.Dataset({"phi": (("time", "x"), 3 * t[:, None] * np.ones(5))}, {"time": times}).to_netcdf(
        folder / "run.nc"
    )
    with xr.open_dataset(folder / "run.nc") as saved:
        expected = values(tailrace.evaluate(rate, saved)["x"])
    _, said, results = replayed(folder / "run.nc", rate)
    return values(results) == expected, f"{expected}, as evaluate gives", values(results) or said


run(case)
