"""Tidying up between two batch jobs resets states whose inputs are the same. The control leaves all as it is.

By default, the simulation's folders for old steps and an empty folder for plots are removed. With `hidden`,
an editor's swap file appears in a folder whose hidden files the function leaves out.
"""

from common import CONTROL, run
from extra import batch_job, np, rows, shell, variant

RECIPE = """
import os, numpy as np, tailrace

def probes(u):
    folder = f"out/{u[0]:.0f}"
    return np.loadtxt(f"{folder}/probe.txt") if os.path.isdir(folder) else 0.0

def plots(u):
    if not os.path.exists("plots"):
        os.makedirs("plots")
    if u[0] > 100:
        np.save("plots/burst.npy", u)
    return 1.0

def tables(u):
    return sum(np.loadtxt(f"tables/{name}") for name in os.listdir("tables") if name.endswith(".txt"))

def add(total, now):
    return total + now, total + now

def analyses(arrays):
    total = lambda f: tailrace.scan(add, 0.0, arrays["u"].apply(f, shape=(), dtype=float))
    return {f.__name__: total(f) for f in (probes, plots, tables)}
"""


def case(folder):
    def data(step):
        shell(f"cd {folder}; mkdir -p out/{step}; echo 1 >out/{step}/probe.txt")
        return {"u": np.full(8, float(step))}

    (folder / "edge.py").write_text(RECIPE)
    shell(f"cd {folder}; mkdir plots tables; echo 1 >tables/gain.txt")
    assert batch_job(folder, range(4), workers=1, memory="3GB", data=data, marks=range(4))
    is_hidden = variant("folders", "hidden") == "hidden"
    if not CONTROL:
        shell(f"cd {folder}; " + ("touch tables/.gain.txt.swp" if is_hidden else "rm -r plots out/3"))
    assert batch_job(folder, range(4, 6), workers=1, memory="3GB", data=data)
    found = {name: rows(folder, name)[5][:3] for name in ("probes", "plots", "tables")}
    return set(found.values()) == {("ok", 6, 0)}, "(status, sum, since) = ('ok', 6, 0) at step 5", found


run(case)
