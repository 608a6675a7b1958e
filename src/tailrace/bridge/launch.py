"""Which simulation a rank belongs to, so that the ranks of two are never put into one run.

The bridge sends no MPI message, so it goes by what the launcher has given to all of its processes.
"""

import os
import secrets
import socket
import sys
import time
from contextlib import suppress
from functools import cache
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import psutil

from tailrace.protocol.wire.places import Claimant, Place


class Launcher(NamedTuple):
    """The environment variables that a launcher gives to its processes."""

    name: str
    signs: tuple[str, ...]
    """These are all set if it has started the process."""
    ids: tuple[str, ...]
    """Together they are the same throughout a launch, and different in another."""
    size: str = ""
    """The number of processes, if the launcher tells it."""
    process: str = ""
    """The number of this one, as MPI counts."""


START_TIME = 19
"""The place of `starttime` in /proc/PID/stat, counted from the field after the program's name."""
MPICH = "MPICH"
LAUNCHERS = (
    Launcher(
        "jsrun",
        ("JSM_NAMESPACE_SIZE",),
        ("LSB_JOBID", "PMIX_NAMESPACE"),
        "JSM_NAMESPACE_SIZE",
        "JSM_NAMESPACE_RANK",
    ),
    Launcher(
        "Open MPI",
        ("OMPI_COMM_WORLD_SIZE",),
        ("PMIX_NAMESPACE",),
        "OMPI_COMM_WORLD_SIZE",
        "OMPI_COMM_WORLD_RANK",
    ),
    Launcher("PMIx", ("PRTE_LAUNCHED",), ("PMIX_NAMESPACE",), process="PMIX_RANK"),
    Launcher("Intel MPI", ("PMI_SIZE", "I_MPI_HYDRA_UUID"), ("I_MPI_HYDRA_UUID",), "PMI_SIZE", "PMI_RANK"),
    Launcher(MPICH, ("MPI_LOCALNRANKS", "PMI_FD"), (), "PMI_SIZE", "PMI_RANK"),
    Launcher(MPICH, ("MPI_LOCALNRANKS", "PMI_PORT"), (), process="PMI_ID"),
    Launcher(
        "Flux", ("FLUX_JOB_ID",), ("FLUX_JOB_ID_PATH", "FLUX_JOB_ID"), "FLUX_JOB_SIZE", "FLUX_TASK_RANK"
    ),
    Launcher(
        "Slurm",
        ("SLURM_STEP_NUM_TASKS",),
        ("SLURM_JOB_ID", "SLURM_STEP_ID"),
        "SLURM_STEP_NUM_TASKS",
        "SLURM_PROCID",
    ),
    Launcher("PALS", ("PALS_APID",), ("PALS_APID",), "PMI_SIZE", "PALS_RANKID"),
    # The launchers of these two, `blaunch` and `pbsdsh`, name only the batch job.
    Launcher("LSF", ("LSB_JOBID",), ("LSB_JOBID", "LSB_JOBINDEX"), "LSB_DJOB_NUMPROC"),
    Launcher("PBS", ("PBS_JOBID",), ("PBS_JOBID",)),
)
"""The first that fits counts. Each comes before those whose variables it may inherit."""


def simulation_name(size: int) -> str:
    """Returns a name that the simulation's `size` ranks share. It is empty if nothing tells."""
    if (launcher := _launcher(size)) is None:
        return ""
    if launcher.name == MPICH:
        return f"{MPICH} {_address_given_to_proxy() or _port_of_inherited_socket()}"
    return f"{launcher.name} {'.'.join(os.environ.get(variable, '') for variable in launcher.ids)}"


def place_in_launch(size: int, comm: object) -> Place:
    """Tells apart the simulations of one launch, unless the user has named them."""
    claimant = Claimant(_name_of_process(os.getpid()), time.monotonic() - _age_s()) if size > 1 else None
    if (launcher := _launcher(size)) is None:
        return Place(claimant=claimant)
    if launcher.name == MPICH and _number_in("PMI_SPAWNED"):
        # Each spawned world numbers its processes from 0, and all of them share the launch's name.
        return Place(is_ambiguous=True)
    if processes := _processes_of(comm):
        return Place.of_communicator(processes)
    process = _number_in(launcher.process)
    if not launcher.process or (launched := _number_in(launcher.size)) is None:
        return Place(process, claimant=claimant)
    return Place(process, is_ambiguous=launched > size)


def process_in_launch() -> tuple[int | None, int | None]:
    """This process's number and the number of processes. Each is None if the launcher does not tell it."""
    launcher = _launcher(1)
    if launcher and launcher.process:
        return _number_in(launcher.process), _number_in(launcher.size)
    # Any launcher of MPI programs speaks PMI or PMIx, even one that gives its launch no name.
    for variable in ("PMI_RANK", "PMI_ID", "PMIX_RANK"):
        if variable in os.environ:
            return _number_in(variable), _number_in("PMI_SIZE")
    return 0, 1


@cache
def _name_of_process(pid: int) -> str:
    """It is cached by process, since a forked child needs another."""
    return secrets.token_hex(6)


def _age_s() -> float:
    """For how long this process has existed. psutil's time of creation is up to a second too early."""
    with suppress(OSError):
        started = int(Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[START_TIME])
        return max(0.0, time.clock_gettime(time.CLOCK_BOOTTIME) - started / os.sysconf("SC_CLK_TCK"))
    return 0.0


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


def _launcher(size: int) -> Launcher | None:
    """The launcher that has started all ranks of the simulation."""
    for launcher in LAUNCHERS:
        if all(variable in os.environ for variable in launcher.signs):
            # A launch of fewer processes is only part of the simulation, or each process has several ranks.
            processes = _number_in(launcher.size)
            return launcher if processes is None or processes >= size else None
    return None


def _number_in(variable: str) -> int | None:
    text = os.environ.get(variable, "")
    return int(text) if text.isdecimal() else None


def _address_given_to_proxy() -> str:
    """Where MPICH's `mpiexec` listens. Only the proxy that starts a node's ranks is told of that."""
    with suppress(psutil.Error):
        process: psutil.Process | None = psutil.Process()
        while process and (process := process.parent()):
            if address := dict(pairwise(process.cmdline())).get("--control-port"):
                return address
    return ""


def _port_of_inherited_socket() -> str:
    """The port of that address, for a rank whose container hides the proxy from it.

    On the node of `mpiexec`, the first TCP socket that a rank inherits is the one that listens there.
    On other nodes it is the proxy's connection to it. Nothing is read from either, or written to it.
    """
    for descriptor in sorted(map(int, os.listdir("/proc/self/fd"))):
        with suppress(OSError):
            # Closing this object, or giving it a default timeout, would change the launcher's own socket.
            inherited = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK, fileno=descriptor)
            try:
                if inherited.family in (socket.AF_INET, socket.AF_INET6) and inherited.get_inheritable():
                    listens = inherited.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN)
                    return str((inherited.getsockname() if listens else inherited.getpeername())[1])
            finally:
                inherited.detach()
    return ""
