"""How a Python is started that will run an analyst's code: with `observer.c`, and with one order of sets."""

import os
from functools import cache
from importlib.util import find_spec

ONE_THREAD = dict.fromkeys(("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS"), "1")
"""A worker's environment. Workers are the unit of parallelism, so BLAS must not add its own."""
LAUNCHER_PREFIXES = (
    *("PMI_", "PMI2_", "PMIX_"),
    *("HYDI_", "HYDRA_", "MPI_LOCAL", "I_MPI_HYDRA_", "MV2_COMM_WORLD_", "MPIRUN_"),
    *("OMPI_COMM_WORLD_", "OMPI_UNIVERSE_", "OMPI_APP_", "OMPI_NUM_APP_", "OMPI_FIRST_", "OMPI_FILE_"),
    *("OMPI_WORLD_", "OMPI_MCA_ess", "OMPI_MCA_orte_", "OMPI_MCA_pmix", "PRTE_"),
    *("SLURM_STEP", "SLURM_PROCID", "SLURM_SRUN_COMM_", "SLURM_PMI"),
    *("PALS_", "ALPS_APP_"),
)
"""The variables by which `mpiexec`, `srun` and their kin tell MPI that a process is one of their ranks."""


def environment() -> dict[str, str]:
    """The variables to add for such a Python, which should call `clean_environment` first of all."""
    return {
        "LD_PRELOAD": f"{_library()} {os.environ.get('LD_PRELOAD', '')}",
        # A set of names then has one order in every process and every run, and so has all that is made of it.
        "PYTHONHASHSEED": "0",
        # It would else import from the current folder.
        "PYTHONSAFEPATH": "1",
    }


def clean_environment() -> None:
    """A program that an analysis starts must behave as usual, and a script must find its neighbours."""
    os.environ.pop("PYTHONSAFEPATH", None)
    if others := os.environ.pop("LD_PRELOAD", "").partition(" ")[2]:
        os.environ["LD_PRELOAD"] = others
    # This process is no rank, though its parent may be one. These would keep MPI from starting.
    for name in [name for name in os.environ if name.startswith(LAUNCHER_PREFIXES)]:
        del os.environ[name]


@cache
def _library() -> str:
    """It is named by a descriptor of this process, since `LD_PRELOAD` cannot hold a path with a space."""
    spec = find_spec(f"{__name__}._observer")
    assert spec and spec.origin
    return f"{os.path.realpath('/proc/self')}/fd/{os.open(spec.origin, os.O_RDONLY)}"
