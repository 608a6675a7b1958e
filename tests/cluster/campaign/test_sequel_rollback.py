"""A rollback to a checkpoint from before the simulation outlived its cluster."""

from contextlib import contextmanager

import numpy as np

import tailrace
from tests.cluster.batch_jobs import RECIPE, bridge_at, put, simulate
from tests.cluster.commands import Command
from tests.system import eventually


def test_the_last_checkpoint_before_a_new_cluster_still_serves_a_rollback(tmp_path):
    contact, recipe, kept = tmp_path / "contact.json", tmp_path / "edge.py", tmp_path / "kept"
    recipe.write_text(RECIPE)

    @contextmanager
    def empty_cluster():
        with (
            Command("scheduler", "--contact-file", contact),
            Command("worker", contact, "--memory-limit=1GB"),
            Command("submit", contact, recipe, f"--keep={kept}") as recorder,
        ):
            recorder.line("Recording job")
            yield recorder
        contact.unlink()

    with bridge_at(str(contact), 0) as bridge:
        with empty_cluster() as recorder:
            put(bridge, range(4))
            recorder.line("after step 3")
        with empty_cluster() as recorder:
            eventually(lambda: bridge.put({"u": np.zeros(2)}).wait(60) == "accepted")
            end = bridge.put({"u": np.zeros(2)}, checkpoint=True).step + 1
            bridge.close()
            assert recorder.wait() == 0
    for first_step in end, 4:
        with empty_cluster() as recorder:
            simulate(str(contact), range(first_step, first_step + 1))
            assert recorder.wait() == 0
    assert tailrace.open_results(kept)["sum"].value.sel(step=4) == sum(range(5))
