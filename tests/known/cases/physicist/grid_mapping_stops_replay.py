"""A CF file has a grid mapping: an integer that only carries attributes, and that no job reads.

In the control that integer is written.
"""

import netCDF4
import numpy as np
from common import CONTROL, local_cluster, read, run
from extra import replay


def case(folder):
    with netCDF4.Dataset(path := folder / "out.nc", "w") as file:
        file.createDimension("time", 3)
        file.createDimension("x", 4)
        file.createVariable("u", "f4", ("time", "x"))[:] = np.ones((3, 4))
        file["u"].grid_mapping = "crs"
        file.createVariable("crs", "i4").grid_mapping_name = "latitude_longitude"
        if CONTROL:
            file["crs"][...] = 0
    cluster, client = local_cluster(1)
    job = client.submit(lambda arrays: {"sum": arrays["u"].sum(axis=1)})
    played, expected = replay(cluster.address, path), [4, 4, 4]
    if played.returncode:
        return False, expected, played.stderr.strip().splitlines()[-1]
    got = [float(result.value) for result in read(job, "sum", 5).values()]
    return got == expected, expected, got


run(case)
