"""Checks on an unmodified WarpX that the engine costs no run, serves several outputs, and can stop the code.

    micromamba create -p ENVIRONMENT -c conda-forge warpx
    python -m benchmarks.engine.warpx_safety ENVIRONMENT NEW_DIRECTORY

The deck is that of `warpx.py`. Live values are compared with WarpX's own files.
"""

import argparse
import os
import subprocess
import time
from pathlib import Path

import h5py
from numpy.testing import assert_allclose

import tailrace
from tests.cluster.native.engine import plugin_variable

DECK = Path(__file__).with_name("warpx.inputs")
LIVE = "live.adios2_engine.parameters"
REFINED = ["amr.max_level=1", "warpx.fine_tag_lo=-5e-6 -35e-6", "warpx.fine_tag_hi=5e-6 -25e-6"]
SECOND = [line.replace("live.", "slow.") for line in DECK.read_text().splitlines() if line[:5] == "live."]
SECOND += ["slow.intervals=25", "slow.adios2_engine.parameters.Interval=25", "files.intervals=5"]
SECOND += ["diagnostics.diags_names=files live slow"]


def energy(arrays, name="E/y"):
    return (arrays[name] ** 2).sum(axis=(1, 2))


def laser(arrays):
    return {"laser": energy(arrays)}


def in_files(folder, iterations):
    def at(iteration):
        with h5py.File(folder / f"diags/files/openpmd_{iteration:06}.h5") as file:
            return (file[f"data/{iteration}/fields/E/y"][:] ** 2).sum()

    return [*map(at, iterations)]


class WarpX:
    def __init__(self, root, folder):
        self._program, self._folder = root / "bin/warpx.2d", folder
        self._environment = os.environ | plugin_variable(root)
        self._environment |= {"OPENPMD_ADIOS2_PRETEND_ENGINE": "bp5", "OMP_NUM_THREADS": "1"}

    def run(self, title, address, *settings):
        """Returns its folder and what the engine has said. WarpX must end well."""
        (folder := self._folder / title).mkdir(parents=True)
        command = [self._program, DECK, "max_step=100", "diagnostics.diags_names=files live"]
        command += [f"{LIVE}.Address={address}", *settings]
        began = time.monotonic()
        ended = subprocess.run(command, cwd=folder, env=self._environment, capture_output=True, text=True)
        said = [line for line in ended.stderr.splitlines() if line.startswith("tailrace")]
        print(f"{title}: {time.monotonic() - began:.1f} s", *said, sep="\n  ")
        assert ended.returncode == 0, ended.stderr
        return folder, "\n".join(said)


def check_refined_level(warpx, address, client):
    job = client.submit(lambda arrays: laser(arrays) | {"fine": energy(arrays, "E_lvl1/y")}, name="refined")
    folder, said = warpx.run("refined", address, *REFINED)
    values = [result.value for result in job.latest().results("laser", timeout=60)]
    assert_allclose(values, in_files(folder, range(0, 101, 10)), rtol=1e-11)
    fine = list(job.latest().results("fine", timeout=60))
    assert [(result.status, "leave a gap" in result.reason) for result in fine] == [("failed", True)] * 11
    assert "E_lvl1/y" in said and "E_lvl1/y" in client.status().run.faults
    job.cancel()


def check_other_errors(warpx, address, client):
    job = client.submit(laser, name="errors")
    folder, said = warpx.run("unnamed-outputs", address, *SECOND, f"slow{LIVE[4:]}.Address={address}")
    assert "its own Output" in said and "its own Output" in client.status().run.reason
    assert in_files(folder, [100])
    assert "did you mean Interval" in warpx.run("misspelt", address, f"{LIVE}.Intervall=10")[1]
    job.cancel()


def check_stop(warpx, address, client):
    job = client.submit(
        lambda arrays: {"stop": tailrace.steer("stop", arrays["iteration"] >= 30)}, name="stop"
    )
    settings = ["max_step=2000", "diagnostics.diags_names=live checkpoint", "checkpoint.intervals=1000"]
    folder, _ = warpx.run("stop", address, *settings, "warpx.break_signals=USR1", f"{LIVE}.StopSignal=USR1")
    last = max(int(path.name.removeprefix("checkpoint")) for path in folder.glob("diags/checkpoint*"))
    print(f"  the alert was true from iteration 30, and the last checkpoint is at {last}")
    assert 30 <= last < 1000 and job.latest().ending == "closed"
    assert "no handler" in warpx.run("no-handler", address, f"{LIVE}.StopSignal=USR2")[1]
    beside = client.submit(laser, name="beside")
    warpx.run("no-signal", address)
    try:
        job.latest()
    except tailrace.JobRefused as refusal:
        print(f"  {refusal}")
    else:
        raise AssertionError("a stop that reaches nobody was accepted")
    job.cancel(), beside.cancel()


def time_redistribution(warpx, address, client):
    job = client.submit(laser, name="legs")
    for turn in range(3):
        warpx.run(f"without-RedistributeInterval-{turn}", address)
        warpx.run(f"with-five-legs-{turn}", address, f"{LIVE}.RedistributeInterval=20")
    job.cancel()


def check_two_outputs(warpx, kept):
    with tailrace.LocalPool(members=2) as local, tailrace.Pool(local.address) as pool:
        pool.submit(laser, "laser", keep=kept)
        named = [f"{name}{LIVE[4:]}.Output={name}" for name in ("live", "slow")]
        folder, _ = warpx.run(
            "outputs", local.address, *SECOND, *named, f"slow{LIVE[4:]}.Address={local.address}"
        )
        while any(member.state != "ended" for member in pool.members()):
            time.sleep(0.1)
        for name, interval in ("live", 10), ("slow", 25):
            values = pool.table("laser", "laser").value.sel(member=name).dropna("step")
            assert_allclose(values, in_files(folder, range(0, 101, interval)), rtol=1e-11)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("environment", type=Path, help="where WarpX and its ADIOS2 are installed")
    parser.add_argument("folder", type=Path)
    options = parser.parse_args()
    warpx = WarpX(options.environment.resolve(), folder := options.folder.resolve())
    check_two_outputs(warpx, folder / "kept")
    with tailrace.LocalCluster(workers=2) as cluster, tailrace.Client(cluster.address) as client:
        for check in check_refined_level, check_other_errors, check_stop, time_redistribution:
            check(warpx, cluster.address, client)
    print("All checks have passed.")


if __name__ == "__main__":
    main()
