"""A code saves memory as ADIOS2 offers: it puts a field from a scratch array, calls `PerformDataWrite`, and
fills the same array with the next field. Its BP5 files are right, which the case checks first.

With only the engine changed, the analyst must get the same numbers, or the engine must refuse. Blocks have
8 MiB. In the control the code calls `PerformPuts` instead.
"""

import adios2
from common import CONTROL, local_cluster, read, run
from extra import write_plain

CODE = f"""
scratch = np.zeros(1 << 20)
fields = [(io.DefineVariable(name, scratch, [scratch.size], [0], [scratch.size]), value) for name, value in (("n", 1), ("T", 500))]
engine = io.Open("output.bp", adios2.Mode.Write)
for step in range(3):
    engine.BeginStep()
    for variable, value in fields:
        scratch[:] = value
        engine.Put(variable, scratch, adios2.Mode.Deferred)
        engine.{"PerformPuts" if CONTROL else "PerformDataWrite"}()
    engine.EndStep()
engine.Close()
"""  # noqa: E501


def case(folder):
    write_plain(folder, CODE).check_returncode()
    with adios2.Stream(str(folder / "output.bp"), "r") as file:
        in_files = [float(file.read("n").mean()) for _ in file.steps()]
    assert in_files == [1, 1, 1]
    cluster, client = local_cluster()
    job = client.submit(lambda arrays: {"density": arrays["n"].mean(axis=1)}, name="means")
    code = write_plain(folder, CODE, cluster.address)
    if code.returncode:
        return "tailrace" in code.stderr, "the files' values, or a refusal", code.stderr[-200:]
    live = [(result.status, float(result.value)) for result in read(job.latest(), "density").values()]
    return live == [("ok", 1)] * 3, f"the mean density {in_files}, as in the BP5 file", live


run(case)
