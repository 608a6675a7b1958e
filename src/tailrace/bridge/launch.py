"""Which launch a rank belongs to, so that the ranks of two simulations are never put into one run.

The launch id is the one given, or else the launchers', or else the simulation's name, or else the rank's own
process. The bridge sends no MPI message, so it goes by what a launcher has given to all of its processes.

A process also inherits the variables of any launcher that has started its own, and they do not show which of
the two is the inner one. So the ids of all launchers count. One too many can only keep a simulation's ranks
apart, which they are told, whereas one too few could join two simulations.
"""

import multiprocessing
import os
import secrets
import socket
import sys
from contextlib import suppress
from itertools import pairwise
from typing import NamedTuple

import psutil
from msgspec.structs import replace

from tailrace.bridge.names import Names
from tailrace.protocol.wire.places import ProcessPlace


class Launcher(NamedTuple):
    """The environment variables that a launcher gives to its processes."""

    signs: tuple[str, ...]
    """These are all set if it has started the process, or one that the process descends from."""
    ids: tuple[str, ...]
    """Together they are the same throughout a launch, and different in another."""
    size: str
    """The number of processes. Not every launch tells it."""
    process: str
    """The number of this one, as MPI counts."""


JSRUN = Launcher(
    ("JSM_NAMESPACE_SIZE",), ("LSB_JOBID", "PMIX_NAMESPACE"), "JSM_NAMESPACE_SIZE", "JSM_NAMESPACE_RANK"
)
OPEN_MPI = Launcher(
    ("OMPI_COMM_WORLD_SIZE",), ("PMIX_NAMESPACE",), "OMPI_COMM_WORLD_SIZE", "OMPI_COMM_WORLD_RANK"
)
PRTERUN = Launcher(("PRTE_LAUNCHED",), ("PMIX_NAMESPACE",), "OMPI_COMM_WORLD_SIZE", "PMIX_RANK")
INTEL_MPI = Launcher(("PMI_SIZE", "I_MPI_HYDRA_UUID"), ("I_MPI_HYDRA_UUID",), "PMI_SIZE", "PMI_RANK")
MPICH = Launcher(("MPI_LOCALNRANKS", "PMI_FD"), (), "PMI_SIZE", "PMI_RANK")
MPICH_WITH_PORT = Launcher(("MPI_LOCALNRANKS", "PMI_PORT"), (), "", "PMI_ID")
FLUX = Launcher(("FLUX_JOB_ID",), ("FLUX_JOB_ID_PATH", "FLUX_JOB_ID"), "FLUX_JOB_SIZE", "FLUX_TASK_RANK")
SRUN = Launcher(
    ("SLURM_STEP_NUM_TASKS",),
    ("SLURM_JOB_ID", "SLURM_RESTART_COUNT", "SLURM_STEP_ID"),
    "SLURM_STEP_NUM_TASKS",
    "SLURM_PROCID",
)
PALS = Launcher(("PALS_APID",), ("PALS_APID",), "PMI_SIZE", "PALS_RANKID")
MPI_LAUNCHERS = (OPEN_MPI, PRTERUN, INTEL_MPI, MPICH, MPICH_WITH_PORT)
"""Within a Slurm job, these start their own daemons by `srun`."""
LAUNCHERS = (JSRUN, *MPI_LAUNCHERS, FLUX, SRUN, PALS)
"""Each comes before those that usually start it."""
_PROGRAM_ID = secrets.token_hex(8)
"""With the pid, it tells this process from its forked children and from those of other machines."""


def find_launch(names: Names, rank: int, size: int, comm: object) -> tuple[str, ProcessPlace]:
    """Returns the rank's launch id, and where it lies in that launch."""
    # A launch of fewer processes is only part of the simulation, or each process has several ranks.
    large = [launcher for launcher in _launchers() if (_number_in(launcher.size) or size) >= size]
    ids = {launcher: launch_id for launcher in large if (launch_id := _id_of(launcher))}
    place = _place_among(list(ids), rank, size, comm) if ids else ProcessPlace()
    launch_id = names.launch or " ".join(dict.fromkeys(ids.values())) or names.simulation
    if not launch_id:
        return f"process {_PROGRAM_ID} {os.getpid()}", ProcessPlace(is_lone_process=True)
    is_stated = bool(names.launch or names.simulation)
    return launch_id, replace(place, is_ambiguous=False) if is_stated else place


