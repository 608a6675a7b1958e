"""The manual's shell sessions, run by a real shell."""

import os
import re
import shutil
import signal
import subprocess
from contextlib import suppress

import pytest

from tests.cluster.manual.test_docs import blocks
from tests.cluster.native import EXAMPLES, need_to_link
from tests.system import BIN, SYSTEM_PATH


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
