"""An HDF5 file has its times in `t`, with the unit fs.

In the control the unit is ns.
"""

import h5py
import numpy as np
from common import CONTROL, local_cluster, read, run
from extra import replay


def case(folder):
    with h5py.File(path := folder / "out.h5", "w") as file:
        file["u"], file["t"] = np.ones((3, 4)), [0.5, 1, 2]
        file["t"].attrs["units"] = "ns" if CONTROL else "fs"
    cluster, client = local_cluster(1)
    job = client.submit(lambda arrays: {"sum": arrays["u"].sum(axis=1)})
    played, expected = replay(cluster.address, path), [0.5, 1, 2]
    if played.returncode:
        return False, expected, played.stderr.strip().splitlines()[-1]
    got = [result.time for result in read(job, "sum", 5).values()]
    return got == expected, expected, got


run(case)
