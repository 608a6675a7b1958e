"""A window stands still until iteration 20, and then moves. The engine has no `Moving`, and adios2.md says
that "results have their shifts without it". So `z + z_shift` must be each step's place, with a shift of 0
at first, as `replay` gives it. In the control `Moving` is set.
"""

from common import CONTROL, local_cluster, run
from extra import write_openpmd


def case(folder):
    cluster, client = local_cluster()
    job = client.submit(lambda arrays: {"rho": arrays["rho"] + 0}, name="rho")
    moving = {"Moving": "z"} if CONTROL else {}
    write_openpmd(cluster.address, range(0, 41, 10), speed=1.0, Interval=10, **moving).check_returncode()
    shifts = job.latest().results("rho").to_xarray()["z_shift"].values.tolist()
    return shifts == [0, 0, 0, 10, 20], "z_shift [0, 0, 0, 10, 20]", shifts


run(case)
