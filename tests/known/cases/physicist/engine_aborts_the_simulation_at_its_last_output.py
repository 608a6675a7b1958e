"""WarpX's `live.intervals = 35::10` with `Interval = 10`. When the run ends at 80, or is told to stop there,
WarpX adds an output by default, and writes its last checkpoint after that. The argument `range` tries
`40:60:10` and an end at 100.

Nothing here is in adios2.md's list of what the engine cannot carry, so the code must get past that output
and reach its checkpoint. A refusal at the first output would do too. In the control the run ends at 82.
"""

import sys

from common import CONTROL, local_cluster, read, run
from extra import write_openpmd


def case(folder):
    iterations = (
        [40, 50, 60, 70 if CONTROL else 100]
        if "range" in sys.argv
        else [35, 45, 55, 65, 75, 82 if CONTROL else 80]
    )
    cluster, client = local_cluster()
    job = client.submit(lambda arrays: {"peak": arrays["rho"].max(axis=1)}, name="peak")
    code = write_openpmd(cluster.address, iterations, Interval=10)
    taken = len(read(job.latest(), "peak")) if job.runs() else 0
    errors = [line for line in code.stderr.splitlines() if line.startswith("RuntimeError")]
    passed = code.returncode == 0 or (taken == 0 and "Interval" in code.stderr)
    return passed, "the simulation to finish", f"exit status {code.returncode} after {taken} steps {errors}"


run(case)
