"""A code puts `node_data[0]/values` in its first step only. The engine's error says to name it in `Static` or
`Ignore`, and adios2.md gives only `*` a meaning in those lists. So with its exact name in `Static` the
code must run. In the control the name has no brackets.
"""

from common import CONTROL, local_cluster, run
from extra import write_plain

NAME = "node_data_0/values" if CONTROL else "node_data[0]/values"
CODE = f"""
io.SetParameter("Static", {NAME!r})
u, mesh = (io.DefineVariable(name, np.ones(4), [4], [0], [4]) for name in ("u", {NAME!r}))
engine = io.Open("output.bp", adios2.Mode.Write)
for variables in [u, mesh], [u], [u]:
    engine.BeginStep()
    for variable in variables:
        engine.Put(variable, np.ones(4), adios2.Mode.Sync)
    engine.EndStep()
engine.Close()
"""


def case(folder):
    cluster, client = local_cluster()
    client.submit(lambda arrays: {"peak": arrays["u"].max(axis=1)}, name="peak")
    code = write_plain(folder, CODE, cluster.address)
    errors = [line for line in code.stderr.splitlines() if "Error" in line]
    return code.returncode == 0, "the simulation to finish", f"exit status {code.returncode} {errors}"


run(case)
