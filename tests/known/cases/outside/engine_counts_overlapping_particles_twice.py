"""Blocks of a global array that overlap must be refused (adios2.md), or count once, as in a file.

Both ranks hold all 100 tracers, and put rows 0 to 99 of the 100. The engine ignores a column's global
shape, and publishes 200 particles. In the control each rank puts its half.
"""

from common import CONTROL, run
from extra import through_engine, values

PROGRAM = f"""
start, count = {"50 * rank, 50" if CONTROL else "0, 100"}
with adios2.Stream(io, "out.bp", "w") as stream:
    for _ in stream.steps(2):
        stream.write("tracers/x", np.arange(100.0)[start : start + count], [100], [start], [count])
"""


def case(folder):
    code, said, results = through_engine(
        folder, PROGRAM, lambda arrays: {"x": arrays["tracers"].count()}, 2, Particles="tracers"
    )
    is_refused = ((code != 0 and "tracers" in said) or values(results) == ["failed"] * 2) and not CONTROL
    return values(results) == [100] * 2 or is_refused, "100 tracers, or a refusal", values(results) or said


run(case)