def process_in_launch() -> tuple[int | None, int | None]:
    """This process's number and the number of processes. Each is None if the launcher does not tell it."""
    if launchers := _launchers():
        return _number_in(launchers[0].process), _number_in(launchers[0].size)
    # Any launcher of MPI programs speaks PMI or PMIx, even one that gives its launch no name.
    for variable in ("PMI_RANK", "PMI_ID", "PMIX_RANK"):
        if variable in os.environ:
            return _number_in(variable), _number_in("PMI_SIZE")
    return 0, 1


def _launchers() -> list[Launcher]:
    """The launchers that may have started this process, the likeliest first.

    A Slurm step that only carries an MPI launcher's daemons is left out, since it differs within the launch:
    Open MPI makes none for its own node, and Intel MPI may make several.
    """
    present = [launcher for launcher in LAUNCHERS if set(launcher.signs) <= os.environ.keys()]
    of_mpi = {sign for launcher in present if launcher in MPI_LAUNCHERS for sign in launcher.signs}
    if SRUN not in present or not of_mpi:
        return present
    present.remove(SRUN)
    if (of_task := _variables_of_slurm_task()) is None:  # Nothing shows that the step only carries daemons.
        return [*present, SRUN]
    return [SRUN, *present] if of_mpi <= of_task else present


def _variables_of_slurm_task() -> set[str] | None:
    """The variables with which Slurm started the step's task. None if a container hides that process."""
    with suppress(psutil.Error):
        if pid := _number_in("SLURM_TASK_PID"):
            return set(psutil.Process(pid).environ())
    return None


def _id_of(launcher: Launcher) -> str:
    """It is empty if the launcher's id cannot be found."""
    if launcher.ids:
        text = " ".join(f"{name}={os.environ[name]}" for name in launcher.ids if name in os.environ)
        return os.fsencode(text).decode(errors="backslashreplace")  # It must not depend on the locale.
    if address := _address_given_to_proxy():
        return address
    # Intel MPI has MPICH's signs too, but its ranks do not all inherit a socket to one port.
    return "" if INTEL_MPI in _launchers() else _port_of_inherited_socket()


def _place_among(launchers: list[Launcher], rank: int, size: int, comm: object) -> ProcessPlace:
    """Tells apart the simulations that one launch may hold."""
    if _number_in("PMI_SPAWNED") and any(not launcher.ids for launcher in launchers):
        # Each world that MPICH spawns numbers its processes from 0, and all of them share the launch's id.
        return ProcessPlace(is_ambiguous=True)
    if multiprocessing.parent_process():
        # The launcher has started only its parent, and each such parent may hold a simulation of its own.
        return ProcessPlace(is_ambiguous=True)
    if (processes := _processes_of(comm)) is not None:
        return ProcessPlace.of_communicator(processes) if processes else ProcessPlace()
    numbers = [(_number_in(launcher.process), _number_in(launcher.size)) for launcher in launchers]
    # A launch that does not tell its size has at least the processes up to this one.
    is_part = any((launched or (process or 0) + 1) > size for process, launched in numbers)
    process, *others = {process for process, _ in numbers}
    return ProcessPlace(None if others else process, is_ambiguous=is_part and (rank, size) not in numbers)


def _processes_of(comm: object) -> list[int] | None:
    """The numbers in the launch of an mpi4py communicator's ranks. It is empty if those are not a mere part.

    Like `Get_rank`, these calls involve no other process.
    """
    mpi = sys.modules.get("mpi4py.MPI")
    if not (mpi and isinstance(comm, mpi.Comm) and mpi.Is_initialized()):
        return None
    own, world = comm.Get_group(), mpi.COMM_WORLD.Get_group()
    is_part = own.Get_size() < world.Get_size()
    processes = mpi.Group.Translate_ranks(own, list(range(own.Get_size())), world) if is_part else []
    own.Free()
    world.Free()
    return [] if mpi.UNDEFINED in processes else processes  # The communicator spans several launches.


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
