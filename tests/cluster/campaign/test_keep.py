"""What `tailrace submit --keep` leaves on disk, and what the scheduler's log says, as a user runs them."""

import re
import resource
import subprocess
import sys
from contextlib import contextmanager

import numpy as np
import pytest
import xarray as xr

import tailrace
from tailrace.campaign import files
from tailrace.cli import submit as command_line
from tailrace.cli.recipe_file import load_recipe
from tailrace.net.system.sigterm import Sigterm
from tests.cluster.batch_jobs import RECIPE, bridge_at, put, simulate
from tests.cluster.commands import Command, one_rank, run
from tests.system import PATIENCE_S, eventually

DATED = r"\d{4}-\d\d-\d\d \d\d:\d\d:\d\d "


@pytest.fixture
def edge(client):
    """A function that returns the test's job, which is cancelled afterwards."""
    yield lambda: client.job("edge")
    client.job("edge").cancel()


def recipe_file(folder, analyses):
    (path := folder / "edge.py").write_text(
        f"import tailrace\ndef analyses(arrays):\n    phi = arrays['phi']\n    return {analyses}\n"
    )
    return path


def rows(directory, analysis):
    return tailrace.open_results(directory).get(analysis, xr.Dataset(coords={"step": []}))


def test_a_recorder_that_is_killed_as_it_replaces_its_job_leaves_no_step_out(cluster, client, edge, tmp_path):
    kept = tmp_path / "kept"

    def command(reduction, *options):
        recipe = recipe_file(tmp_path, f"{{'x': phi.{reduction}(axis=(1, 2))}}")
        return Command("submit", cluster.address, recipe, "--keep", kept, "--priority", 3, *options)

    with one_rank(cluster.address, (2, 1)) as put:
        with command("mean") as first:
            first.line("Recording job")
            expected = {put([[0], [2]]): 1}
            eventually(lambda: len(rows(kept, "x").step) > max(expected))
        expected[put([[0], [4]])] = 2
        with command("max", "--replace") as second:  # The old job cannot end until more steps are put.
            second.line("Recording job")
        third = command("max")
        third.line("Recording job")
        assert edge().present_listing().priority == 3
        border = client.status().jobs[-1].first_step
        while (step := put([[0], [6]])) < (border or 0) + 1 or not border:
            border = client.status().jobs[-1].first_step
    with third:
        assert third.wait() == 0
    data = rows(kept, "x")
    assert list(data.step) == list(range(step + 1)) and "missed" not in data.status.values
    assert {step: data.value.sel(step=step).item() for step in expected} == expected
    values = data.where(data.status == "ok", drop=True)
    assert list(values.definition.values == values.definition.values[-1]) == list(values.value.values == 6)


def test_captures_are_saved_within_their_room(cluster, edge, tmp_path):
    recipe = recipe_file(tmp_path, "{'r/a': tailrace.capture(phi, when=phi.max(axis=(1, 2)) > 5, before=1)}")
    kept = tmp_path / "run::1"
    with Command("submit", cluster.address, recipe, "--keep", kept, "--keep-captures", "1MB") as command:
        command.line("Recording job")
        with one_rank(cluster.address, (200, 128)) as put:  # Two captures of two steps fit.
            steps = [put(value) for value in (0, 6, 1, 7, 2, 8)]
        assert command.wait() == 0
    saved = sorted(kept.rename(tmp_path / "moved").glob("captures/r%2Fa/*"))
    run_id = edge().run
    assert {path.name for path in saved} == {f"step-{steps[n]}-{run_id}.zarr" for n in (1, 3)}
    assert sorted(xr.open_zarr(path).value[:, 0, 0].values.tolist() for path in saved) == [[0, 6], [1, 7]]
    assert re.match(f"{DATED}.* at step {steps[5]} is not saved", command.line("--keep-captures leaves"))


def test_a_full_disk_holds_up_recording_and_saving_only_while_it_lasts(cluster, edge, tmp_path):
    recipe, kept = (
        recipe_file(tmp_path, "{'mean': tailrace.time_average(phi.max(axis=(1, 2)))}"),
        tmp_path / "kept",
    )
    block = tailrace.Block((2, 2), (0, 0), (2, 2), "float64")
    with Command("submit", cluster.address, recipe, "--keep", kept) as command:

        def limit_files(size_bytes):  # For a writer, a limit on the size of files is a full disk.
            resource.prlimit(command.process.pid, resource.RLIMIT_FSIZE, (size_bytes, resource.RLIM_INFINITY))

        command.line("Recording job")
        with tailrace.Bridge(cluster.address, rank=0, size=1, arrays={"phi": block}) as bridge:
            limit_files(10)
            for step in range(4):
                assert bridge.wait_for_analysis(60)
                bridge.put({"phi": np.full((2, 2), float(step))}, checkpoint=step == 2).wait(60)
            command.line("The states are not saved")
            command.line("is held up")
            limit_files(resource.RLIM_INFINITY)
            command.line("Saved the states after step 2")
        assert command.wait() == 0
    data = rows(kept, "mean")
    assert (list(data.value.values), list(data.since.values)) == ([0, 0.5, 1, 1.5], [0] * 4)


