"""Which simulation a rank belongs to, so that the ranks of two are never put into one run.

The bridge sends no MPI message, so it goes by what the launcher has given to all of its processes.
"""

import os
import sys
from contextlib import suppress
from itertools import pairwise

import psutil

from tailrace.protocol.wire.messages import SIMULATION_VARIABLE


def simulation_name(size: int, comm: object = None) -> str:
    """Returns a name that the simulation's `size` ranks share. It is empty if nothing tells."""
    if (name := os.environ.get(SIMULATION_VARIABLE)) is not None:
        return name
    name, processes = _launch(size)
    # A launch of fewer processes is only part of the simulation, or its processes have several ranks each.
    if not (processes.isdecimal() and int(processes) >= size):
        return ""
    return f"{name} from process {first}" if (first := _first_process(comm)) else name


def _first_process(comm: object) -> int:
    """The place of an mpi4py communicator's rank 0 in its launch, which may hold several simulations.

    Like `Get_rank`, these calls involve no other process.
    """
    mpi = sys.modules.get("mpi4py.MPI")
    if not (mpi and isinstance(comm, mpi.Intracomm) and mpi.Is_initialized()):
        return 0
    own, world = comm.Get_group(), mpi.COMM_WORLD.Get_group()
    first: int = mpi.Group.Translate_ranks(own, [0], world)[0]
    own.Free()
    world.Free()
    return first


def _launch(size: int) -> tuple[str, str]:
    """The launch's name and its number of processes. Slurm comes last, since the others may run under it."""
    variables = os.environ
    if "OMPI_COMM_WORLD_SIZE" in variables:
        return f"Open MPI {variables.get('PMIX_NAMESPACE')}", variables["OMPI_COMM_WORLD_SIZE"]
    if "PRTE_LAUNCHED" in variables:  # PMIx's own launcher does not say how many processes it has started.
        return f"PMIx {variables.get('PMIX_NAMESPACE')}", str(size)
    if "PMI_SIZE" in variables and "I_MPI_HYDRA_UUID" in variables:
        return f"Intel MPI {variables['I_MPI_HYDRA_UUID']}", variables["PMI_SIZE"]
    if "PMI_SIZE" in variables and (address := _hydra_address()):
        return f"MPICH {address}", variables["PMI_SIZE"]
    step = f"Slurm {variables.get('SLURM_JOB_ID')}.{variables.get('SLURM_STEP_ID')}"
    return step, variables.get("SLURM_STEP_NUM_TASKS", "")


def _hydra_address() -> str:
    """Where MPICH's `mpiexec` listens. Only the proxy that starts a node's ranks is told of that."""
    with suppress(psutil.Error):
        process: psutil.Process | None = psutil.Process()
        while process and (process := process.parent()):
            if address := dict(pairwise(process.cmdline())).get("--control-port"):
                return address
    return ""
