"""A refined level, as WarpX writes `rho_lvl1` into openPMD's BP5 files: it has the whole grid's shape, and
only the patch is written. The patch holds 1, and the coarse mesh `E` holds 1e12.

`replay` must give the unwritten cells as NaN or 0, or refuse that array as the engine does. So the level's
highest value is 1. In the control the level is written whole.
"""

import numpy as np
import openpmd_api
from common import CONTROL, local_cluster, read, run
from extra import replay


def case(folder):
    series = openpmd_api.Series(str(folder / "data_%T.bp5"), openpmd_api.Access.create)
    for number in range(6):
        iteration = series.write_iterations()[number]
        iteration.time = float(number)
        for name, value, rows in ("E", 1e12, 32), ("rho_lvl1", 1.0, 32 if CONTROL else 8):
            mesh = iteration.meshes[name]
            mesh.axis_labels, mesh.grid_spacing, mesh.grid_global_offset = ["z", "x"], [1.0, 1.0], [0.0, 0.0]
            mesh.reset_dataset(openpmd_api.Dataset(np.dtype(float), [32, 32]))
            mesh.store_chunk(np.full((rows, 32), value), [0, 0], [rows, 32])
        iteration.close()
    series.close()
    cluster, client = local_cluster()
    job = client.submit(
        lambda arrays: {name: np.nanmax(arrays[name], axis=(1, 2)) for name in ("E", "rho_lvl1")},
        name="peaks",
    )
    played = replay(cluster.address, folder / "data_%T.bp5")
    if played.returncode:
        return "rho_lvl1" in played.stderr.splitlines()[-1], "peaks of 1, or a refusal", played.stderr[-200:]
    peaks = [
        float(result.value) for result in read(job.latest(), "rho_lvl1").values() if result.status == "ok"
    ]
    return set(peaks) <= {1}, "peaks of 1", f"{peaks}, all ok"


run(case)
