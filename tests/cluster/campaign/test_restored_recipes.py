"""Batch jobs that share a contact file, so that each cluster begins with the recipe of the one before."""

import shutil
import signal
from contextlib import ExitStack, contextmanager

import numpy as np
import pytest

import tailrace
from tests.cluster.commands import Command, run
from tests.cluster.test_replacement import Allocation, has_recipes
from tests.promises.harness.processes import paused
from tests.system import PATIENCE_S, eventually

STEPS = 16
RECIPE = """
import tailrace

def analyses(arrays):
    return {"sum": tailrace.scan(lambda total, now: (total + now, total + now), 0.0, arrays["u"])}
"""


@pytest.fixture
def path(tmp_path):
    (tmp_path / "edge.py").write_text(RECIPE)
    return tmp_path / "contact.json"


@contextmanager
def allocation(path):
    """It is killed at its end, so its recipes stay on disk."""
    with Allocation(path, workers=1) as cluster, tailrace.Client(path) as client:
        yield client
        eventually(lambda: has_recipes(path))
        cluster.kill()


def bridge_at(path, first_step):
    arrays = {"u": tailrace.Block((STEPS,), (0,), (STEPS,), "float64")}
    return tailrace.Bridge(path, rank=0, size=1, arrays=arrays, first_step=first_step)


def put(bridge, steps, tag):
    """Entry s of the sum is then the tag of the run whose step s it has."""
    assert bridge.wait_for_analysis(PATIENCE_S)
    for step in steps:
        receipt = bridge.put({"u": tag * np.eye(STEPS)[step]}, checkpoint=step % 2 == 1)
        eventually(lambda receipt=receipt: receipt.status == "accepted")


def batch_job(path, directory, steps, tag, *options):
    """The simulation comes before the command. Returns the last value, and the job's id."""
    with allocation(path) as client, ExitStack() as stack:
        with bridge_at(path, steps[0]) as bridge:
            eventually(lambda: client.status().run)
            assert all(
                job.state == "waiting" and "submitted again" in job.reason for job in client.status().jobs
            )
            command = (
                "submit",
                path,
                path.with_name("edge.py"),
                "--keep",
                path.with_name(directory),
                *options,
            )
            (recorder := stack.enter_context(Command(*command))).line("Recording job")
            put(bridge, steps, tag)
        assert recorder.wait() == 0
        job_id = client.job("edge").id
    value = tailrace.open_results(path.with_name(directory))["sum"].value.sel(step=steps[-1]).values
    return value[: steps.stop].tolist(), job_id


@pytest.mark.slow
def test_the_same_command_goes_on_with_the_job_and_one_with_a_renamed_directory_with_its_states(path):
    _, job_id = batch_job(path, "kept", range(2), 1)
    assert batch_job(path, "kept", range(2, 4), 2) == ([1, 1, 2, 2], job_id)
    path.with_name("kept").rename(path.with_name("renamed"))
    assert batch_job(path, "renamed", range(4, 6), 3)[0] == [1, 1, 2, 2, 3, 3]


@pytest.mark.slow
def test_a_backup_is_not_filled_with_the_run_that_it_is_to_undo(path):
    batch_job(path, "kept", range(4), 1)
    shutil.copytree(path.with_name("kept"), path.with_name("backup"))
    batch_job(path, "kept", range(2, 4), 2)
    assert batch_job(path, "backup", range(4, 6), 3)[0] == [1, 1, 1, 1, 3, 3]


@pytest.mark.slow
def test_a_new_directory_has_nothing_of_the_campaign_before_it_but_what_the_command_adopts(path):
    batch_job(path, "a", range(2), 9)
    assert batch_job(path, "b", range(2), 1)[0] == [1, 1]
    (state,) = path.with_name("a").glob("states/step-1-*")
    assert batch_job(path, "b", range(2, 4), 2, "--adopt", f"sum={state}")[0] == [9, 9, 2, 2]
    assert batch_job(path, "b", range(2, 4), 3)[0] == [1, 1, 3, 3]


