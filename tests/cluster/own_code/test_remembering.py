"""A state outlives a move. A function's own variables do not, and its results say so."""

import os
import shutil
from contextlib import ExitStack

import numpy as np
import psutil
import pytest

import tailrace
from tests.cluster.own_code_samples import RECIPE_FOLDER, batch_job
from tests.reasons import without_parent
from tests.system import PATIENCE_S

ARRAYS = {"u": tailrace.Block((2,), (0,), (2,), "f8")}


class Tracker:
    def __init__(self):
        self.bursts = []

    def __call__(self, u):
        self.bursts += [u.max()] * bool(u.any())
        return np.array([len(self.bursts), os.getpid()])


def recipe(arrays):
    own = arrays["u"].apply(Tracker(), shape=2, dtype=int)
    kept = arrays["u"].apply(lambda tracker, u: (tracker, tracker(u)), shape=2, dtype=int, state=Tracker())
    pure = arrays["u"].apply(lambda u: np.array([0, os.getpid()]), shape=2, dtype=int)
    return {"own": own, "shared": own + 0, "kept": kept, "pure": pure}


@pytest.mark.parametrize("move", ["dead executors", "redistribution", "redistribution of a dict", "restart"])
def test_only_a_state_goes_on_and_nothing_begins_again_silently(move, cluster, client):
    """The tracker changes only on the steps 1 and 5, so its fresh copy is unchanged at first."""

    def bridge_from(step):
        return tailrace.Bridge(cluster.address, rank=0, size=1, arrays=ARRAYS, first_step=step)

    with ExitStack() as stack:
        bridge = stack.enter_context(bridge_from(0))
        job = client.submit(recipe({"u": client.array("u", PATIENCE_S)}) if "dict" in move else recipe)
        stack.callback(job.cancel)
        readers = {name: job.results(name, timeout=PATIENCE_S) for name in ("own", "shared", "kept", "pure")}
        results = {name: [] for name in readers}
        for step in range(6):
            if step == 3 and move == "dead executors":
                for pid in {int(own[-1].value[1]) for own in results.values()}:
                    (executor := psutil.Process(pid)).kill()
                    executor.wait(PATIENCE_S)
            elif step == 3 and move == "restart":
                bridge.close()
                bridge = stack.enter_context(bridge_from(3))
            elif step == 3:
                bridge.redistribute(ARRAYS)
            assert bridge.wait_for_analysis(PATIENCE_S)
            bridge.put({"u": np.full(2, float(step in (1, 5)))})
            for name, reader in readers.items():
                results[name].append(next(reader))
    seen = {name: [(x.value[0], x.since, "state=" in x.reason) for x in own] for name, own in results.items()}
    before = [(count, None, False) for count in (0, 1, 1)]
    assert seen["own"] == seen["shared"] == [*before, (0, 3, True), (0, 3, False), (1, 3, False)]
    assert seen["kept"] == [(count, 0, False) for count in (0, 1, 1, 1, 1, 2)]
    assert seen["pure"] == [(0, None, False)] * 6


@pytest.mark.parametrize("burst", [3, 4])
def test_a_recipe_that_is_submitted_anew_at_a_restart_says_that_it_begins_again(burst, cluster, client):
    """Nothing tells whether it had changed its variables before, so only `since` speaks until it does."""
    job = client.submit(recipe)
    with ExitStack() as stack:
        stack.callback(job.cancel)
        bridge = tailrace.Bridge(cluster.address, rank=0, size=1, arrays=ARRAYS, first_step=3)
        assert stack.enter_context(bridge).wait_for_analysis(PATIENCE_S)
        seen, results = [], job.results("own", timeout=PATIENCE_S)
        for step in (3, 4):
            assert bridge.wait_for_analysis(PATIENCE_S)
            bridge.put({"u": np.full(2, float(step == burst))})
            seen.append(((result := next(results)).since, "state=" in result.reason))
    assert seen == [(3, burst == 3), (3, burst == 4)]


RARE = """
import tailrace

bursts = []

def count(u):
    bursts.extend([1] * int(u[0] == 1))
    return len(bursts)

def analyses(arrays):
    own = arrays["u"].apply(count, shape=(), dtype=int)
    pure = arrays["u"].apply(lambda u: 0, shape=(), dtype=int)
    return {"own": own, "averaged": tailrace.time_average(own), "pure": pure}
"""


def test_a_directory_tells_the_next_cluster_which_functions_had_changed_their_variables(tmp_path):
    """The only burst is on step 1. So the third copy goes on exactly where the second has stopped."""
    (tmp_path / "edge.py").write_text(RARE)
    batch_job(tmp_path, [0, 1])
    for step in (2, 3):
        rows = batch_job(tmp_path, [step])
        seen = {
            name: (row.since.fillna(-1).item(), "state=" in row.reason.item()) for name, row in rows.items()
        }
        assert seen == {"own": (2, step == 2), "averaged": (0, step == 2), "pure": (-1, False)}


WITH_OBJECTS = """
import dataclasses, enum

class Phase(enum.Enum):
    QUIET, BURST = range(2)

@dataclasses.dataclass
class Log:
    phase: Phase = Phase.QUIET
    rows: np.ndarray = dataclasses.field(default_factory=lambda: np.zeros((0, 4)))

def log_rows(log, u):
    assert isinstance(log, Log) and (log.phase is Phase.BURST) == (len(log.rows) > 0)
    log.phase, log.rows = Phase.BURST, np.vstack([log.rows, u])
    return log, log.rows[:, 0].sum()

def analyses(arrays, earlier=analyses):
    return earlier(arrays) | {"logged": arrays["u"].apply(log_rows, shape=(), dtype=float, state=Log())}
"""


def test_a_generator_that_0_7_0_saved_and_objects_of_own_classes_go_on_in_new_clusters(tmp_path):
    folder = shutil.copytree(RECIPE_FOLDER.with_name("generator-recipe"), tmp_path / "recipe")
    shutil.unpack_archive(RECIPE_FOLDER.with_name("generator-0.7.0.tar.xz"), folder / "kept", filter="data")
    with open(folder / "edge.py", "a") as recipe_file:
        recipe_file.write(WITH_OBJECTS)
    batch_job(folder, [3, 4])
    rows = {
        name: (row.value.item(), row.since.item(), without_parent(row.reason.item()))
        for name, row in batch_job(folder, [5]).items()
    }
    assert rows == {"drawn": (np.random.default_rng(1).random(6)[5], 0, ""), "logged": (9 + 16 + 25, 3, "")}
