"""Bug 5541: a package registers its colour maps at import, as cmocean does, and the script makes one the
default.

The worker registers that map first, and the package's import then raises. The control keeps the default map.
"""

from importlib import import_module

import matplotlib
from common import CONTROL, read, run
from extra import Cluster, Rank, install, tailrace

PACKAGE = """
import matplotlib.colors
thermal = matplotlib.colors.ListedColormap(["black", "red"], name="ocean.thermal")
matplotlib.colormaps.register(thermal)
"""


def case(folder):
    packages, ocean = install(folder, "ocean", PACKAGE), import_module("ocean")
    if not CONTROL:
        matplotlib.rcParams["image.cmap"] = "ocean.thermal"

    def redness(u):
        return ocean.thermal(matplotlib.colors.Normalize(0, 1)(u))[:, 0].sum()

    cluster = Cluster(folder, 1, PYTHONPATH=packages)
    client, rank = cluster.client(), Rank(cluster.address)
    try:
        job = client.submit({"a": client.array("u", 60).apply(redness, shape=(), dtype=float)})
    except tailrace.JobRefused as error:
        return False, "ok 8.0", repr(error)
    rank.play(range(2))
    rank.close()
    result = read(job, "a")[1]
    return result.value == 8.0, "ok 8.0", f"{result.status} {result.value} {result.reason!r:.300}"


run(case)
