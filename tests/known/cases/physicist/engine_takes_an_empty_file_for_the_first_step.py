"""A code defines its variables, creates its output file empty, and then opens it to append each step, so that
the file is always closed. BP5 gets 3 steps from that. The engine must get the same 3, with only its
settings changed. In the control the file is not created first.
"""

import adios2
from common import CONTROL, local_cluster, read, run
from extra import write_plain

CODE = f"""
u = np.zeros(4)
variable = io.DefineVariable("u", u, [4], [0], [4])
if {not CONTROL}:
    io.Open("output.bp", adios2.Mode.Write).Close()
for step in range(3):
    engine = io.Open("output.bp", adios2.Mode.Append)
    engine.BeginStep()
    engine.Put(variable, u + step, adios2.Mode.Sync)
    engine.EndStep()
    engine.Close()
"""


def case(folder):
    write_plain(folder, CODE).check_returncode()
    with adios2.FileReader(str(folder / "output.bp")) as file:
        assert file.available_variables()["u"]["AvailableStepsCount"] == "3"
    cluster, client = local_cluster()
    job = client.submit(lambda arrays: {"peak": arrays["u"].max(axis=1)}, name="peak")
    code = write_plain(folder, CODE, cluster.address)
    if code.returncode:
        return False, "the peaks [0, 1, 2]", [line for line in code.stderr.splitlines() if "Error" in line]
    peaks = [float(result.value) for result in read(job.latest(), "peak").values() if result.status == "ok"]
    return peaks == [0, 1, 2], "the peaks [0, 1, 2]", peaks


run(case)
