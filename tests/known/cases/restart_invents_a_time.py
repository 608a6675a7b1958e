"""A restart's first step without `time` takes its number, and goes on from the true times before it."""

import importlib.util
import itertools
import os
import subprocess
import sys
from pathlib import Path

from common import CONTROL, cleanup, run, start

import tailrace

WRITER = """
import sys, adios2, numpy as np
address, first, timeless = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
adios, mode = adios2.Adios(), adios2.bindings.Mode
io = adios.declare_io("output")
io.set_engine("plugin")
io.set_parameters({"PluginName": "tailrace", "PluginLibrary": "tailrace_adios2", "Address": address})
io.set_parameters({"StepWait": "20", "FirstStep": str(first)})
u, clock = io.define_variable("u", np.zeros(4), [4], [0], [4]), io.define_variable("time", np.zeros(()))
engine = io.open("output.bp", mode.Write)
for step in range(first, first + 6):
    engine.begin_step()
    engine.put(u, np.full(4, 0.5 * step), mode.Sync)
    if step != timeless:
        engine.put(clock, np.array(0.5 * step), mode.Sync)
    engine.end_step()
engine.close()
"""


def case(folder):
    """The field equals the time, so its derivative is 1."""
    environment = os.environ | {"ADIOS2_ROOT": str(Path(importlib.util.find_spec("adios2").origin).parent)}
    build = [sys.executable, "-m", "tailrace", "config", "--adios2-plugin"]
    environment["ADIOS2_PLUGIN_PATH"] = subprocess.check_output(build, env=environment, text=True).strip()
    cluster = cleanup.enter_context(tailrace.LocalCluster(2, "500MB"))
    client = cleanup.enter_context(tailrace.Client(cluster.address))
    job = client.submit(lambda arrays: {"rate": tailrace.derivative(arrays["u"])[:, 0]}, "rate")
    for first in 0, 6:
        arguments = cluster.address, first, -1 if CONTROL else 6
        assert start(sys.executable, "-c", WRITER, *arguments, env=environment, cwd=folder).wait(60) == 0
    results = itertools.islice(job.results("rate", timeout=30), 12)
    rates = [float(result.value) for result in results if result.status == "ok"]
    return set(rates) == {1.0}, "no `ok` derivative other than 1", rates


run(case)
