"""The axis `step` counts 0, 1, 2 in floats, and the variable `time` has the seconds.

In the control it counts in integers.
"""

import numpy as np
import xarray as xr
from common import CONTROL, local_cluster, read, run
from extra import replay


def case(folder):
    arrays = {"u": (("step", "x"), np.ones((3, 4))), "time": ("step", [0.5, 0.75, 4], {"units": "s"})}
    steps = np.arange(3, dtype=int if CONTROL else float)
    xr.Dataset(arrays, {"step": steps}).to_netcdf(path := folder / "out.nc")
    cluster, client = local_cluster(1)
    job = client.submit(lambda arrays: {"sum": arrays["u"].sum(axis=1)})
    played, expected = replay(cluster.address, path), [0.5, 0.75, 4]
    if played.returncode:
        return False, expected, played.stderr.strip().splitlines()[-1]
    got = [result.time for result in read(job, "sum", 5).values()]
    return got == expected, expected, got


run(case)
