"""An openPMD code restarts at 25 with `Interval=10` and `StepWait=0`, and its cluster ends before the output
at 40.

That output should not wait. In the control the restart is at 20.
"""

import json
import os
import time

from common import CONTROL, TAILRACE, kill, run, start, until
from extra import config, simulation

import tailrace

FIRST_WAIT_S = 15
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
    address = folder / "run.json"
    nodes = start(*TAILRACE, "scheduler", "--contact-file", address), start(*TAILRACE, "worker", address)
    assert until(address.exists)
    with tailrace.Client(address) as client:
        client.submit(lambda arrays: {"rho": arrays["rho"] + 0}, name="rho")
    cluster = type("Cluster", (), {"address": address})
    program = simulation(cluster, PROGRAM, json.dumps({"FirstWait": str(FIRST_WAIT_S), "StepWait": "0"}))

    def write(iteration):
        print(iteration, file=program.stdin, flush=True)
        return round(float(program.stdout.readline()), 1)

    assert write(20 if CONTROL else 25) < FIRST_WAIT_S
    write(30)
    for node in nodes:
        kill(node)
    time.sleep(10)
    got = {iteration: write(iteration) for iteration in (40, 50)}
    return max(got.values()) < 5, "no wait at a later output", f"these seconds by iteration: {got}"


run(case)
