"""Checks the ADIOS2 engine on an unmodified WarpX, through a worker's crash and a restart.

    micromamba create -p ENVIRONMENT -c conda-forge warpx
    python -m benchmarks.engine.warpx ENVIRONMENT NEW_DIRECTORY

WarpX sends one diagnostic to Tailrace, and writes another just like it to openPMD files. Every live result
is compared with NumPy on those files, and so is every result of `tailrace replay` on them.
conda-forge's WarpX has no MPI. So at the end four ranks share out its boxes, and put them through the engine.
"""

import argparse
import os
import shlex
import subprocess
import sys
from pathlib import Path

import h5py
import numpy as np
from numpy.testing import assert_allclose, assert_array_equal
from scipy.constants import c, m_e

import tailrace
from tests.cluster.native.engine import launch_command, plugin_variable

INTERVAL = 10
CRASH_STEP = 15
RUNS = (["max_step=370"], ["max_step=600", "amr.restart=diags/checkpoint000300"])
GAMMA_EDGES = np.geomspace(1, 30, 65)
PHASE_SPACE = [(-60e-6, 90e-6), (-5, 15)]
TAILRACE = [sys.executable, "-m", "tailrace"]


def particle_analyses(e):
    """It works alike on Tailrace's particles and on a dict of NumPy arrays."""
    ux, uy, uz = (e[f"momentum/{axis}"] / (m_e * c) for axis in "xyz")
    gamma, weights = np.sqrt(1 + ux**2 + uy**2 + uz**2), e["weighting"]
    return {
        # NumPy's `histogram` takes differences of a running sum, and so rounds the small bins.
        "spectrum": np.histogramdd([gamma], [GAMMA_EDGES], weights=weights)[0],
        "phase_space": np.histogram2d(e["position/z"], uz, 128, PHASE_SPACE, weights=weights)[0],
        "charge": (e["charge"] * weights).sum(),
    }


def analyses(arrays):
    e, wake = arrays["electrons"], arrays["E/z"]
    particles = particle_analyses(e)
    return particles | {
        "fastest": e[["id", "momentum/z"]].top(10, by="momentum/z"),
        "mean_spectrum": tailrace.time_average(particles["spectrum"]),
        "wake": wake[:, :, 28:36],
        "mean_wake": tailrace.time_average(wake[:, :, 28:36]),
        "laser": (arrays["E/y"] ** 2).sum(axis=(1, 2)),
        "z": wake.coords["z"] + 0 * wake[:, :, 0],
        "iteration": arrays["iteration"] + 0,
    }


def by_numpy(folder, step):
    with h5py.File(folder / f"diags/files/openpmd_{INTERVAL * step:06}.h5") as file:
        stored = file[f"data/{INTERVAL * step}"]
        e, mesh = {}, stored["fields/E"].attrs
        for name in ("id", "charge", "weighting", "position/z", "momentum/x", "momentum/y", "momentum/z"):
            column = stored[f"particles/electrons/{name}"]
            is_constant = "value" in column.attrs
            e[name] = np.full(column.attrs["shape"], column.attrs["value"]) if is_constant else column[:]
        fastest = np.lexsort((e["id"], -e["momentum/z"]))[:10]
        return particle_analyses(e) | {
            "fastest": {name: e[name][fastest] for name in ("id", "momentum/z")},
            "wake": stored["fields/E/z"][:, 28:36],
            "laser": (stored["fields/E/y"][:] ** 2).sum(),
            "z": mesh["gridGlobalOffset"][0] + (np.arange(512) + 0.5) * mesh["gridSpacing"][0],
            "iteration": INTERVAL * step,
            "time": stored.attrs["time"],
            "rows": len(e["id"]),
        }


