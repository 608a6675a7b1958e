"""Bug 5542: an installed package and the script both use Pint's default registry.

The function divides the package's constant by the script's. In the control the script's is made in the
function.
"""

from importlib import import_module
from pathlib import Path

import pint
from common import CONTROL, read, run
from extra import Cluster, Rank, install, np, tailrace

PACKAGE = """
import pint
FIELD = pint.Quantity(2.0, "tesla")
"""


def case(folder):
    packages, lab = install(folder, "lab", PACKAGE), import_module("lab")
    unit = None if CONTROL else pint.Quantity(1.0, "tesla")

    def analyse(u):
        return float(u.sum() * lab.FIELD / (unit or pint.Quantity(1.0, "tesla")))

    assert analyse(np.ones(8)) == 16
    cluster = Cluster(folder, 1, PYTHONPATH=f"{packages}:{Path(pint.__file__).parents[1]}")
    client, rank = cluster.client(), Rank(cluster.address)
    try:
        job = client.submit({"a": client.array("u", 60).apply(analyse, shape=(), dtype=float)})
    except tailrace.JobRefused as error:
        return False, "ok 16.0", repr(error)
    rank.play(range(2))
    rank.close()
    result = read(job, "a")[1]
    return result.value == 16.0, "ok 16.0", f"{result.status} {result.value} {result.reason!r:.300}"


run(case)
