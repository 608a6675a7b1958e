"""A mesh that is missing from a step must raise (adios2.md), as it does in a replay and with file-based
output.

In a variable-based series, a constant mesh is only attributes, and ADIOS2 keeps those from step to step.
openPMD marks which paths a step has in `__openPMD_groups`, which the engine ignores. So a step without the
mesh is published with the value of the step before. This program makes openPMD's calls. The control writes
the mesh on every step.
"""

from common import CONTROL, run
from extra import through_engine, values

PROGRAM = f"""
def note(name, value):
    io.remove_attribute(name)
    io.define_attribute(name, value if isinstance(value, str) else np.atleast_1d(value))

note("/openPMD", "1.1.0"), note("/iterationEncoding", "variableBased")
mesh = dict(axisLabels="x", gridSpacing=1.0, gridGlobalOffset=0.0, gridUnitSI=1.0, unitDimension=[0.0] * 7)
with io.open("out.bp", Mode.Write) as engine:
    for step in np.arange(3, dtype="u8"):
        engine.begin_step()
        note("/data/snapshot", step), note("/data/time", float(step)), note("__openPMD_groups/data", step)
        if {CONTROL} or step != 1:
            for key, value in (mesh | dict(value=3.0 + step, shape=np.uint64(4))).items():
                note("/data/meshes/applied/" + key, value)
            note("__openPMD_groups/data/meshes", step), note("__openPMD_groups/data/meshes/applied", step)
        engine.end_step()
"""


def case(folder):
    code, said, results = through_engine(
        folder, PROGRAM, lambda arrays: {"x": arrays["applied"].mean(axis=1)}
    )
    is_right = bool(results) and all(each.value == 3 + each.step for each in results if each.status == "ok")
    is_refused = code != 0 and "applied" in said and not CONTROL
    return is_right or is_refused, "no step with the value of another", values(results) or said


run(case)
