"""A code that calls `Flush` after each step runs with BP5, and must run with the engine: adios2.md says that
it "needs no new source". If a plugin cannot take that call, the list of what the engine cannot carry must
name it. Set TAILRACE_REPO to have that list read. In the control the call is left out.
"""

import os
from pathlib import Path

from common import CONTROL, local_cluster, run
from extra import write_plain

CODE = f"""
u = np.zeros(4)
variable, engine = io.DefineVariable("u", u, [4], [0], [4]), io.Open("output.bp", adios2.Mode.Write)
for step in range(3):
    engine.BeginStep()
    engine.Put(variable, u, adios2.Mode.Sync)
    engine.EndStep()
    {"pass" if CONTROL else "engine.Flush(-1)"}
engine.Close()
"""


def case(folder):
    write_plain(folder, CODE).check_returncode()
    cluster, client = local_cluster()
    client.submit(lambda arrays: {"peak": arrays["u"].max(axis=1)}, name="peak")
    code = write_plain(folder, CODE, cluster.address)
    manual = Path(os.environ.get("TAILRACE_REPO", folder), "docs/adios2.md")
    is_listed = manual.exists() and "Flush" in manual.read_text()
    errors = [line[-50:] for line in code.stderr.splitlines() if "Error" in line]
    return (
        code.returncode == 0 or is_listed,
        "the simulation to finish",
        f"exit status {code.returncode} {errors}",
    )


run(case)
