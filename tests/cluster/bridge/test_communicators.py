"""A simulation's name depends on its ranks, and not on how each of them gives its communicator."""

import subprocess
import sys

import pytest

from tests.system import BIN

SAY_PROCESS_AND_NAME = """
import os
from mpi4py import MPI
import tailrace
world = MPI.COMM_WORLD
comm = world.Split(world.rank // 2)
block = tailrace.Block((2,), (comm.rank,), (1,), "i8")
with tailrace.Bridge("absent.json", arrays={{"u": block}}, **({who})) as bridge:
    os.write(1, f"{{world.rank}} {{bridge._machine.join.simulation}}\\n".encode())
"""


def names(who):
    """Four processes, of which the first two and the last two each have a communicator."""
    command = [BIN / "mpiexec", "-n", "4", sys.executable, "-c", SAY_PROCESS_AND_NAME.format(who=who)]
    return [line[2:] for line in sorted(subprocess.check_output(command, text=True).splitlines())]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1343")
def test_a_simulation_is_not_split_if_only_some_of_its_ranks_give_the_communicator():
    found = names("dict(rank=1, size=2) if comm.rank else dict(comm=comm)")
    assert found[2] == found[3]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1344")
def test_communicators_of_the_base_class_are_told_apart_too():
    found = names("dict(comm=MPI.Comm(comm))")
    assert found[0] == found[1] != found[2] == found[3]