@pytest.mark.slow
def test_a_command_under_another_name_takes_the_directory_over(path):
    batch_job(path, "kept", range(2), 1)
    with allocation(path) as client:
        with Command(
            "submit", path, path.with_name("edge.py"), "--keep", path.with_name("kept"), "--name", "x"
        ) as own:
            own.line("Recording job")
        assert {job.name: job.state for job in client.status().jobs} == {"edge": "cancelled", "x": "waiting"}


@pytest.mark.slow
def test_a_recorder_that_outlives_its_cluster_wakes_its_job_for_the_next_start(path):
    kept = path.with_name("kept")
    with Command(
        "submit", path, path.with_name("edge.py"), "--keep", kept, "--until", "cancelled"
    ) as recorder:
        for tag, steps in (1, range(2)), (2, range(2, 4)):
            with allocation(path):
                with bridge_at(path, steps[0]) as bridge:
                    put(bridge, steps, tag)
                recorder.line(f"step {steps[-1]}")
    assert tailrace.open_results(kept)["sum"].value.sel(step=3).values[:4].tolist() == [1, 1, 2, 2]


@pytest.mark.slow
def test_a_job_whose_directory_is_gone_is_refused_and_does_not_start_afresh(path):
    batch_job(path, "kept", range(2), 1)
    with allocation(path) as client:
        namespace = {}
        exec(RECIPE, namespace)
        client.submit(namespace["analyses"], name="edge", resume=path.with_name("kept") / "states")
        path.with_name("kept").rename(path.with_name("renamed"))
        with bridge_at(path, 2):
            (job,) = eventually(lambda: [job for job in client.status().jobs if job.state == "refused"])
    assert "no saved states in" in job.reason


@pytest.mark.slow
def test_an_edit_adopts_its_state_although_the_simulation_has_come_first(path):
    batch_job(path, "kept", range(2), 1)
    path.with_name("edge.py").write_text(RECIPE.replace("total + now", "now + total"))
    (state,) = path.with_name("kept").glob("states/step-1-*")
    assert batch_job(path, "kept", range(2, 4), 2, "--adopt", f"sum={state.name}")[0] == [1, 1, 2, 2]


@pytest.mark.slow
def test_a_job_whose_directory_was_restored_leaves_the_next_run_to_its_command(path):
    kept, backup = path.with_name("kept"), path.with_name("backup")
    command = ("submit", path, path.with_name("edge.py"), "--keep", kept)
    with allocation(path) as client:
        for tag, steps in (1, range(4)), (2, range(2, 4)):
            with Command(*command) as recorder:
                recorder.line("Recording job")
                with bridge_at(path, steps[0]) as bridge:
                    put(bridge, steps, tag)
                assert recorder.wait() == 0
            if tag == 1:
                shutil.copytree(kept, backup)
        shutil.rmtree(kept)
        backup.rename(kept)
        with ExitStack() as stack:
            with bridge_at(path, 4) as bridge:
                (job,) = eventually(
                    lambda: [n for n in client.status().jobs if n.state in ("refused", "running")]
                )
                assert "exchanged for a copy" in job.reason
                (recorder := stack.enter_context(Command(*command))).line("Recording job")
                put(bridge, range(4, 6), 3)
            assert recorder.wait() == 0
    assert tailrace.open_results(kept)["sum"].value.sel(step=5).values[:6].tolist() == [1, 1, 1, 1, 3, 3]


