"""A function takes `to_base_units()` of a constant from `pint.UnitRegistry(system="cgs")`.

In the control it names the registry too.
"""

import numpy as np
import pint
from common import CONTROL, read, run
from extra import Cluster, Rank

units = pint.UnitRegistry(system="cgs")
spacing = 2.0 * units.km


def length(u):
    return (u.mean() * spacing).to_base_units().magnitude


def length_with_registry(u):
    return (u.mean() * spacing + 0 * units.km).to_base_units().magnitude


def case(folder):
    function = length_with_registry if CONTROL else length
    cluster = Cluster(folder, 1, "2GB")
    client, rank = cluster.client(), Rank(cluster.address)
    job = client.submit({"length": client.array("u", timeout=60).apply(function, shape=(), dtype=float)})
    rank.play(range(2))
    rank.close()
    last = read(job, "length")[1]
    assert function(np.ones(8)) == 200_000
    return last.value == 200_000, "Python's 200,000 cm", (last.status, last.value, last.reason)


run(case)