def test_the_states_of_older_checkpoints_are_kept_within_their_room(cluster, edge, tmp_path):
    recipe, kept = recipe_file(tmp_path, "{'mean': tailrace.time_average(phi)}"), tmp_path / "kept"
    block = tailrace.Block((200, 200), (0, 0), (200, 200), "float64")
    with Command("submit", cluster.address, recipe, "--keep", kept, "--keep-states", "1MB") as command:
        command.line("Recording job")
        with tailrace.Bridge(cluster.address, rank=0, size=1, arrays={"phi": block}) as bridge:
            for step in range(6):
                assert bridge.wait_for_analysis(60)
                bridge.put({"phi": np.ones((200, 200))}, checkpoint=True).wait(60)
                command.line(f"Saved the states after step {step}")
        assert command.wait() == 0
    state_versions = {state.state_version for state in files.read_history(kept / "states").snapshots}
    assert state_versions >= {4, 5} and len(state_versions) <= 3  # Each takes 0.32 MB or more.


def test_a_run_that_is_over_as_soon_as_the_job_is_submitted_ends_the_command(
    cluster, client, edge, tmp_path, monkeypatch
):
    block = tailrace.Block((2, 2), (0, 0), (2, 2), "float64")
    bridge, submit = (
        tailrace.Bridge(cluster.address, rank=0, size=1, arrays={"phi": block}),
        command_line.submit,
    )

    def submit_and_run(*arguments):
        job = submit(*arguments)
        with bridge:
            assert bridge.wait_for_analysis(60)
            bridge.put({"phi": np.ones((2, 2))}).wait(60)
        eventually(lambda: client.status().run.state != "running")
        return job

    monkeypatch.setattr(command_line, "submit", submit_and_run)
    file = recipe_file(tmp_path, "{'x': phi.sum(axis=(1, 2))}")
    wanted = command_line.Submission(load_recipe(file), "edge", 0, False, {})
    keep = command_line.Keep(tmp_path / "kept", "closed", None, 0, Sigterm())
    command_line.submit_and_keep(client, wanted, keep)
    assert list(rows(tmp_path / "kept", "x").value.values) == [4]


def test_the_log_has_a_dated_line_for_each_refusal_cancel_and_steering_command(tmp_path):
    contact, name = tmp_path / "contact.json", "a\nb\x1b[2J%s"
    with (
        Command("scheduler", "--contact-file", contact) as scheduler,
        Command("worker", contact, "--memory-limit", "1GB"),
        tailrace.Client(str(contact)) as client,
        one_rank(str(contact)) as put,
    ):
        top = client.array("phi").max(axis=(1, 2))
        job = client.submit({"stop": tailrace.steer("stop", top > 1)}, name)
        with pytest.raises(tailrace.JobRefused):
            client.submit({"top": top}, name)
        assert run("submit", contact, recipe_file(tmp_path, "arrays['psi']"))[0] == 1
        client.steer("dt", [0.5, 2])
        put(2)
        scheduler.line("the steering value 'stop' is now True")
        job.cancel()
        assert scheduler.line("asked to cancel").endswith(f"cancel job {name!r}")
    log = "".join(scheduler.err)
    assert f"refused to start job {name!r}: a job of that name is running" in log
    assert re.search(r"refused job 'edge' for run \w+: KeyError", log)
    assert "asked to steer 'dt' to [0.5, 2.0]" in log
    assert all(re.match(f"{DATED}scheduler: ", line) for line in scheduler.err)


def test_the_recorder_goes_on_though_it_cannot_print_the_jobs_name(cluster, client, tmp_path):
    """A batch job's output often lies on the disk that is full."""
    (recipe := tmp_path / "edge.py").write_text("def analyses(arrays): return {'u': arrays['u'][:, 0]}")
    command = [
        sys.executable,
        "-m",
        "tailrace",
        "submit",
        cluster.address,
        recipe,
        "--keep",
        tmp_path / "kept",
    ]
    with (
        open("/dev/full", "w") as full,
        subprocess.Popen(command, stdout=full, stderr=subprocess.PIPE, text=True) as recorder,
    ):
        try:
            assert any("Recording job" in line for line in recorder.stderr)
            simulate(cluster.address, range(2))
            assert recorder.wait(PATIENCE_S) == 0
        finally:
            recorder.kill()
            client.job("edge").cancel()
    assert list(tailrace.open_results(tmp_path / "kept")["u"].step.values) == [0, 1]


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
