"""Imported only by the process that executors are forked from, before anything else.

A batch system sends SIGTERM to all of a job's processes. The store then needs its executors, and this
process, until it has handed its data over. They all end when the store does.
"""

import os
import signal

LAUNCHER_PREFIXES = (
    *("PMI_", "PMI2_", "PMIX_"),
    *("HYDI_", "HYDRA_", "MPI_LOCAL", "I_MPI_HYDRA_", "MV2_COMM_WORLD_", "MPIRUN_"),
    *("OMPI_COMM_WORLD_", "OMPI_UNIVERSE_", "OMPI_APP_", "OMPI_NUM_APP_", "OMPI_FIRST_", "OMPI_FILE_"),
    *("OMPI_WORLD_", "OMPI_MCA_ess", "OMPI_MCA_orte_", "OMPI_MCA_pmix", "PRTE_"),
    *("SLURM_STEP", "SLURM_PROCID", "SLURM_SRUN_COMM_", "SLURM_PMI"),
    *("PALS_", "ALPS_APP_"),
)
"""The variables by which `mpiexec`, `srun` and their kin tell MPI that a process is one of their ranks."""

signal.signal(signal.SIGTERM, signal.SIG_IGN)
# The store set this for us alone. A script that an analysis starts must find the modules beside it.
os.environ.pop("PYTHONSAFEPATH", None)
# An executor is no rank, though its worker may be one. These would keep MPI from starting.
for name in [name for name in os.environ if name.startswith(LAUNCHER_PREFIXES)]:
    del os.environ[name]
