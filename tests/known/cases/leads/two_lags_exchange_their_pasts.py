"""Under `version=1`, one edit rewrites two functions, to the same effect, and turns `a - b` into `-b + a`.

Each of a and b is a change since the step before. Expected (K8, K4): the sum that the unedited recipe
gives, or a `reason`. Instead each lag gets the other's past, and the error stays in the sum. The control
keeps the order.
"""

from common import CONTROL, run
from extra import batch_job, rows

ANY_EDIT = (
    "the analysis has another definition than in the rows before"  # The control's recording has this too.
)
RECIPE = """
import tailrace

def heating(u):
    return 1000 * u

def losses(u):
    return 2 * u

def analyses(arrays):
    a, b = (x - x.lag(1) for x in (arrays["u"].map(f).sum(axis=1) for f in (heating, losses)))
    return {"net": tailrace.scan(lambda total, now: (total + now,) * 2, 0.0, a - b, version=1)}
"""


def case(folder):
    edited = RECIPE.replace("1000 * u", "u * 1e3").replace("2 * u", "u * 2.0")
    for text, steps in (
        (RECIPE, range(10)),
        (edited if CONTROL else edited.replace("a - b", "-b + a"), range(10, 15)),
    ):
        (folder / "edge.py").write_text(text)
        assert batch_job(folder, steps)
    found, wanted = rows(folder, "net"), 998 * 8 * 14
    reasons = [found[step][3] for step in range(10, 15) if found[step][3] not in ("", ANY_EDIT)]
    return (
        found[14][1] == wanted or bool(reasons),
        f"{wanted} or a reason",
        f"(status, value, since) = {found[14][:3]}, reasons {reasons}",
    )


run(case)
