"""Which simulation a rank belongs to, so that the ranks of two are never put into one run.

The bridge makes no MPI call, so it goes by what the launcher has given to all of its processes.
"""

import os
from contextlib import suppress
from itertools import pairwise

import psutil

from tailrace.protocol.wire.messages import SIMULATION_VARIABLE


def simulation_name(size: int) -> str:
    """Returns a name that the simulation's `size` ranks share. It is empty if nothing tells."""
    if (name := os.environ.get(SIMULATION_VARIABLE)) is not None:
        return name
    name, processes = _launch()
    # A launch of fewer processes is only part of the simulation, or its processes have several ranks each.
    return name if processes.isdecimal() and int(processes) >= size else ""


def _launch() -> tuple[str, str]:
    """The launch's name and its number of processes. Slurm comes last, since the others may run under it."""
    variables = os.environ
    if "OMPI_COMM_WORLD_SIZE" in variables:
        return f"Open MPI {variables.get('PMIX_NAMESPACE')}", variables["OMPI_COMM_WORLD_SIZE"]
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
