"""Which simulation a rank belongs to, so that the ranks of two are never put into one run.

The bridge sends no MPI message, so it goes by what the launcher has given to all of its processes.
"""

import os
import sys
from contextlib import suppress
from itertools import pairwise

import psutil

from tailrace.protocol.wire.messages import SIMULATION_VARIABLE
from tailrace.protocol.wire.places import Place


def simulation_name(size: int) -> str:
    """Returns a name that the simulation's `size` ranks share. It is empty if nothing tells."""
    if (name := os.environ.get(SIMULATION_VARIABLE)) is not None:
        return name
    name, processes, _ = _launch(size)
    # A launch of fewer processes is only part of the simulation, or its processes have several ranks each.
    return name if processes.isdecimal() and int(processes) >= size else ""


def place_in_launch(size: int, comm: object) -> Place:
    """Tells apart the simulations of one launch, unless the user has named them."""
    if SIMULATION_VARIABLE in os.environ or not simulation_name(size):
        return Place()
    if processes := _processes_of(comm):
        return Place.of_communicator(processes)
    process = os.environ.get(_launch(size)[2], "")
    return Place(process=int(process) if process.isdecimal() else None)


def _processes_of(comm: object) -> list[int]:
    """The numbers in the launch of an mpi4py communicator's ranks, unless it has all of them.

    Like `Get_rank`, these calls involve no other process.
    """
    mpi = sys.modules.get("mpi4py.MPI")
    if not (mpi and isinstance(comm, mpi.Comm) and mpi.Is_initialized()):
        return []
    own, world = comm.Get_group(), mpi.COMM_WORLD.Get_group()
    is_part = own.Get_size() < world.Get_size()
    processes = mpi.Group.Translate_ranks(own, list(range(own.Get_size())), world) if is_part else []
    own.Free()
    world.Free()
    return processes


def _launch(size: int) -> tuple[str, str, str]:
    """The launch's name, its number of processes, and the variable that numbers them.

    Slurm comes last, since the others may run under it.
    """
    variables = os.environ
    if "OMPI_COMM_WORLD_SIZE" in variables:
        name = f"Open MPI {variables.get('PMIX_NAMESPACE')}"
        return name, variables["OMPI_COMM_WORLD_SIZE"], "OMPI_COMM_WORLD_RANK"
    if "PRTE_LAUNCHED" in variables:  # PMIx's own launcher does not say how many processes it has started.
        return f"PMIx {variables.get('PMIX_NAMESPACE')}", str(size), "PMIX_RANK"
    if "PMI_SIZE" in variables and "I_MPI_HYDRA_UUID" in variables:
        return f"Intel MPI {variables['I_MPI_HYDRA_UUID']}", variables["PMI_SIZE"], "PMI_RANK"
    if "PMI_SIZE" in variables and (address := _hydra_address()):
        return f"MPICH {address}", variables["PMI_SIZE"], "PMI_RANK"
    step = f"Slurm {variables.get('SLURM_JOB_ID')}.{variables.get('SLURM_STEP_ID')}"
    return step, variables.get("SLURM_STEP_NUM_TASKS", ""), "SLURM_PROCID"


def _hydra_address() -> str:
    """Where MPICH's `mpiexec` listens. Only the proxy that starts a node's ranks is told of that."""
    with suppress(psutil.Error):
        process: psutil.Process | None = psutil.Process()
        while process and (process := process.parent()):
            if address := dict(pairwise(process.cmdline())).get("--control-port"):
                return address
    return ""
