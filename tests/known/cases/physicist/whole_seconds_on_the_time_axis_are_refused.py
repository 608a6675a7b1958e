"""The time axis `model_time` has a coordinate of its own, in whole seconds.

In the control those are floats.
"""

import numpy as np
import xarray as xr
from common import CONTROL, local_cluster, read, run
from extra import replay


def case(folder):
    seconds = np.array([0, 60, 120], float if CONTROL else int)
    coords = {"model_time": ("model_time", seconds, {"units": "s"})}
    xr.Dataset({"u": (("model_time", "x"), np.ones((3, 4)))}, coords).to_netcdf(path := folder / "out.nc")
    cluster, client = local_cluster(1)
    job = client.submit(lambda arrays: {"sum": arrays["u"].sum(axis=1)})
    played, expected = replay(cluster.address, path), [0, 60, 120]
    if played.returncode:
        return False, expected, played.stderr.strip().splitlines()[-1]
    got = [result.time for result in read(job, "sum", 5).values()]
    return got == expected, expected, got


run(case)
