"""A code lets its first `Put` open each step, as BP5 allows, and ends the step if `BetweenStepPairs` says so.

It writes three steps of two particles. The reference is a BP5 file. In the control it calls `BeginStep`.
"""

import os
import sys

import adios2
from common import CONTROL, local_cluster, read, run, start
from extra import config

PROGRAM = """
import sys, adios2, numpy as np
kind, address, path, begins = sys.argv[1:]
adios = adios2.Adios()
io = adios.declare_io("output")
io.set_engine(kind)
io.set_parameters(dict(PluginName="tailrace", PluginLibrary="tailrace_adios2", Address=address,
                       Particles="e", StepWait="30", Rank="0", Ranks="1"))
x = io.define_variable("e/x", np.zeros(2), [], [], [2])
engine = io.open(path, adios2.Mode.Write)
for step in range(3):
    if begins == "True":
        engine.begin_step()
    engine.put(x, np.full(2, step + 1.0), adios2.Mode.Sync)
    if engine.between_step_pairs():
        engine.end_step()
engine.close()
"""


def case(folder):
    environment = os.environ | {"ADIOS2_PLUGIN_PATH": config("--adios2-plugin")[0]}
    cluster, client = local_cluster(1)
    job = client.submit(lambda arrays: {"sum": arrays["e"]["x"].sum()})
    for kind in "BP5", "plugin":
        arguments = kind, cluster.address, folder / f"{kind}.bp", CONTROL
        assert start(sys.executable, "-B", "-c", PROGRAM, *arguments, env=environment).wait(70) == 0
    with adios2.Stream(str(folder / "BP5.bp"), "r") as file:
        expected = [float(file.read("e/x", block_id=0).sum()) for _ in file.steps()]
    got = [float(result.value) for result in read(job, "sum", 5).values() if result.status == "ok"]
    return got == expected, f"the sums {expected}", got


run(case)
