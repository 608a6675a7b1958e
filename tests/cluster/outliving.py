"""A simulation that marks the steps 1 and 3, and then outlives two clusters, which end in good order.

`python -m tests.cluster.outliving FOLDER` writes a sample in the formats of the Tailrace that runs it.
"""

import signal
import sys
from contextlib import ExitStack
from pathlib import Path

import numpy as np

import tailrace
from tailrace.campaign import files
from tailrace.net import loops
from tests.cluster.batch_jobs import RECIPE, bridge_at
from tests.cluster.commands import Command
from tests.promises.harness.processes import send
from tests.system import PATIENCE_S, eventually

MARKED = 1, 3


def may_accept(address, step):
    """Whether this step or a later one may be accepted. Offers can follow a step that was skipped."""
    with tailrace.Client(address) as client:
        run_state = loops.call(client.directory.run_state())
    return not run_state.is_retiring or run_state.schedule.after_promised > step


def outlive_two_clusters(folder):
    """Records in `folder/kept`. The third cluster ends like the others, while the run is still open."""
    (recipe := folder / "edge.py").write_text(RECIPE)
    contact, verdicts = folder / "contact.json", []

    def put():
        step = len(verdicts)
        values = {"u": np.full(2, float(step))}
        verdicts.append(bridge.put(values, time=float(step), checkpoint=step in MARKED).wait(60))

    def is_all_saved():
        saved = [state.state_version for state in files.read_history(folder / "kept/states").snapshots]
        return max(step for step, verdict in enumerate(verdicts) if verdict == "accepted") in saved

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
                put()
            worker.process.terminate()
            while verdicts[-1] == "accepted" or may_accept(contact, len(verdicts)):
                bridge.wait_for_analysis(0.2)
                put()
            eventually(is_all_saved)
            recorder.process.terminate()
            recorder.wait()
            send(signal.SIGSTOP, [process.pid for own in (scheduler, worker) for process in own.family()])
    bridge.close(timeout=0)
    return bridge.id


if __name__ == "__main__":
    outlive_two_clusters(Path(sys.argv[1]).resolve())
