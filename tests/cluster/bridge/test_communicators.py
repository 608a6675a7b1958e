"""The simulations of one launch are kept apart and whole, however their ranks give the communicator."""

import subprocess
import sys

import msgspec
import pytest

from tailrace.protocol.state_machine import DeferredTask
from tailrace.protocol.wire.messages import Join, LobbyReport, by_outline
from tailrace.protocol.wire.places import ProcessPlace
from tailrace.scheduler.membership.rendezvous import Rendezvous
from tests.system import BIN
from tests.unit.machines import Idle

SAY_JOIN = """
import os
import msgspec
from mpi4py import MPI
import tailrace
world = MPI.COMM_WORLD
comm = world.Split(world.rank // 2)
block = tailrace.Block((2,), (comm.rank,), (1,), "i8")
with tailrace.Bridge("absent.json", arrays={{"u": block}}, **({who})) as bridge:
    join = msgspec.structs.replace(bridge._machine.join, instance=str(world.rank))
    os.write(1, msgspec.msgpack.encode(join).hex().encode() + b"\\n")
"""


def launch(who):
    """Returns a function that gives the run, if any, which some of four processes make."""
    command = [BIN / "mpiexec", "-n", "4", sys.executable, "-c", SAY_JOIN.format(who=who)]
    lines = subprocess.check_output(command, text=True).split()
    joins = [msgspec.msgpack.decode(bytes.fromhex(line), type=Join) for line in lines]

    def run_of(*processes):
        rendezvous = Rendezvous(machine := Idle())
        chosen = {link: join for link, join in enumerate(joins) if int(join.instance) in processes}
        rendezvous.hear(1, LobbyReport(by_outline(chosen)))
        rendezvous.watch()
        rendezvous.form_run("run", "", next_leg=None)
        for action in machine.take_actions():
            if isinstance(action, DeferredTask):
                action.work()
        rendezvous.watch()
        run = rendezvous.form_run("run", "", next_leg=None)
        return run and run.instances

    return run_of


@pytest.mark.parametrize(
    "who",
    [
        "dict(comm=MPI.Comm(comm))",
        "dict(rank=1, size=2) if comm.rank else dict(comm=comm)",
        "dict(comm=comm) if comm.rank else dict(rank=0, size=2)",
    ],
)
def test_two_simulations_of_one_launch_are_neither_split_nor_mixed(who):
    """Four processes, of which the first two and the last two each have a communicator."""
    run_of = launch(who)
    assert run_of(0, 3) is run_of(1, 2) is None
    assert run_of(0, 1, 2) == run_of(0, 1, 3) == ["0", "1"]
    assert run_of(0, 2, 3) == run_of(1, 2, 3) == ["2", "3"]


@pytest.mark.parametrize("processes", [[3], [1, 2, 3, 5, 6, 7], [7, 5, 3, 4]])
def test_a_place_lists_the_communicators_processes(processes):
    assert list(ProcessPlace.of_communicator(processes).processes()) == processes


@pytest.mark.parametrize("with_comm", [(), (2, 3)])
def test_part_of_a_launch_makes_no_run_unless_a_communicator_lists_it(with_comm):
    run_of = launch(f"dict(comm=comm) if world.rank in {with_comm} else dict(rank=comm.rank, size=2)")
    assert run_of(0, 3) is run_of(1, 2) is run_of(0, 1) is None
    assert run_of(2, 3) == (["2", "3"] if with_comm else None)
