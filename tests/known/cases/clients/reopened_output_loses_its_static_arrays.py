"""An ADIOS2 code puts its mesh once, and closes its output after three steps, to append three more.

The control closes it after every step.
"""

import os

from common import CONTROL, local_cluster, run
from extra import config, simulation

import tailrace

PROGRAM = """
import sys, adios2, numpy as np
adios, period = adios2.Adios(), int(sys.argv[2])
io = adios.declare_io("output")
io.set_engine("plugin")
io.set_parameters(dict(PluginName="tailrace", PluginLibrary="tailrace_adios2", Address=sys.argv[1],
                       Static="volume", FirstWait="10", StepWait="3", Rank="0", Ranks="1"))
for first in range(0, 6, period):
    with adios2.Stream(io, "unused", "a" if first else "w") as stream:
        for step in range(first, first + period):
            stream.begin_step()
            if step == 0:
                stream.write("volume", np.ones(2), [2], [0], [2])
            stream.write("u", np.full(2, float(step)), [2], [0], [2])
            stream.end_step()
"""


def case(folder):
    os.environ["ADIOS2_PLUGIN_PATH"] = config("--adios2-plugin")[0]
    cluster, client = local_cluster(1)
    job = client.submit(lambda arrays: {"mass": (arrays["u"] * arrays["volume"]).sum(axis=1)})
    assert simulation(cluster, PROGRAM, 1 if CONTROL else 3).wait(70) == 0
    results, got = job.results("mass", timeout=20), []
    try:
        for _ in range(6):
            got.append(next(results).value)
    except tailrace.JobRefused as refusal:
        got.append(refusal)
    assert got[:3] == [0, 2, 4]
    return got[3:] == [6, 8, 10], "the masses 6, 8 and 10", got[3:]


run(case)
