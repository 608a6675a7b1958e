"""Batch jobs under `tailrace submit --keep`, whose one rank puts `base + step` and whose recipe adds that up.

`python tests/cluster/batch_jobs.py DIRECTORY` writes a sample in the formats of the Tailrace that runs it.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np

import tailrace

RECIPE = """import tailrace

def add(total, now):
    return total + now, total + now

def analyses(arrays):
    u = arrays["u"]
    return {"sum": tailrace.scan(add, 0.0, u[:, 0]), "high": u[:, 0] > 100}
"""
CHECKPOINT_EVERY = 2
SAMPLE_RUNS = [(range(2), 0), (range(2, 6), 1000), (range(2, 4), 0)]
"""The steps and the base of each run. The second blows up, and the third goes back to before that."""


def bridge_at(address, first_step, **names):
    arrays = {"u": tailrace.Block((2,), (0,), (2,), "float64")}
    return tailrace.Bridge(address, rank=0, size=1, arrays=arrays, first_step=first_step, **names)


def put(bridge, steps, base=0, time=float):
    for step in steps:
        assert bridge.wait_for_analysis(60)
        values, checkpoint = {"u": np.full(2, float(base + step))}, (step + 1) % CHECKPOINT_EVERY == 0
        assert bridge.put(values, time=time(step), checkpoint=checkpoint).wait(60) == "accepted"


def simulate(address, steps, follows=None, **options):
    """Returns the id of its bridge."""
    with bridge_at(address, steps[0], follows=follows) as bridge:
        put(bridge, steps, **options)
    return bridge.id


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        (recipe := Path(folder, "edge.py")).write_text(RECIPE)
        for run_steps, run_base in SAMPLE_RUNS:
            with tailrace.LocalCluster(1) as cluster:
                arguments = ["submit", cluster.address, recipe, "--keep", sys.argv[1]]
                with subprocess.Popen([sys.executable, "-m", "tailrace", *arguments]):
                    simulate(cluster.address, run_steps, base=run_base)