@pytest.mark.slow
def test_a_save_during_the_compile_does_not_make_the_directory_an_older_copy(path):
    """The recipe runs once its worker has read the directory."""
    kept, gate = path.with_name("kept"), path.with_name("gate")
    waiting = (
        f"    while os.path.exists({str(gate)!r}):\n"
        f"        open({str(gate)!r} + '.reached', 'w'), time.sleep(0.05)\n"
    )
    path.with_name("edge.py").write_text(
        "import os, time\n" + RECIPE.replace("    return", waiting + "    return")
    )
    batch_job(path, "kept", range(2), 1)
    gate.touch()
    with (
        allocation(path) as client,
        Command("submit", path, path.with_name("edge.py"), "--keep", kept) as recorder,
    ):
        recorder.line("Recording job")
        with ExitStack() as stack:
            with paused([recorder.process.pid]):
                stack.enter_context(bridge_at(path, 2))
                eventually(gate.with_suffix(".reached").exists)

            def is_run_saved():
                (record,) = client.jobs() and client.directory.placement.records
                return record.latest.saved_run == client.directory.placement.run

            eventually(is_run_saved)
            gate.unlink()
            (job,) = eventually(
                lambda: [n for n in client.status().jobs if n.state in ("refused", "running")]
            )
            assert (job.state, job.reason) == ("running", "")


def test_a_stop_is_answered_only_once_it_is_on_disk(path, tmp_path, monkeypatch):
    stall, stalled = tmp_path / "stall", tmp_path / "stalled"
    (tmp_path / "sitecustomize.py").write_text(
        "import os, sys, time\n"
        "def wait(event, arguments):\n"
        "    if event in ('os.rename', 'os.remove') and 'recipes-' in str(arguments):\n"
        f"        while os.path.exists({str(stall)!r}):\n"
        f"            open({str(stalled)!r}, 'a').write('.'), time.sleep(0.1)\n"
        "sys.addaudithook(wait)\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    with Allocation(path, workers=1) as cluster:
        assert run("submit", path, tmp_path / "edge.py")[0] == 0
        eventually(lambda: has_recipes(path))
        stall.touch()
        with Command("stop", path) as stop:
            eventually(
                lambda: stop.process.poll() is not None or (stalled.exists() and stalled.stat().st_size > 40)
            )
            assert stop.process.poll() is None
            stall.unlink()
            assert stop.wait() == 0
        cluster.send(signal.SIGKILL)
    assert not has_recipes(path)


@contextmanager
def renamed_after_a_run(path):
    """The cluster lives on. Yields its client, and the command for the directory's new name."""
    command = "submit", path, path.with_name("edge.py"), "--keep"
    with allocation(path) as client:
        with Command(*command, path.with_name("kept")) as recorder:
            recorder.line("Recording job")
            with bridge_at(path, 0) as bridge:
                for step in range(0, 8, 2):
                    put(bridge, [step, step + 1], 1)
                    recorder.line(f"after step {step + 1}")
            assert recorder.wait() == 0
        yield client, (*command, path.with_name("kept").rename(path.with_name("renamed")))


@pytest.mark.slow
@pytest.mark.parametrize("name", ["renamed", "kept"], ids=["new name", "put back"])
def test_a_rollback_waits_for_the_command_that_names_its_renamed_directory(path, name):
    with renamed_after_a_run(path) as (client, command), ExitStack() as stack:
        with bridge_at(path, 2) as bridge:
            (job,) = eventually(
                lambda: [n for n in client.status().jobs if n.state in ("refused", "running")]
            )
            assert "no saved states in" in job.reason
            directory = command[-1].rename(path.with_name(name))
            recorder = stack.enter_context(Command(*command[:-1], directory))
            put(bridge, range(2, 4), 2)
        assert recorder.wait() == 0
    assert tailrace.open_results(directory)["sum"].value.sel(step=3).values[:4].tolist() == [1, 1, 2, 2]


@pytest.mark.slow
@pytest.mark.parametrize("first_step", [8, 6], ids=["from the end", "from an earlier checkpoint"])
def test_a_replacement_that_names_the_renamed_directory_keeps_the_steps_of_the_open_run(path, first_step):
    with renamed_after_a_run(path) as (_, command), ExitStack() as stack:
        with bridge_at(path, first_step) as bridge:
            put(bridge, range(first_step, 10), 2)
            (recorder := stack.enter_context(Command(*command, "--replace"))).line("Recording job")
        assert recorder.wait() == 0
    assert batch_job(path, "renamed", range(10, 12), 3, "--replace")[0][first_step - 1 :] == [
        1,
        *[2] * (10 - first_step),
        3,
        3,
    ]
