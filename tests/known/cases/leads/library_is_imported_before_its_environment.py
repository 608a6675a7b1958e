"""Bug 5544: a module of `import_on_workers` sets a variable of the environment, and then imports its library.

Since one of that library's options is changed too, the worker imports the library first, and the variable has no
effect. The control changes no option.
"""

import sys
from importlib import import_module

from common import CONTROL, read, run
from extra import Cluster, Rank, tailrace

MODULE = f"""
import os
os.environ["MPLBACKEND"] = "svg"
import matplotlib.pyplot as plt
plt.rcParams["font.size"] = {10 if CONTROL else 14}

def draws_vectors():
    return float(plt.get_backend() == "svg")
"""


def case(folder):
    cluster = Cluster(folder, 1)
    (folder / "plots.py").write_text(MODULE)
    sys.path.insert(0, str(folder))
    tailrace.import_on_workers(plots := import_module("plots"))

    def analyse(u):
        import matplotlib.pyplot as plt

        plt.close("all")
        return plots.draws_vectors()

    assert analyse(None) == 1
    client, rank = cluster.client(), Rank(cluster.address)
    job = client.submit({"a": client.array("u", 60).apply(analyse, shape=(), dtype=float)})
    rank.play(range(2))
    rank.close()
    result = read(job, "a")[1]
    return result.value == 1, "ok 1.0, as in the script", f"{result.status} {result.value}"


run(case)
