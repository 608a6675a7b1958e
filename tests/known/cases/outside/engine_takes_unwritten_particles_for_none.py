"""An array that is missing from a step must raise (adios2.md), and no result may come from partial input.

The program puts its field on every step, and its 100 ions, a global array of that shape, on every second
one. The steps between are published as `ok` with no ions. The control puts them every time.
"""

from common import CONTROL, run
from extra import through_engine, values

PROGRAM = f"""
with adios2.Stream(io, "out.bp", "w") as stream:
    for step, _ in enumerate(stream.steps(4)):
        stream.write("phi", np.ones(8), [8], [0], [8])
        if {CONTROL} or step % 2 == 0:
            stream.write("ions/x", np.arange(100.0), [100], [0], [100])
"""


def case(folder):
    code, said, results = through_engine(
        folder, PROGRAM, lambda a: {"x": a["ions"].count()}, Particles="ions"
    )
    counts = {int(result.value) for result in results if result.status == "ok"}
    is_refused = code != 0 and "ions" in said and not CONTROL
    return counts == {100} or is_refused, "100 ions in every result that is ok", values(results) or said


run(case)
