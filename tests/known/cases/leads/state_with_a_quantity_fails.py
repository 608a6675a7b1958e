"""Bug 5543: a scan's state holds one of Pint's quantities, and each step adds a constant quantity to it.

After a restart every step fails. With `own`, the recipe has its own registry, and they fail in the first run
too. In the control the state holds the magnitude.
"""

from common import CONTROL, run
from extra import batch_job, rows, said, variant

RECIPE = f"""
import pint, tailrace
ureg = {"pint" if variant("default", "own") == "default" else "pint.UnitRegistry()"}
JOULE = ureg.Quantity(1.0, "joule")
heat = lambda: {"JOULE.magnitude" if CONTROL else "JOULE"}

def add(state, now):
    energy = state["energy"] + heat()
    return dict(energy=energy), getattr(energy, "magnitude", energy)

def analyses(arrays):
    return dict(sum=tailrace.scan(add, dict(energy=0 * heat()), arrays["u"].sum(axis=1)))
"""


def case(folder):
    (folder / "edge.py").write_text(RECIPE)
    for steps in range(3), range(3, 6):
        assert batch_job(folder, steps, workers=1), said(folder)
    found = list(rows(folder, "sum").values())
    sums = [value if status == "ok" else status for status, value, *_ in found]
    return sums == [1, 2, 3, 4, 5, 6], "the sums 1 to 6", f"{sums} {found[-1][3]:.80}"


run(case)
