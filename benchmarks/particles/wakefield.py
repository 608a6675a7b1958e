"""Checks `examples/analyses/beam.py` on FBPIC under MPI, through a worker's crash and a restart.

python -m benchmarks.particles.wakefield NEW_DIRECTORY     # It needs fbpic, pyfftw and openpmd-viewer.

Every live result is compared with NumPy on the files that FBPIC itself has written.
"""

import os
import subprocess
import sys
from pathlib import Path

import h5py
import numpy as np
from numpy.testing import assert_allclose
from scipy.constants import c, m_e

import tailrace
from examples.analyses.beam import GAMMA_EDGES, analyses

SETTINGS = {"FBPIC_DISABLE_THREADING": "1", "OPENPMD_VERIFY_HOMOGENEOUS_EXTENTS": "0"}
"""The second lets openPMD read the checkpoints of FBPIC."""
RANKS = 3
CRASH_STEP = 30
LAST_ITERATIONS = 470, 700
"""Of the two runs. The second goes back to the checkpoint of iteration 400."""


def launch(address, folder, last_iteration):
    script, launcher = (
        Path(__file__).with_name("wakefield_rank.py"),
        Path(sys.executable).with_name("mpiexec"),
    )
    command = [launcher, "-n", str(RANKS), sys.executable, script, address, str(last_iteration)]
    return subprocess.Popen(command, cwd=folder, env=os.environ | SETTINGS)


def by_numpy(folder, step):
    with h5py.File(folder / f"diags/hdf5/data{10 * step:08}.h5") as file:
        stored = file[f"data/{10 * step}/particles/electrons"]
        x, z, w, ids = (stored[name][:] for name in ("position/x", "position/z", "weighting", "id"))
        ux, uy, uz = (stored[f"momentum/{axis}"][:] / (m_e * c) for axis in "xyz")
    beam, limits = uz > 1, [(-40e-6, 0), (-5, 15)]
    spread = np.cov(x[beam], ux[beam], aweights=w[beam], bias=True) if beam.any() else np.full((2, 2), np.nan)
    return {
        "rows": len(w),
        "spectrum": np.bincount(np.digitize(np.sqrt(1 + ux**2 + uy**2 + uz**2), GAMMA_EDGES), w, 66)[1:-1],
        "phase_space": np.histogram2d(z - z.max(initial=-1), uz, 128, limits, weights=w)[0],
        "emittance": np.sqrt(spread[0, 0] * spread[1, 1] - spread[0, 1] ** 2),
        "fastest": np.sort(uz[beam])[::-1][:10],
        "uz_by_id": dict(zip(ids[beam].tolist(), uz[beam], strict=True)),
    }


def check(job, folder, spectra):
    """`spectra` has, by step, the times and spectra that the time average is made of. This adds to it."""
    names = ("spectrum", "phase_space", "emittance", "fastest", "mean_spectrum")
    for results in zip(*(job.results(name, timeout=120) for name in names), strict=True):
        assert {result.status for result in results} == {"ok"}, results
        live, step = {name: row.value for name, row in zip(names, results, strict=True)}, results[0].step
        expected = by_numpy(folder, step)
        for name in names[:3]:
            assert_allclose(live[name], expected[name], rtol=1e-9)
        # FBPIC's files round the momenta, so particles that are equally fast may change places.
        assert_allclose(live["fastest"]["uz"], expected["fastest"], rtol=1e-14)
        by_id = [expected["uz_by_id"][particle] for particle in live["fastest"]["id"].tolist()]
        assert_allclose(by_id, expected["fastest"], rtol=1e-14)
        spectra[step] = results[0].time, expected["spectrum"]
        times, values = zip(*(spectra[earlier] for earlier in range(step + 1)), strict=True)
        if step:
            assert_allclose(live["mean_spectrum"], np.trapezoid(values, times, axis=0) / times[-1], rtol=1e-9)
        print(f"step {step}: {expected['rows']:,} rows, {len(expected['uz_by_id']):,} in the beam: all match")


def main(folder):
    folder.mkdir()
    spectra = {}
    with tailrace.LocalCluster(workers=3) as cluster, tailrace.Client(cluster.address) as client:
        recipe = client.submit(analyses, name="beam")
        for last_iteration in LAST_ITERATIONS:
            with launch(cluster.address, folder, last_iteration) as ranks:
                if not spectra:
                    next(row for row in recipe.results("spectrum", timeout=600) if row.step == CRASH_STEP)
                    cluster.workers[0].kill()
            assert ranks.returncode == 0
            check(recipe.latest(), folder, spectra)


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve())
