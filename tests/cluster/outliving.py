"""A simulation that marks the steps 1 and 3, and then outlives two clusters, which end in good order.

`python -m tests.cluster.outliving FOLDER` writes a sample in the formats of the Tailrace that runs it.
"""

import signal
import sys
from contextlib import ExitStack
from itertools import count
from pathlib import Path

import numpy as np

from tailrace.campaign import files
from tests.cluster.batch_jobs import RECIPE, bridge_at
from tests.cluster.commands import Command
from tests.promises.harness.processes import send
from tests.system import PATIENCE_S, eventually

MARKED = 1, 3


def outlive_two_clusters(folder):
    """Records in `folder/kept`. The third cluster ends like the others, while the run is still open."""
    (recipe := folder / "edge.py").write_text(RECIPE)
    contact, steps = folder / "contact.json", count()

    def put():
        step = next(steps)
        values = {"u": np.full(2, float(step))}
        return (
            step
            if bridge.put(values, time=float(step), checkpoint=step in MARKED).wait(60) == "accepted"
            else None
        )

    def last_save():
        return max(state.state_version for state in files.read_history(folder / "kept/states").snapshots)

    bridge = bridge_at(contact, 0)
    for _ in range(3):
        with ExitStack() as stack:
            scheduler = stack.enter_context(Command("scheduler", "--contact-file", contact))
            scheduler.line("listening")
            worker = stack.enter_context(Command("worker", contact))
            recorder = stack.enter_context(Command("submit", contact, recipe, "--keep", folder / "kept"))
            recorder.line("Recording job")
            for _ in range(5):
                assert bridge.wait_for_analysis(PATIENCE_S)
                last = put()
            worker.process.terminate()
            while (step := put()) is not None:
                last = step
                bridge.wait_for_analysis(0.2)
            eventually(lambda last=last: last_save() == last)
            recorder.process.terminate()
            recorder.wait()
            send(signal.SIGSTOP, [process.pid for own in (scheduler, worker) for process in own.family()])
    bridge.close(timeout=0)
    return bridge.id


if __name__ == "__main__":
    outlive_two_clusters(Path(sys.argv[1]).resolve())
