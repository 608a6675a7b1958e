"""An openPMD code with `Interval=10` writes 0, 9, 19, 29 and 39, and a signalled checkpoint at 14.

In the control that checkpoint is at 24.
"""

import json
import os

from common import CONTROL, local_cluster, read, run
from extra import config, simulation

PROGRAM = """
import json, sys, time, adios2, numpy as np
adios = adios2.Adios()
for iteration in map(int, sys.stdin):
    began, io, mesh = time.monotonic(), adios.declare_io(str(iteration)), f"/data/{iteration}/meshes/rho"
    io.set_engine("plugin")
    io.set_parameters(dict(PluginName="tailrace", PluginLibrary="tailrace_adios2", Address=sys.argv[1],
                           Interval="10", Rank="0", Ranks="1", **json.loads(sys.argv[2])))
    io.define_attribute("/openPMD", "1.1.0")
    io.define_attribute(f"/data/{iteration}/time", np.array([iteration], float))
    io.define_attribute(f"{mesh}/axisLabels", "z")
    for name, numbers in dict(gridGlobalOffset=[0], gridSpacing=[1], gridUnitSI=[1], unitDimension=[0] * 7).items():
        io.define_attribute(f"{mesh}/{name}", np.array(numbers, float))
    with adios2.Stream(io, "unused", "w") as stream:
        stream.write(mesh, np.full(2, float(iteration)), [2], [0], [2])
    print(time.monotonic() - began, flush=True)
"""


def case(folder):
    os.environ["ADIOS2_PLUGIN_PATH"] = config("--adios2-plugin")[0]
    cluster, client = local_cluster(1)
    job = client.submit(lambda arrays: {"rho": arrays["rho"].max(axis=1)})
    expected = [0, 9, 19, 29, 39]
    program = simulation(cluster, PROGRAM, json.dumps({"StepWait": "30"}))
    program.communicate("\n".join(map(str, sorted([*expected, 24 if CONTROL else 14]))), timeout=70)
    assert program.returncode == 0
    got = [int(result.value) for result in read(job, "rho", 5).values() if result.status == "ok"]
    return got == expected, f"the outputs {expected}", got


run(case)
