"""A campaign and the analyst's own modules and classes."""

import os
import pickle
import signal
import subprocess
import sys

import pytest

import tailrace
from tailrace.executor.own_modules import ModuleText, OwnModules
from tests.cluster.batch_jobs import RECIPE, bridge_at, put, simulate
from tests.cluster.commands import Command, run

WITH_HELPER = RECIPE.replace('u[:, 0]), "high"', 'u[:, 0].apply(scaled, shape=(), dtype=float)), "high"')
WITH_OBJECTS = """import enum, dask, numpy as np, tailrace

class Mode(enum.Enum):
    HIGH = 1

class Meter:
    def read(self):
        return %d

def step(state, now):
    look = lambda mode, meter, matrix, number, _: {
        "is_high": mode is Mode.HIGH,
        "reading": meter.read(),
        "corner": (matrix * matrix)[0, 1],
        "is_float": isinstance(number, float),
    }
    return [dask.delayed(lambda x, _: x)(each, now) for each in state], dask.delayed(look)(*state, now)

def analyses(arrays):
    objects = Mode.HIGH, Meter(), np.matrix([[1, 1], [0, 1]]), np.float64(1)
    initial = [dask.delayed(lambda each=each: each)() for each in objects]
    return {"seen": tailrace.scan(step, initial, arrays["u"][:, 0], version=1)}
"""


@pytest.fixture
def keep(cluster, client, tmp_path):
    """The arguments of the command."""
    yield "submit", cluster.address, tmp_path / "edge.py", "--keep", tmp_path / "kept"
    for job in client.jobs():
        job.cancel()


def batch_job(keep, steps):
    with Command(*keep) as command:
        command.line("Recording job")
        simulate(keep[1], steps)
        assert command.wait() == 0


@pytest.mark.parametrize("is_late", [False, True])
def test_a_neighbour_in_a_subfolder_is_sent_and_an_edit_of_it_is_no_rerun(keep, tmp_path, is_late):
    (tmp_path / "lib").mkdir()
    (tmp_path / "lib/gains.py").write_text(
        "import threading\nL = threading.Lock()\ndef scaled(x): return L and 2 * x"
    )
    line = "from lib.gains import scaled\n"
    late = WITH_HELPER.replace("    u = ", f"    {line}    u = ")
    (tmp_path / "edge.py").write_text(late if is_late else line + WITH_HELPER)
    batch_job(keep, range(3))
    assert list(tailrace.open_results(tmp_path / "kept")["sum"].value) == [0, 2, 6]
    (tmp_path / "lib/gains.py").write_text("def scaled(x): return 1000 * x")
    code, _, errors = run(*keep)
    assert code == 1 and "pass --replace" in errors


@pytest.mark.parametrize("head", ["", "import threading\nL = threading.Lock()"])
def test_a_neighbour_in_a_subfolder_keeps_what_the_recipe_has_set_in_it(keep, tmp_path, head):
    (tmp_path / "lib").mkdir()
    (tmp_path / "lib/gains.py").write_text(
        f"{head}\nG = [5]\ndef configure(gain): G[0] = gain\ndef scaled(x): return G[0] * x"
    )
    lines = "from lib import gains\ngains.configure(2)\ndef scaled(x): return gains.scaled(x)\n"
    (tmp_path / "edge.py").write_text(lines + WITH_HELPER)
    batch_job(keep, range(3))
    assert list(tailrace.open_results(tmp_path / "kept")["sum"].value) == [0, 2, 6]


def test_a_new_executor_runs_the_helper_as_it_was_when_the_recipe_was_compiled(tmp_path, monkeypatch):
    (helper := tmp_path / "edited_gains.py").write_text("def scaled(x): return 2 * x")
    monkeypatch.syspath_prepend(tmp_path)
    exec(f"from edited_gains import scaled\n{WITH_HELPER}", variables := {"__name__": "__main__"})
    with tailrace.LocalCluster(1) as cluster, tailrace.Client(cluster.address) as client:
        results = client.submit(variables["analyses"]).results("sum", timeout=60)
        with bridge_at(cluster.address, 0) as bridge:
            put(bridge, range(2))
            assert [next(results).value for _ in range(2)] == [0, 2]
            helper.write_text("def scaled(x): return 1000 * x")
            for executor in cluster.workers[0].pids[-2:]:
                os.kill(executor, signal.SIGKILL)
            put(bridge, [2])
        assert next(results).value == 6


def test_the_objects_of_a_resumed_state_keep_their_types_and_get_the_recipes_classes(keep, client, tmp_path):
    for first in 0, 2:
        (tmp_path / "edge.py").write_text(WITH_OBJECTS % first)
        batch_job(keep, range(first, first + 2))
        client.job("edge").cancel()
    last = tailrace.open_results(tmp_path / "kept")["seen"].isel(step=-1)
    assert (last.since, last.is_high, last.reading, last.corner, last.is_float) == (0, True, 2, 2, True)


def test_a_package_whose_text_was_copied_finds_its_data(tmp_path):
    (tmp_path / "gain.txt").write_text("7")
    source = b"from importlib.resources import files\nprint(files(__name__).joinpath('gain.txt').read_text())"
    modules = OwnModules({"lab": ModuleText(str(tmp_path / "__init__.py"), source)})
    command = [sys.executable, "-c", "import pickle, sys; pickle.load(sys.stdin.buffer); import lab"]
    assert subprocess.check_output(command, input=pickle.dumps(modules)) == b"7\n"
