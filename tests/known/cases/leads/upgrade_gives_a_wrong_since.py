"""0.4.0 saves `time_average(u[5:30:3])` at two checkpoints. This version goes on from the last, and then back
to the first.

U2, G7: `since` is 5, the first step that the value covers, as it was at the first restart (bug 343). It
needs PYTHON_040, a Python with Tailrace 0.4.0. In the control this version makes all runs.
"""

from common import CONTROL, os, run, sys
from extra import batch_job, rows

RECIPE = """
import tailrace

def analyses(arrays):
    return {"mean": tailrace.time_average(arrays["u"][5:30:3, 0])}
"""


def case(folder):
    (folder / "edge.py").write_text(RECIPE)
    assert batch_job(
        folder, range(20), python=sys.executable if CONTROL else os.environ["PYTHON_040"], marks=[9, 19]
    )
    assert batch_job(folder, range(20, 25)) and batch_job(folder, range(10, 25))
    found = rows(folder, "mean")
    return (
        found[23][:3] == ("ok", 14, 5),
        "14 since step 5",
        f"(status, value, since) = {found[23][:3]}, first reason {found[11][3]!r}",
    )


run(case)
