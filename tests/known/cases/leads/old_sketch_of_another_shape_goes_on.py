"""0.6.0 saves a sketched POD of 600 x 400 cells under `version=1`. The recipe is then cut to 300 rows.

K8: under a version the state goes on only while its shape matches, and this version starts such a sketch
afresh (bug 2543). Expected: the variance of the new rows, from step 0 or afresh. It needs PYTHON_060. In
the control this version saves the state.
"""

from common import CONTROL, os, run, sys
from extra import batch_job, block, np, rows

RECIPE = """
import tailrace

def analyses(arrays):
    return {"pod": tailrace.incremental_pca(arrays["u"][:, :600], 1, method="sketch", components=False, version=1)}
"""  # noqa: E501


def case(folder):
    mode, amounts = np.random.default_rng(0).normal(size=(600, 400)), np.cos(np.arange(20.0))
    options = {"arrays": {"u": block((600, 400))}, "data": lambda step: {"u": 10 + amounts[step] * mode}}
    (folder / "edge.py").write_text(RECIPE)
    batch_job(folder, range(10), python=sys.executable if CONTROL else os.environ["PYTHON_060"], **options)
    (folder / "edge.py").write_text(RECIPE.replace(":600", ":300"))
    if not batch_job(folder, range(10, 20), **options):
        return True, "a true variance or a refusal", "a refusal"
    found = rows(folder, "pod", "explained_variance")
    status, (variance,), since, _ = found[19]
    true = amounts[int(since) :].var(ddof=1) * (mode[:300] ** 2).sum()
    return (
        abs(variance / true - 1) < 0.05 or "shape" in found[10][3],
        f"{true:.0f}, or a reason that names the shape",
        f"{status} {variance:.0f}, since={since}, {found[10][3]!r}",
    )


run(case)
