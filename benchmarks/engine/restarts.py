"""Checks a chain of batch jobs of an unmodified WarpX, each with a cluster of its own.

    python -m benchmarks.engine.restarts ENVIRONMENT NEW_DIRECTORY [SETTING ...]

The environment is that of `warpx.py`. The jobs stop in different ways, and each restarts from a checkpoint of
the one before. In the end, the recording and its running sums must hold each of WarpX's regular files once.
"""

import argparse
import os
import signal
import subprocess
import sys
from pathlib import Path

import h5py
import numpy as np
from numpy.testing import assert_allclose, assert_array_equal

import tailrace
from tests.cluster.native.engine import plugin_variable
from tests.system import eventually

RECIPE = """
import tailrace

def analyses(arrays):
    energy = (arrays["E/y"] ** 2).sum(axis=(1, 2))
    return {
        "iteration": arrays["iteration"] + 0,
        "energy": tailrace.scan(lambda total, now: (total + now,) * 2, 0.0, energy),
    }
"""
SETTINGS = [
    "diagnostics.diags_names=files live checkpoint",
    "amr.max_grid_size=128",
    "checkpoint.intervals=25",
    "live.adios2_engine.parameters.CheckpointInterval=25",
    "warpx.break_signals=USR1",
    "warpx.checkpoint_signals=USR2",
]
JOBS = [(0, 43), (43, 92), (75, 120), (100, 140), (140, None), (None, None), (None, 500)]
"""The checkpoint that each restarts from, or None for the latest, and its last iteration.

One without a last iteration is told by signals to write a checkpoint, and later to stop.
"""


def stop_by_signals(warpx, folder, iteration):
    for number, later in (signal.SIGUSR2, 20), (signal.SIGUSR1, 50):
        eventually((folder / f"diags/files/openpmd_{iteration // 10 * 10 + later:06}.h5").exists)
        warpx.send_signal(number)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("environment", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("settings", nargs="*", help="such as warpx.write_diagnostics_on_restart=1")
    options = parser.parse_args()
    root, folder = options.environment.resolve(), options.folder.resolve()
    folder.mkdir()
    (folder / "sums.py").write_text(RECIPE)
    variables = plugin_variable(root) | {"OPENPMD_ADIOS2_PRETEND_ENGINE": "bp5", "OMP_NUM_THREADS": "1"}
    launch = {"cwd": folder, "env": os.environ | variables, "stdout": subprocess.DEVNULL}

    for start, stop in JOBS:
        start = int(max(folder.glob("diags/checkpoint??????")).name[-6:]) if start is None else start
        print("From iteration", start, flush=True)
        with tailrace.LocalCluster(workers=2) as cluster:
            submit = ["submit", cluster.address, "sums.py", "--keep", "kept", "--until", "ended"]
            recorder = subprocess.Popen([sys.executable, "-m", "tailrace", *submit], **launch)
            settings = [f"live.adios2_engine.parameters.Address={cluster.address}", f"max_step={stop or 450}"]
            settings += [f"amr.restart=diags/checkpoint{start:06}"] if start else []
            command = [root / "bin/warpx.2d", Path(__file__).with_name("warpx.inputs")]
            warpx = subprocess.Popen([*command, *SETTINGS, *settings, *options.settings], **launch)
            if stop is None:
                stop_by_signals(warpx, folder, start)
            assert (warpx.wait(), recorder.wait(120)) == (0, 0)

    iterations, energies = range(0, JOBS[-1][1] + 1, 10), []
    for iteration in iterations:
        with h5py.File(folder / f"diags/files/openpmd_{iteration:06}.h5") as file:
            energies.append((file[f"data/{iteration}/fields/E/y"][:] ** 2).sum())
    recorded = tailrace.open_results(folder / "kept")
    assert_array_equal(recorded["iteration"].value, iterations)
    assert_allclose(recorded["energy"].value, np.cumsum(energies), rtol=1e-11)
    print(f"Each of the {len(iterations)} regular outputs counts once")


if __name__ == "__main__":
    main()
