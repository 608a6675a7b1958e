"""A code writes its mesh on every iteration and its 100 electrons on every second, in openPMD's
variable-based encoding. adios2.md says that an array which "is missing from a step" raises, and with a
file for each iteration it does. It must not be published as `ok` with no electrons. In the control they
are in every iteration.

PyPI's openPMD cannot load the engine, so it writes a BP5 file, whose calls are then repeated on the
engine.
"""

import numpy as np
import openpmd_api
from common import CONTROL, local_cluster, read, run
from extra import write_plain

COPY = """
source = adios.DeclareIO("input")
reader, engine = source.Open("data.bp5", adios2.Mode.Read), io.Open("live.bp5", adios2.Mode.Write)
while reader.BeginStep() == adios2.StepStatus.OK:
    engine.BeginStep()
    for name in source.AvailableAttributes():
        attribute = source.InquireAttribute(name)
        io.RemoveAttribute(name)
        io.DefineAttribute(name, attribute.DataString() if attribute.Type() == "string" else attribute.Data())
    for name, about in source.AvailableVariables().items():
        values = np.zeros(int(about["Shape"]))
        reader.Get(source.InquireVariable(name), values, adios2.Mode.Sync)
        variable = io.InquireVariable(name) or io.DefineVariable(name, values, [values.size], [0], [values.size])
        engine.Put(variable, values, adios2.Mode.Sync)
    engine.EndStep()
    reader.EndStep()
engine.Close()
reader.Close()
"""  # noqa: E501


def store(component, values):
    component.reset_dataset(openpmd_api.Dataset(values.dtype, values.shape))
    component.store_chunk(values)


def case(folder):
    series = openpmd_api.Series(
        str(folder / "data.bp5"), openpmd_api.Access.create, '{"iteration_encoding": "variable_based"}'
    )
    for number in range(5):
        iteration = series.write_iterations()[number]
        iteration.time = float(number)
        store(iteration.meshes["rho"], np.ones(8))
        if CONTROL or number % 2 == 0:
            for record in "position", "positionOffset":
                store(iteration.particles["electrons"][record]["z"], np.zeros(100))
        iteration.close()
    series.close()
    cluster, client = local_cluster()
    job = client.submit(lambda arrays: {"count": arrays["electrons"].count()}, name="electrons")
    code = write_plain(folder, COPY, cluster.address)
    if code.returncode:
        assert "tailrace" in code.stderr, code.stderr
        return "electrons" in code.stderr, "100 electrons, or an error", code.stderr[-200:]
    counts = [int(result.value) for result in read(job.latest(), "count").values() if result.status == "ok"]
    return set(counts) == {100}, "100 electrons in every ok result, or an error", counts


run(case)
