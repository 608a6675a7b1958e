"""A state that 0.6.0 saved starts afresh after the upgrade, if its function uses a dataclass with an Enum in
it.

The recipe is unchanged, and none of the changelog's exceptions applies, so the sum must go on from step 0.
In the control the setting is a plain number. Needs PYTHON_060.
"""

import os
from pathlib import Path

from common import CONTROL, run, start
from extra import Cluster, batch_job, rows

RECIPE = """
import dataclasses, enum, tailrace

class Species(enum.Enum):
    HYDROGEN = 1
    DEUTERIUM = 2

@dataclasses.dataclass
class Settings:
    species: Species = %s

SETTINGS = Settings()

def mass(u):
    return u[0] * SETTINGS.species.%s

def analyses(arrays):
    now = arrays["u"].apply(mass, shape=(), dtype=float)
    return {"sum": tailrace.scan(lambda total, now: (total + now,) * 2, 0.0, now)}
"""
OLD_RANK = "import sys, extra\nwith extra.rank(sys.argv[1]) as bridge:\n    extra.put(bridge, range(10))"


def case(folder):
    (folder / "edge.py").write_text(RECIPE % (("1", "real") if CONTROL else ("Species.HYDROGEN", "value")))
    with Cluster(folder, python=os.environ["PYTHON_060"]) as cluster:
        recorder = cluster.keep()
        assert (
            start(cluster.python, "-B", "-c", OLD_RANK, cluster.address, cwd=Path(__file__).parent).wait(100)
            == 0
        )
        assert recorder.wait(60) == 0
    batch_job(folder, 10, 11)
    found = rows(folder / "kept", "sum")[10]
    return found[1:3] == (55, 0), "55 since step 0", found


run(case)
