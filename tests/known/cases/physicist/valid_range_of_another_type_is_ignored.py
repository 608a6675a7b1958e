"""Zarr keeps attributes as JSON, so a `valid_range` loses its type. The case lists which sums are NaN.

In the control the same dataset is saved as netCDF.
"""

import numpy as np
import xarray as xr
from common import CONTROL, local_cluster, read, run
from extra import replay


def case(folder):
    values = np.float32([[200, 200], [200, -999], [200, 200]])
    dataset = xr.Dataset({"u": (("time", "x"), values, {"valid_range": np.float32([150, 350])})})
    path = folder / ("out.nc" if CONTROL else "out.zarr")
    (dataset.to_netcdf if CONTROL else dataset.to_zarr)(path)
    cluster, client = local_cluster(1)
    job = client.submit(lambda arrays: {"sum": arrays["u"].sum(axis=1)})
    played, expected = replay(cluster.address, path), [False, True, False]
    if played.returncode:
        return False, expected, played.stderr.strip().splitlines()[-1]
    got = [bool(np.isnan(result.value)) for result in read(job, "sum", 5).values()]
    return got == expected, expected, got


run(case)