def check(title, job, folder, steps):
    """The files of a restart have replaced those of the steps that it repeats."""
    expected = [by_numpy(folder, step) for step in range(steps.stop)]
    times = [row["time"] for row in expected]
    for name in job.analyses:
        results = list(job.results(name, timeout=120))
        assert [result.step for result in results] == list(steps), name
        for result in results:
            step, where = result.step, f"{title}: {name} at step {result.step}: {result.reason}"
            assert (result.status, result.time) == ("ok", times[step]), where
            if name == "fastest":
                # WarpX converts the momenta to SI and back for each diagnostic, which alters the last bit.
                assert_allclose(result.value["momentum/z"], expected[step][name]["momentum/z"], rtol=1e-15)
                assert_array_equal(result.value["id"], expected[step][name]["id"], where)
            elif name == "z":
                assert_allclose(result.value, expected[step][name], rtol=0, atol=1e-13, err_msg=where)
            elif not name.startswith("mean_"):
                assert_allclose(result.value, expected[step][name], rtol=1e-11, err_msg=where)
            elif step:
                history = [row[name.removeprefix("mean_")] for row in expected[: step + 1]]
                mean = np.trapezoid(history, times[: step + 1], axis=0) / times[step]
                assert_allclose(result.value, mean, rtol=1e-11, atol=1e-13 * abs(mean).max(), err_msg=where)
    assert job.ending == "closed", job.aborted
    most = max(row["rows"] for row in expected)
    print(f"{title}: all results match on steps {steps[0]} to {steps[-1]}, with up to {most:,} particles")


def run_with_crash(command, launch, victim, recipe):
    with subprocess.Popen(command, **launch) as ranks:
        next(result for result in recipe.results("laser", timeout=120) if result.step == CRASH_STEP)
        victim.kill()
        assert ranks.poll() is None, "the simulation ended before the crash"
    assert ranks.returncode == 0


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("environment", type=Path, help="where WarpX and its ADIOS2 are installed")
    parser.add_argument("folder", type=Path)
    parser.add_argument("settings", nargs="*", help="for WarpX, such as live.openpmd_encoding=v")
    parser.add_argument("--launcher", default="", help="such as 'mpiexec -n 4', for a WarpX with MPI")
    options = parser.parse_args()
    root, folder = options.environment.resolve(), options.folder.resolve()
    folder.mkdir()
    environment = os.environ | plugin_variable(root)
    environment |= {"OPENPMD_ADIOS2_PRETEND_ENGINE": "bp5", "OMP_NUM_THREADS": "2"}

    with tailrace.LocalCluster(workers=4) as cluster, tailrace.Client(cluster.address) as client:
        recipe = client.submit(analyses, name="wake")
        warpx = [*shlex.split(options.launcher), root / "bin/warpx.2d", Path(__file__).with_suffix(".inputs")]
        warpx += [f"live.adios2_engine.parameters.Address={cluster.address}", *options.settings]
        launch = {"cwd": folder, "env": environment, "stdout": subprocess.DEVNULL}
        run_with_crash([*warpx, *RUNS[0]], launch, cluster.workers[0], recipe)
        check("With a crash", recipe.latest(), folder, range(38))
        subprocess.run([*warpx, *RUNS[1]], check=True, **launch)
        check("Restarted", recipe.latest(), folder, range(31, 61))
        series = folder / "diags/files/openpmd_%T.h5"
        subprocess.run([*TAILRACE, "replay", cluster.address, series, "--ranks", "4"], check=True)
        check("Replayed", recipe.latest(), folder, range(61))

        recipe.cancel()
        recipe = client.submit(analyses, name="boxes")
        parameters = {"Address": cluster.address, "Interval": INTERVAL, "CheckpointInterval": 100}
        copier = launch_command("copier", folder, 4, parameters | {"Moving": "z:-56e-6"})
        files, launch["env"] = sorted(folder.glob("diags/boxes/*.bp5")), os.environ | plugin_variable()
        run_with_crash([*copier, *files[:38]], launch, cluster.workers[1], recipe)
        check("On four ranks, with a crash", recipe.latest(), folder, range(38))
        subprocess.run([*copier, *files[31:]], check=True, **launch)
        check("On four ranks, restarted", recipe.latest(), folder, range(31, 61))


if __name__ == "__main__":
    main()
