"""Bug 5547: a recipe imports a package that sets a precision, makes a call, and raises the precision for
another.

It is refused as unrepeatable. The control imports the package and leaves the precision alone.
"""

from common import CONTROL, run
from extra import batch_job, install, rows, said

RECIPE = f"""
import decimal, tailrace

def half(u):
    return float(decimal.Decimal(1) / 2)

def add(total, now):
    return total + now, total + now

def analyses(arrays):
    import lab
    first = tailrace.scan(add, 0.0, arrays["u"].apply(half, shape=(), dtype=float))
    {"pass" if CONTROL else "decimal.getcontext().prec = 60"}
    return dict(sum=first, finer=arrays["u"].apply(half, shape=(), dtype=float))
"""


def case(folder):
    packages = install(folder, "lab", "import decimal\ndecimal.getcontext().prec = 50\n")
    (folder / "edge.py").write_text(RECIPE)
    if not batch_job(folder, range(3), workers=1, variables={"PYTHONPATH": packages}):
        return False, "('ok', 1.5)", said(folder).splitlines()[-1][:200]
    found = rows(folder, "sum")[2][:2]
    return found == ("ok", 1.5), "('ok', 1.5)", found


run(case)
