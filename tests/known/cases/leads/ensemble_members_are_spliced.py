"""Two simulations of two ranks start together. One puts ones and the other twos, and in each one rank is 4 s
late.

By default they are an ensemble in one `mpiexec -n 4`, and give `rank` and `size`, as C and Fortran must.
With `hand` they have no launcher. With `spawn` they are two worlds of `MPI_Comm_spawn`, and give their
`comm`. Expected (S11, G2): no `ok` result has data of both. The control sets TAILRACE_SIMULATION. It needs
`mpiexec`, and `spawn` needs mpi4py.
"""

import shutil
import sys
from pathlib import Path

from common import CONTROL, run, start
from extra import Cluster, time, variant

MEMBER = """
import os, sys, time, numpy as np, tailrace
address, is_named, begin, how, number = sys.argv[1:]
if how == "parent":
    from mpi4py import MPI
    worlds = [MPI.COMM_SELF.Spawn(sys.executable, [__file__, *sys.argv[1:4], "spawn", str(2 * n)], 2) for n in range(2)]
    sys.exit()
member, rank = divmod(int(os.environ["PMI_RANK"] if how == "launch" else number), 2)
who = dict(rank=rank, size=2)
if how == "spawn":
    from mpi4py import MPI
    rank, who = MPI.COMM_WORLD.rank, dict(comm=MPI.COMM_WORLD)
if is_named == "True":
    os.environ["TAILRACE_SIMULATION"] = f"member-{member}"
time.sleep(4 * (rank == member))
with tailrace.Bridge(address, arrays={"u": tailrace.Block((2,), (rank,), (1,), "i8")}, **who) as bridge:
    for step in range(10):
        time.sleep(max(0, float(begin) + 0.5 * step - time.time()))  # The ranks of a simulation keep in step.
        bridge.put({"u": np.full(1, member + 1)})
"""  # noqa: E501


def case(folder):
    (script := folder / "member.py").write_text(MEMBER)
    job = (cluster := Cluster(folder)).client().submit(lambda arrays: {"u": arrays["u"]})
    mpiexec = shutil.which("mpiexec", path=Path(sys.executable).parent) or "mpiexec"
    command, how = (
        (sys.executable, script, cluster.address, CONTROL, time.time() + 20),
        variant("launch", "hand", "spawn"),
    )
    if how == "hand":
        processes = [start(*command, how, number) for number in range(4)]
    else:
        processes = [
            start(mpiexec, "-n", 4, *command, how, 0)
            if how == "launch"
            else start(mpiexec, "-n", 1, *command, "parent", 0)
        ]
    codes = [each.wait(90) for each in processes]
    values = [
        each.value.tolist()
        for leg in job.runs()
        for each in leg.results("u", timeout=30).so_far()
        if each.status == "ok"
    ]
    assert values or not CONTROL, codes
    mixed = [value for value in values if len(set(value)) > 1]
    return (
        not mixed,
        "no result with data of both",
        f"{len(mixed)} of {len(values)} `ok` results mixed {mixed[:1]}",
    )


run(case)
