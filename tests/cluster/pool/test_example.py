"""The scan of `examples/scan`, by its one command and under a real Slurm."""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import matplotlib.image
import numpy as np
import pytest

import tailrace
from tests.cluster.slurm import Slurm
from tests.system import BIN, ROOT, eventually

EXAMPLE = ROOT / "examples" / "scan"


def scan(folder, *drives, **variables):
    command = [sys.executable, EXAMPLE / "run.py", *drives]
    out = subprocess.check_output(command, cwd=folder, env=os.environ | variables, text=True, timeout=600)
    return out, results_in(folder)


def results_in(folder):
    assert matplotlib.image.imread(folder / "flux.png").std() > 0
    return tailrace.open_results(folder / "results")["flux"]


def test_a_short_scan_says_that_it_has_not_converged(tmp_path):
    out, flux = scan(tmp_path, "0.6", "1.0", MOST_STEPS="40")
    assert out.count("has not converged") == 2
    assert flux.drive.values.tolist() == [0.6, 1]
    assert 0 < flux["mean"][0, -1] < flux["mean"][1, -1]


@pytest.mark.slow
def test_a_member_stops_once_its_flux_has_converged(tmp_path):
    out, flux = scan(tmp_path, "1.6")
    assert "drive_1.6 has converged" in out
    assert np.any(flux["error"][0, -20:] < 0.05 * flux["mean"][0, -20:])


@pytest.mark.slow
def test_a_job_array_runs_the_scan(tmp_path):
    shutil.copytree(EXAMPLE, tmp_path, dirs_exist_ok=True)
    with tempfile.TemporaryDirectory() as folder, Slurm(Path(folder), 4) as slurm:
        slurm.run("sbatch", "scan.sbatch", 0.6, 0.8, 1.0, cwd=tmp_path, INTERFACE="lo", MOST_STEPS="40")
        slurm.wait_for(*["COMPLETED"] * 4)
    assert results_in(tmp_path).status.values[:, -1].tolist() == ["ok"] * 3


@pytest.mark.slow
def test_the_job_gives_up_the_workers_of_a_node_that_slurm_has_lost(tmp_path):
    """Killed workers refuse connections here, and need no giving up. So the test notes the commands."""
    shutil.copytree(EXAMPLE, tmp_path, dirs_exist_ok=True)
    (spy := tmp_path / "tailrace").write_text(f'#!/bin/sh\necho "$@" >>commands\nexec {BIN}/tailrace "$@"\n')
    spy.chmod(0o755)
    variables = {"INTERFACE": "lo", "WATCH_S": "1", "PATH": f"{tmp_path}:{BIN}:{os.environ['PATH']}"}

    def given_up():
        lines = (tmp_path / "commands").read_text().splitlines()
        return {tuple(line.split()[1:3]) for line in lines if line.startswith("give-up")}

    with tempfile.TemporaryDirectory() as folder, Slurm(Path(folder), 3) as slurm:
        slurm.run("sbatch", "scan.sbatch", 1.0, cwd=tmp_path, **variables)
        (contact_file,) = eventually(lambda: [*tmp_path.glob("pool-*/clusters/*/contact.json")])
        slurm.lose("n2")
        eventually(lambda: (str(contact_file), "n2") in given_up())
        assert {node for _, node in given_up()} == {"n2"}


@pytest.mark.slow
def test_the_time_limit_loses_no_accepted_step(tmp_path):
    shutil.copytree(EXAMPLE, tmp_path, dirs_exist_ok=True)
    member, log = (tmp_path / "member.py").read_text(), tmp_path / "accepted"
    noting = member.replace("bridge.put(", "receipt = bridge.put(").replace(
        "        if has_converged :=",
        "        receipt.wait(60)\n"
        "        if receipt.status == 'accepted':\n"
        "            print(receipt.step, file=open('accepted', 'a'))\n"
        "        if has_converged :=",
    )
    (tmp_path / "member.py").write_text(noting)
    variables = {"INTERFACE": "lo", "TOLERANCE": "0", "MOST_STEPS": "1000000"}
    with tempfile.TemporaryDirectory() as folder, Slurm(Path(folder), 3) as slurm:
        job = slurm.run("sbatch", "--parsable", "scan.sbatch", 0.6, cwd=tmp_path, **variables)
        eventually(lambda: log.exists() and len(log.read_text().split()) > 20)
        slurm.run("scontrol", "update", f"JobId={job}", "EndTime=now+1")
        slurm.wait_for("TIMEOUT", "CANCELLED")
    accepted = [*map(int, log.read_text().split())]
    flux = tailrace.open_results(tmp_path / "results", simulation="drive_0.6")["flux"]
    assert set(accepted) <= set(flux.step.values[np.isin(flux.status, ["ok", "warmup"])])
    states = (tmp_path / "results" / "drive_0.6" / "states").glob("step-*")
    assert max((int(path.name.split("-")[1]) for path in states), default=-1) >= accepted[-1]
