"""Under a launcher that it does not know, the engine must find its rank or refuse, and never publish a part.

MPICH's `mpiexec.gforker` sets PMI_RANK and PMI_SIZE, but no MPI_LOCALNRANKS. Each process then takes
itself for rank 0 of 1, and its 50 particles are published as all, although their global shape is 100. The
control uses Hydra.
"""

from common import CONTROL, run
from extra import through_engine, values

PROGRAM = """
import time
time.sleep(6 * rank)  # The ranks reach their first output at different times.
with adios2.Stream(io, "out.bp", "w") as stream:
    for _ in stream.steps(3):
        stream.write("ions/x", np.ones(50), [100], [50 * rank], [50])
"""


def case(folder):
    launcher = "mpiexec.hydra" if CONTROL else "mpiexec.gforker"
    code, said, results = through_engine(
        folder, PROGRAM, lambda arrays: {"x": arrays["ions"].count()}, 2, launcher=launcher, Particles="ions"
    )
    is_refused = ((code != 0 and "tailrace" in said) or values(results) == ["failed"] * 3) and not CONTROL
    return values(results) == [100] * 3 or is_refused, "100 ions, or a refusal", values(results) or said


run(case)
