"""An openPMD code writes at 5, 15 and so on, has checkpoints at 40 and 47, goes on, and restarts from 47.

In the control its earlier checkpoint is at 30.
"""

import json
import os

from common import CONTROL, local_cluster, read, run
from extra import config, simulation

import tailrace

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
    grid = dict(gridGlobalOffset=[0], gridSpacing=[1], gridUnitSI=[1], unitDimension=[0] * 7)
    for name, numbers in grid.items():
        io.define_attribute(f"{mesh}/{name}", np.array(numbers, float))
    with adios2.Stream(io, "unused", "w") as stream:
        stream.write(mesh, np.full(2, float(iteration)), [2], [0], [2])
    print(time.monotonic() - began, flush=True)
"""


def analyses(arrays):
    return {"sum": tailrace.scan(lambda total, now: (total + now,) * 2, 0.0, arrays["rho"].max(axis=1))}


def case(folder):
    os.environ["ADIOS2_PLUGIN_PATH"] = config("--adios2-plugin")[0]
    cluster, client = local_cluster(1)
    job = client.submit(analyses)
    parameters = json.dumps({"StepWait": "30", "CheckpointInterval": "30" if CONTROL else "40"})
    for outputs in [5, 15, 25, 35, 45, 47, 55], [47, 55, 65]:
        program = simulation(cluster, PROGRAM, parameters)
        program.communicate("\n".join(map(str, outputs)), timeout=70)
        assert program.returncode == 0
    results = read(job.latest(), "sum", 5)
    reasons = {step: (result.status, result.reason) for step, result in results.items()}
    return results[7].value == 245, "the sum 245", f"{results[7].value}, with {reasons}"


run(case)
