"""The manual's shell sessions and the Slurm script, run by a real shell."""

import os
import re
import shutil
import signal
import subprocess
from contextlib import suppress

import numpy as np
import pytest

import tailrace
from tests.cluster.native import EXAMPLES, need_to_link
from tests.cluster.test_docs import blocks
from tests.system import BIN, ROOT, SYSTEM_PATH

SRUN = """#!/bin/bash
[[ $* == *job-name=workers* ]] && echo $$ > workers.pid
while [[ $1 == --* ]]; do shift; done
exec "$@"
"""
SCANCEL = """#!/bin/bash
if [[ $1 == --signal=TERM ]]; then kill -TERM $(cat workers.pid); else echo "cancel $1" >> queue; fi
"""
SBATCH = '#!/bin/bash\necho "links=$LINKS $2" >> queue\necho $((SLURM_JOB_ID + 1))\n'
WARNS_OF_THE_LIMIT = """(until [[ -s checkpoint.txt ]]; do sleep 0.05; done; sleep 0.2; kill -USR1 $$) &
exec bash "$@"
"""
BLOWS_UP = """#!/usr/bin/env python
import os, sys, numpy as np, tailrace
bridge = tailrace.Bridge(sys.argv[1], rank=0, size=1, arrays={"x": tailrace.Block((2,), (0,), (2,), "f8")})
assert bridge.wait_for_analysis()
bridge.put({"x": np.array([1, np.inf])}).wait()
os._exit(7)
"""
SAVES_AT_THE_END = """import sys, tailrace
with tailrace.Client(sys.argv[1]) as client:
    print(client.submit({"top": client.array("x").max(axis=1)}).results("top").to_pandas().value[0])
"""


@pytest.fixture
def folder(tmp_path):
    return shutil.copytree(EXAMPLES, tmp_path / "simulations")


def bash(folder, *arguments, **variables):
    """The exit code and the output. What the shell leaves running ends with it."""
    path = os.pathsep.join(map(str, [folder, BIN, os.environ["PATH"]]))
    options = {"cwd": folder, "env": os.environ | variables | {"PATH": path}, "start_new_session": True}
    with open(folder / "output", "w") as output:
        shell = subprocess.Popen(["bash", *arguments], stdin=subprocess.DEVNULL, stdout=output, **options)
    try:
        return shell.wait(200), (folder / "output").read_text()
    finally:
        with suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)


def test_the_simulation_developers_first_run(folder):
    need_to_link()
    session = blocks("docs/simulations.md", "sh")[0].removeprefix("cd examples/simulations\n")
    code, output = bash(folder, "-ec", f"{session}wait $!")
    accepted, skipped = map(int, re.search(r"(\d+) steps accepted, (\d+) skipped", output).groups())
    assert (code, accepted + skipped, output.count("peak")) == (0, 100, accepted)
    assert accepted


def test_the_three_ways_to_build(folder):
    need_to_link("mpicc", "mpifort", "cmake", "make")
    for language in ("c", "f90"):
        shutil.copy(folder / f"drift.{language}", folder / f"sim.{language}")
    project = "cmake_minimum_required(VERSION 3.20)\nproject(sim C)\nadd_executable(sim sim.c)\n"
    (folder / "CMakeLists.txt").write_text(project + blocks("docs/simulations.md", "cmake")[0])
    # The system's MPI comes first, as only it has a Fortran module.
    session = f"PATH={SYSTEM_PATH}:$PATH\n{blocks('docs/simulations.md', 'sh')[1]}cmake --build build"
    assert bash(folder, "-ec", session, CC="mpicc")[0] == 0


def test_the_operators_drill(folder):
    code, output = bash(folder, "-c", blocks("docs/operations.md", "sh")[1])
    accepted, skipped = map(int, re.search(r"(\d+) steps accepted, (\d+) skipped", output).groups())
    peaks = (folder / "peaks.txt").read_text()
    assert (code, accepted + skipped) == (0, 200)
    assert (peaks.count("peak"), peaks.count("skipped")) == (accepted, skipped)


def test_the_slurm_script_keeps_the_results_of_a_simulation_that_fails(folder):
    for name, text in {
        "srun": SRUN,
        "scancel": SCANCEL,
        "sim": BLOWS_UP,
        "save.py": SAVES_AT_THE_END,
    }.items():
        (folder / name).write_text(text)
        (folder / name).chmod(0o755)
    slurm = {"SLURM_JOB_ID": "1", "SLURM_JOB_NUM_NODES": "1", "SLURM_CPUS_ON_NODE": "2"}
    script = ROOT / "examples" / "slurm" / "side_by_side.sbatch"
    code, _ = bash(folder, script, "save.py", "./sim", INTERFACE="lo", WORKERS_PER_NODE="2", **slurm)
    assert (code, (folder / "analysis-1.out").read_text()) == (7, "inf\n")
    assert not (folder / "tailrace-1.json").exists()


def test_a_chain_of_slurm_jobs_goes_on_after_a_time_limit(folder):
    for name, text in {"srun": SRUN, "scancel": SCANCEL, "sbatch": SBATCH, "squeue": "echo 30:00"}.items():
        (folder / name).write_text(text)
        (folder / name).chmod(0o755)
    examples = ROOT / "examples" / "slurm"
    link = (examples / "side_by_side.sbatch", examples / "modes.py", examples / "restarting.py")
    slurm = {"SLURM_JOB_NUM_NODES": "1", "SLURM_CPUS_ON_NODE": "2", "INTERFACE": "lo", "KEEP": "kept"}
    first = slurm | {"SLURM_JOB_ID": "1", "LINKS": "3", "WORKERS_PER_NODE": "2"}
    assert bash(folder, "-c", WARNS_OF_THE_LIMIT, "bash", *link, "10000", **first)[0] != 0
    steps = int((folder / "checkpoint.txt").read_text()) + 10
    second = slurm | {"SLURM_JOB_ID": "2", "LINKS": "2", "WORKERS_PER_NODE": "1"}
    assert bash(folder, *link, str(steps), **second)[0] == 0
    queue = ["links=2 --dependency=afterany:1", "links=1 --dependency=afterany:2", "cancel 3"]
    assert (folder / "queue").read_text().splitlines() == queue
    modes = tailrace.open_results(folder / "kept")["modes"]
    used = modes.where(modes.status == "ok", drop=True)
    assert (list(modes.step), len(set(used.run.values))) == (list(range(steps)), 2)
    np.testing.assert_array_equal(used.n_samples, 1 + np.arange(len(used.step)))
