"""`tailrace submit --keep` from one batch job to the next, amid replacements, refusals and mistakes."""

import re
import shutil
import sys
from contextlib import contextmanager

import numpy as np
import pytest

import tailrace
from tailrace.campaign import files, retention
from tests.cluster.batch_jobs import RECIPE, bridge_at, put, simulate
from tests.cluster.commands import Command, run
from tests.cluster.outliving import outlive_two_clusters
from tests.promises.harness.processes import paused
from tests.system import ROOT, eventually


@pytest.fixture(autouse=True)
def no_job_is_left(client):
    yield
    for job in client.jobs():
        job.cancel()


@pytest.fixture
def keeping(cluster, tmp_path):
    """Runs the command for a recipe, and gives it once it records."""

    @contextmanager
    def keeping(*options, recipe=RECIPE, keep=tmp_path / "kept"):
        (path := tmp_path / "edge.py").write_text(recipe)
        with Command("submit", cluster.address, path, f"--keep={keep}", *options) as command:
            command.line("Recording job")
            yield command

    return keeping


@pytest.fixture
def batch_job(cluster, client, keeping):
    """One run under the command. The cancel leaves the next one nothing but the directory."""

    def batch_job(steps, base=0, time=float, follows=None, **options):
        with keeping(**options) as command:
            own_id = simulate(cluster.address, steps, follows, base=base, time=time)
            assert command.wait() == 0
        client.job("edge").cancel()
        return own_id

    return batch_job


def values(directory, analysis="sum", **options):
    data = tailrace.open_results(directory, **options).get(analysis)
    return {} if data is None or "value" not in data else data.value.dropna("step").to_series().to_dict()


def sums(stop):
    return dict(enumerate(np.cumsum(range(stop))))


@pytest.mark.parametrize(("release", "since"), [("0.4.0", 2), ("0.5.0", 0), ("0.6.0", 0), ("0.8.0", 0)])
def test_a_directory_of_each_release_opens_whole_and_goes_on(batch_job, tmp_path, release, since):
    """In 0.4.0 the rollback found no state, so that sample's sum began again at step 2."""
    kept = shutil.copytree(ROOT / "tests/unit/samples" / f"kept-{release}", tmp_path / "kept")
    expected = {step: sum(range(since if step >= since else 0, step + 1)) for step in range(7)}
    assert values(kept) == {step: expected[step] for step in range(4)}
    assert len(tailrace.open_results(kept, superseded=True)["sum"].row) == 8
    # The run that blew up has a checkpoint at this step too.
    _, blown_up, _ = files.read_history(kept / "states").segments
    assert run("forget", kept, blown_up.run)[0] == 0
    batch_job(range(4, 5))
    assert values(kept) == {step: expected[step] for step in range(5)}
    assert tailrace.open_results(kept)["sum"].since[-1] == since
    assert len(tailrace.open_results(kept, superseded=True)["sum"].row) == 9


def test_a_blow_up_does_not_come_back_after_a_batch_job_that_no_cluster_saw(batch_job, tmp_path):
    """Only the run that blew up has a state for step 6, and the rollback may as well be a trial."""
    batch_job(range(6), base=1000)
    batch_job(range(2, 4))
    batch_job(range(6, 7))
    assert values(kept := tmp_path / "kept") == {6: 6}
    assert len(tailrace.open_results(kept, superseded=True)["sum"].row) == 9
    assert "could adopt" in str(tailrace.open_results(kept)["sum"].reason[-1].item())


def test_a_restart_that_names_a_batch_job_which_no_cluster_saw_goes_on_and_names_the_gap(batch_job, tmp_path):
    batch_job(range(4))
    batch_job(range(8, 10), follows="unseen")
    assert values(tmp_path / "kept") == sums(4) | {8: 14, 9: 23}
    assert "lacks steps from 4 to 7" in tailrace.open_results(tmp_path / "kept")["sum"].reason[-1].item()


def marked_steps(kept):
    history = files.read_history(kept / "states")
    marks = {step for segment in history.segments for step in segment.clock.checkpoints}
    return marks | {state.step for state in history.snapshots if state.is_checkpoint}


@pytest.mark.parametrize("writer", ["0.8.0", pytest.param("this release", marks=pytest.mark.slow)])
def test_replaced_clusters_leave_no_checkpoints_in_place_of_the_true_ones(batch_job, tmp_path, writer):
    """The sample has two marks that its simulation never made."""
    kept = tmp_path / "kept"
    if writer == "0.8.0":
        shutil.unpack_archive(ROOT / "tests/unit/samples/outlived-0.8.0.tar.xz", tmp_path, filter="data")
    else:
        outlive_two_clusters(tmp_path)
    history = files.read_history(kept / "states")
    assert len(history.segments) == 3 and marked_steps(kept) == {2, 4}
    lines = {state.line for state in history.snapshots}
    assert {state.step for state in retention.to_keep(history, lines, 1) if state.is_checkpoint} == {2, 4}
    batch_job(range(4, 8))
    assert values(kept) == sums(8)


def sample_of_0_7(story, folder):
    """`chain` has a restart at 4 and a rollback from 8 to 6, and `rollback` one from 8 to 4, with base 100.

    `scan` has the simulations A and B, the second with base 100. In `renamed`, `job-2` goes on from `job-1`.
    """
    shutil.unpack_archive(ROOT / "tests/unit/samples/histories-0.7.0.tar.xz", folder, filter="data")
    return (folder / story).rename(folder / "kept")


@pytest.mark.parametrize(
    ("story", "name", "first_step"), [("chain", "", 6), ("scan", "A", 4), ("renamed", "job-2", 8)]
)
def test_a_directory_of_0_7_goes_on_from_its_only_candidate(
    batch_job, tmp_path, monkeypatch, story, name, first_step
):
    kept = sample_of_0_7(story, tmp_path)
    monkeypatch.setenv("TAILRACE_SIMULATION", name)
    batch_job([first_step])
    assert values(kept, simulation=name) == sums(first_step + 1)


def test_an_ambiguous_one_says_how_to_go_on(cluster, client, keeping, batch_job, tmp_path):
    kept = sample_of_0_7("rollback", tmp_path)
    before = values(kept)
    batch_job([8])
    reason = tailrace.open_results(kept)["sum"].reason.item()
    assert values(kept) == {8: 8} and "2 earlier runs" in reason
    with keeping("--adopt", f"sum={re.findall(r'step-7-[0-9a-f]+', reason)[0]}") as command:
        simulate(cluster.address, [8])
        assert command.wait() == 0
    assert values(kept) == before | {8: before[7] + 8}


def test_a_recipe_without_states_is_told_too_that_its_rows_are_hidden(cluster, keeping, tmp_path):
    recipe = "def analyses(arrays):\n    return {'first': arrays['u'][:, 0]}\n"
    with keeping("--until=cancelled", recipe=recipe) as command:
        for steps in range(4), range(2, 4), [4]:
            simulate(cluster.address, steps)
        warning = command.line("hide its simulation's earlier ones")
    assert all(words in warning for words in ("2 earlier runs", "TAILRACE_FOLLOWS", "superseded=True"))


def test_the_way_back_from_a_blow_up_resumes_at_every_later_restart(batch_job, tmp_path):
    own_id = batch_job(range(6))
    for first_step in 4, 6:
        own_id = batch_job(range(first_step, first_step + 2), base=100, follows=own_id)
    assert values(tmp_path / "kept")[7] == sum(range(8)) + 400


def test_the_recording_goes_on_through_replacements_even_a_refused_one(cluster, client, keeping, tmp_path):
    with keeping() as command:
        with bridge_at(cluster.address, 0) as bridge:
            put(bridge, range(2))
            for text, code in (RECIPE.replace('"u"', '"U"'), 1), (RECIPE.replace("100", "-1"), 0):
                (tmp_path / "edge.py").write_text(text)
                assert run("submit", cluster.address, tmp_path / "edge.py", "--replace")[0] == code
            stop = eventually(lambda: client.status().jobs[-1].first_step) // 2 * 2 + 4
            put(bridge, range(2, stop))
        assert command.wait() == 0
    assert values(tmp_path / "kept") == sums(stop)
    assert values(tmp_path / "kept", "high")[stop - 1]
    assert max(state.step for state in files.read_history(tmp_path / "kept/states").snapshots) == stop


def test_a_hung_analysis_stops_no_recording_and_its_late_results_are_filled_in(cluster, keeping, tmp_path):
    gate, kept = tmp_path / "gate", tmp_path / "kept"
    slow = f"""import os, time
def slow(x):
    while x == 1 and not os.path.exists({str(gate)!r}):
        time.sleep(0.1)
    return x
"""
    recipe = slow + RECIPE.replace(
        '"high": u[:, 0] > 100', '"slow": u[:, 1].apply(slow, shape=(), dtype=float)'
    )
    with keeping("--until", "cancelled", recipe=recipe):
        with bridge_at(cluster.address, 0) as bridge:
            put(bridge, range(2))
        simulate(cluster.address, range(2, 4))
        eventually(lambda: values(kept) == sums(4) and list(values(kept, "slow")) == [0, 2, 3])
        gate.touch()
        eventually(lambda: values(kept, "slow") == dict(enumerate(range(4))))


def test_a_value_that_the_recorder_cannot_load_costs_only_itself(batch_job, tmp_path):
    odd = """import dask
class Odd:
    def __reduce__(self):
        return int, ("no number",)
"""
    recipe = odd + RECIPE.replace(
        "u[:, 0] > 100", "u.map(dask.delayed(lambda x: Odd() if x[0] == 1 else 1.0))"
    )
    batch_job(range(3), recipe=recipe)
    assert (values(tmp_path / "kept"), values(tmp_path / "kept", "high")) == (sums(3), {0: 1, 2: 1})
    assert "no number" in tailrace.open_results(tmp_path / "kept")["high"].reason.values[1]


@pytest.mark.parametrize("typo", ['"U"', '"u'])
def test_a_rollback_whose_recipe_is_refused_is_written_down(cluster, client, batch_job, tmp_path, typo):
    batch_job(range(4), base=1000)
    (recipe := tmp_path / "edge.py").write_text(RECIPE.replace('"u"', typo))
    with bridge_at(cluster.address, 2) as rollback:
        assert run("submit", cluster.address, recipe, "--keep", tmp_path / "kept")[0] == 1
    client.job("edge").cancel()
    batch_job(range(4, 5), follows=rollback.id)
    assert values(tmp_path / "kept") == {0: 1000, 1: 2001, 4: 2005}


def test_a_refused_run_of_another_simulation_neither_ends_the_command_nor_rolls_back(
    cluster, keeping, tmp_path
):
    with keeping("--until", "cancelled") as command:
        simulate(cluster.address, range(4))
        other = {"v": tailrace.Block((2,), (0,), (2,), "float64")}
        with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=other, first_step=1):
            command.line("is refused")
            eventually(lambda: len(files.read_history(tmp_path / "kept/states").segments) == 2)
            eventually(lambda: values(tmp_path / "kept") == sums(4))
        simulate(cluster.address, range(4, 6))
        eventually(lambda: values(tmp_path / "kept") == sums(6))


def test_follows_undoes_a_forgotten_first_step_without_any_state(batch_job, tmp_path):
    recipe = RECIPE.replace("tailrace.scan(add, 0.0, u[:, 0])", "u[:, 0]")
    first = batch_job(range(2), recipe=recipe)
    batch_job(range(3), base=2, time=lambda step: 2.0 + step, recipe=recipe)
    batch_job(range(2, 3), recipe=recipe, follows=first)
    assert values(tmp_path / "kept") == {0: 0, 1: 1, 2: 2}


def test_names_keep_two_simulations_apart_in_one_directory(batch_job, tmp_path, monkeypatch):
    def link(name, steps, base):
        monkeypatch.setenv("TAILRACE_SIMULATION", name)
        batch_job(steps, base)
        return values(tmp_path / "kept", simulation=name)

    link("A", range(2), 0)
    link("B", range(2), 1000)
    assert link("A", range(2, 4), 0) == sums(4)
    assert link("B", range(2, 4), 1000) == {
        step: total + 1000 * (step + 1) for step, total in sums(4).items()
    }
    assert link("neither", range(4, 5), 0) == {4: 4}
    data = tailrace.open_results(tmp_path / "kept")["sum"]
    assert list(data.simulation.values) == [*"AAAABBBB", "neither"]
    assert "has the name 'neither'" in str(data.reason.values[-1])


@pytest.mark.slow
def test_adopt_brings_back_a_state_and_its_rows_and_may_stay_in_the_script(
    cluster, client, keeping, tmp_path
):
    def link(steps, *options, base=0):
        with keeping(*options) as command:
            simulate(cluster.address, steps, base=base)
            assert command.wait() == 0
        client.job("edge").cancel()

    link(range(2))
    link(range(2), base=1000)
    link(range(2, 4))
    _, state = re.findall(
        r"step-\d+-\w+", str(tailrace.open_results(tmp_path / "kept")["sum"].reason.values[0])
    )
    afresh = tailrace.open_results(tmp_path / "kept")["sum"].run.values[0]
    assert run("forget", tmp_path / "kept", afresh)[0] == 0
    link(range(2, 4), f"--adopt=sum={state}")
    link(range(4, 5), f"--adopt=sum={state}")
    assert values(tmp_path / "kept") == sums(5)


def test_a_replacement_goes_on_from_its_own_directory_and_not_another_campaigns(
    cluster, keeping, batch_job, tmp_path
):
    batch_job(range(2))
    with keeping("--until", "cancelled", keep=tmp_path / "other") as other:
        simulate(cluster.address, range(4), base=1000)
        other.line("Saved the states after step 3")
        with keeping("--replace") as command:
            assert other.wait() == 1
            simulate(cluster.address, range(2, 4))
            assert command.wait() == 0
    assert values(tmp_path / "kept") == sums(4)


def test_a_backup_leaves_out_a_lost_folder_and_does_not_take_the_directorys_place(
    cluster, client, keeping, tmp_path, monkeypatch
):
    monkeypatch.setenv("HOME", str(tmp_path))
    with keeping("--until", "cancelled", keep="~/kept") as command, bridge_at(cluster.address, 0) as bridge:
        for stop in range(2, 12, 2):
            put(bridge, range(stop - 2, stop))
            command.line(f"Saved the states after step {stop - 1}")
            assert values(tmp_path / "kept") == sums(stop)  # The rows are there once it says so.
    shutil.rmtree(next(tmp_path.glob("kept/states/step-3-*")))
    client.job("edge").save(tmp_path / "backup")
    assert {state.step for state in files.read_history(tmp_path / "backup").snapshots} == {2, 6, 8, 10}
    shutil.rmtree(tmp_path / "backup")
    simulate(cluster.address, range(2, 3))
    assert next(client.job("edge").latest().results("sum")).value == 3
    client.job("edge").cancel()
    with keeping(keep="~/kept") as command:
        simulate(cluster.address, range(2, 4))
        assert command.wait() == 0
    assert values(tmp_path / "kept") == sums(4)


@pytest.mark.parametrize("purged", ["step-*", "*/parts.json", "*/*.npz"])
def test_a_save_writes_a_state_again_whose_files_have_gone(cluster, client, keeping, tmp_path, purged):
    with keeping() as command:
        simulate(cluster.address, range(4))
        assert command.wait() == 0
    for path in list((states := tmp_path / "kept/states").glob(purged)):
        path.rename(tmp_path / f"purged-{path.parent.name}-{path.name}")
    client.job("edge").save(states)
    client.job("edge").cancel()
    with keeping() as command:
        simulate(cluster.address, range(4, 5))
        assert command.wait() == 0
    assert values(tmp_path / "kept") == sums(5)


@pytest.mark.slow
def test_a_state_from_another_directory_is_saved_before_its_analysis_takes_a_step(
    cluster, client, keeping, batch_job, tmp_path
):
    recipe = RECIPE.replace("0.0, u[:, 0]", "0.0, u[::5, 0]")
    batch_job(range(2), base=7, recipe=recipe, keep=tmp_path / "backup")
    with keeping(f"--adopt=sum={next(tmp_path.glob('backup/states/step-0-*'))}", recipe=recipe) as command:
        simulate(cluster.address, range(2, 4))
        assert command.wait() == 0
    client.job("edge").cancel()
    batch_job(range(4, 6), recipe=recipe)
    assert values(tmp_path / "kept") == {5: 7 + 5}


@pytest.mark.slow
@pytest.mark.parametrize("forgets", [False, True])
def test_a_restored_list_of_states_neither_revives_a_blow_up_nor_costs_a_state(batch_job, tmp_path, forgets):
    kept, list_path = tmp_path / "kept", tmp_path / "kept/states/states.json"
    batch_job(range(2))
    blown_up = batch_job(range(2, 4), base=1000)
    backup = list_path.read_bytes()
    batch_job(range(2, 4))
    list_path.write_bytes(backup)
    assert not forgets or run("forget", kept, blown_up)[0] == 0
    folders = set(kept.glob("states/step-*"))
    batch_job(range(4, 5))
    assert values(kept) == (sums(4) | {4: 1 + 4} if forgets else {4: 4})
    remark = "the steps between are left out" if forgets else "2 earlier runs"
    assert remark in tailrace.open_results(kept)["sum"].reason.values[-1]
    assert folders <= set(kept.glob("states/step-*"))


def test_a_directory_that_has_moved_and_left_a_link_keeps_its_job(cluster, keeping, tmp_path):
    with keeping() as first, bridge_at(cluster.address, 0) as bridge:
        put(bridge, range(2))
        first.line("Saved the states after step 1")
        first.process.kill()
    (kept := tmp_path / "kept").symlink_to(kept.rename(tmp_path / "large"))
    with bridge_at(cluster.address, 2) as bridge:
        put(bridge, range(2, 4))
        with keeping() as second:
            bridge.close()
            assert second.wait() == 0
    assert values(kept) == sums(4)


def test_a_copy_takes_the_job_over_although_the_original_has_lost_its_list(cluster, keeping, tmp_path):
    with keeping() as first:
        simulate(cluster.address, range(2))
        assert first.wait() == 0
    copy = shutil.copytree(tmp_path / "kept", tmp_path / "copy")
    (tmp_path / "kept/states/states.json").unlink()
    with Command("submit", cluster.address, tmp_path / "edge.py", "--keep", copy) as second:
        second.line("Recording job")
        simulate(cluster.address, range(2, 4))
        assert second.wait() == 0
    assert values(copy) == sums(4)


def test_a_recorder_that_is_killed_while_its_recipe_starts_can_be_run_again(
    cluster, client, keeping, tmp_path
):
    gate, path = tmp_path / "gate", tmp_path / "edge.py"
    wait = f"    import os, time\n    while not os.path.exists({str(gate)!r}):\n        time.sleep(0.1)\n"
    path.write_text(recipe := RECIPE.replace("    u = ", wait + "    u = "))
    with bridge_at(cluster.address, 0) as bridge:
        client.arrays()
        with Command("submit", cluster.address, path, "--keep", tmp_path / "kept") as first:
            eventually(lambda: any(job.present_listing().is_active for job in client.jobs()))
            first.process.kill()
        gate.touch()
        with keeping(recipe=recipe) as command:
            put(bridge, range(2))
            bridge.close()
            assert command.wait() == 0
    assert values(tmp_path / "kept") == sums(2)


@pytest.mark.parametrize("copies", [1, 100_000])
def test_no_capture_is_dropped_while_the_recorder_is_away(cluster, keeping, tmp_path, copies):
    captured = f"u[:, :1] * np.ones({2 * copies})"
    capture = f"tailrace.capture({captured}, when=u[:, 0] % 2 > 0)"
    recipe = "import numpy as np\n" + RECIPE.replace("u[:, 0] > 100", capture)
    with keeping(recipe=recipe) as first:
        first.process.kill()
    with bridge_at(cluster.address, 0) as bridge:
        put(bridge, range(36))  # The last steps are accepted as copies, if their captures have no room.
        with keeping(recipe=recipe) as command:
            bridge.close()
            assert command.wait() == 0
    assert len(list(tmp_path.glob("kept/captures/high/*.zarr"))) == 18


def test_every_checkpoint_is_saved_however_far_one_analysis_is_behind(cluster, keeping, tmp_path):
    held_back = f"""import dask, os, time
@dask.delayed
def wait(total, x):
    while not os.path.exists(f"{tmp_path}/gate{{int(x) // 2}}"):
        time.sleep(0.05)
    return total + x
def held_back(state, x):
    return [total := wait(state[0], x)], total
"""
    slow = "tailrace.scan(held_back, [dask.delayed(0.0)], u[:, 1])"

    def is_saved(analysis, step):
        states = files.read_history(tmp_path / "kept/states").snapshots
        return any(
            (state.analysis, state.step, state.is_checkpoint) == (analysis, step, True) for state in states
        )

    with (
        keeping(recipe=held_back + RECIPE.replace("u[:, 0] > 100", slow)),
        bridge_at(cluster.address, 0) as bridge,
    ):
        for stop in range(2, 10, 2):
            put(bridge, range(stop - 2, stop))
            eventually(lambda stop=stop: stop == 2 or is_saved("sum", stop - 2))
        for stop in range(2, 10, 2):
            (tmp_path / f"gate{stop // 2 - 1}").touch()
            eventually(lambda stop=stop: is_saved("high", stop))


def test_the_command_waits_for_the_run_and_not_only_for_the_last_step_that_is_analysed(
    cluster, keeping, tmp_path
):
    with keeping(recipe=RECIPE.replace("u[:, 0]", "u[:4, 0]")) as command:
        bridge = bridge_at(cluster.address, 0)
        put(bridge, range(4), base=1000)
        command.line("Saved the states after step 3")
        bridge.close(failure="it blew up")
        command.line("Waiting for the simulation to restart")
        with bridge_at(cluster.address, 0) as bridge:
            put(bridge, range(4))
        assert command.wait() == 0
    assert values(tmp_path / "kept") == sums(4)


def test_watch_goes_past_a_run_for_which_the_recipe_was_refused(cluster, client):
    job = client.submit(lambda arrays: {"x": arrays["u"][:, 0]}, name="edge")
    other = {"v": tailrace.Block((2,), (0,), (2,), "float64")}
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=other):
        eventually(lambda: job.present_listing().compiled_runs)
    simulate(cluster.address, range(2))
    with Command("watch", cluster.address, "edge", "--json") as watch:
        watch.line("is refused")
        job.cancel()
        assert (watch.wait(), len(watch.out)) == (0, 2)


@pytest.mark.parametrize("kind", ["raises", "does not load", "is a dict that does not load"])
def test_a_refused_replacement_leaves_the_recipe_whole(cluster, client, keeping, tmp_path, monkeypatch, kind):
    (installed := tmp_path / "site-packages").mkdir()
    (installed / "only_here.py").write_text("def double(x):\n    return 2 * x\n")
    monkeypatch.syspath_prepend(installed)
    monkeypatch.delitem(sys.modules, "only_here", raising=False)

    class Unloadable:
        def __call__(self, x):
            return x

        def __reduce__(self):
            return int, ("no number",)

    def unloadable(arrays):
        return {"x": arrays["u"].apply(Unloadable(), shape=(2,), dtype=float)}

    with keeping("--until", "cancelled"):
        with bridge_at(cluster.address, 0) as bridge:
            put(bridge, range(2))
            if kind == "is a dict that does not load":
                new = {"x": client.array("u").apply(__import__("only_here").double, shape=(2,), dtype=float)}
            else:
                new = unloadable if kind == "does not load" else lambda arrays: arrays["U"]
            with pytest.raises(tailrace.JobRefused):
                client.submit(new, name="edge", replace=True)
            put(bridge, range(2, 4))
        simulate(cluster.address, range(2, 6))
        eventually(lambda: values(tmp_path / "kept") == sums(6))


def test_a_replacement_that_the_run_never_reaches_claims_no_later_step(cluster, client, tmp_path):
    def analyses(arrays):
        return {"sum": tailrace.scan(lambda total, now: (total + now,) * 2, 0.0, arrays["u"][:, 0])}

    client.submit(analyses, name="edge")
    with bridge_at(cluster.address, 0) as bridge:
        put(bridge, range(3))
        job = client.submit(analyses, name="edge", replace=True)
    assert not list(job.latest().results("sum", timeout=60))
    eventually(lambda: client.status().jobs[-1].state == "waiting")
    job.save(tmp_path)
    job.cancel()
    job = client.submit(analyses, name="edge", resume=tmp_path)
    simulate(cluster.address, [4])
    assert "left out" in next(job.results("sum", timeout=60)).reason


def test_a_mistaken_run_that_is_killed_before_a_checkpoint_has_left_its_times(cluster, keeping, tmp_path):
    def times():
        return [segment.clock.times for segment in files.read_history(tmp_path / "kept" / "states").segments]

    with keeping(), bridge_at(cluster.address, 5) as bridge:
        eventually(times, "the run to be noted")
        for step in 20, 21:
            assert bridge.wait_for_analysis(60)
            bridge.put({"u": np.zeros(2)}, time=step).wait(60)
        assert eventually(lambda: times()[0], "the run's times")[0] == (5, 20)


@pytest.mark.parametrize("edited", [RECIPE.replace("add, 0.0", "add, 1.0"), RECIPE + "half an edit ("])
def test_a_killed_recorder_goes_on_although_the_file_was_edited_for_the_next_job(
    cluster, keeping, tmp_path, edited
):
    with bridge_at(cluster.address, 0) as bridge:
        with keeping() as first:
            put(bridge, range(2))
            first.line("Saved the states")
            first.process.kill()
        put(bridge, range(2, 4))
        with keeping(recipe=edited) as second:
            bridge.close()
            assert second.wait() == 0
    assert values(tmp_path / "kept") == sums(4)
    code, _, errors = run("submit", cluster.address, tmp_path / "edge.py", f"--keep={tmp_path / 'kept'}")
    assert code == 1 and ("pass --replace" in errors or "SyntaxError" in errors)


@pytest.mark.parametrize("moved_to", ["trial", "aside"])
def test_a_directory_and_its_copy_stay_two_campaigns_on_one_cluster(cluster, keeping, tmp_path, moved_to):
    def link(name, steps, base=0):
        with keeping(keep=tmp_path / name) as command:
            simulate(cluster.address, steps, base=base)
            assert command.wait() == 0

    link("kept", range(4))
    shutil.copytree(tmp_path / "kept", tmp_path / "trial")
    link("trial", range(2, 4), base=1000)
    (tmp_path / "trial").rename(tmp_path / moved_to)
    link("kept", range(4, 6))
    assert values(tmp_path / "kept") == sums(6)
    assert values(tmp_path / moved_to)[3] == sums(4)[3] + 2000


@pytest.mark.parametrize(
    ("rolls_back", "option"), [(True, "--priority=0"), (True, "--replace"), (False, "--priority=0")]
)
@pytest.mark.slow
def test_a_copy_that_takes_the_directorys_place_undoes_a_rollback(
    cluster, keeping, tmp_path, rolls_back, option
):
    """Without a rollback it is a backup, and the cluster fills in what it lacks."""

    def link(steps, *options, base=0):
        with keeping(*options) as command:
            simulate(cluster.address, steps, base=base)
            assert command.wait() == 0

    link(range(4))
    shutil.copytree(kept := tmp_path / "kept", tmp_path / "backup")
    link(range(2, 4), base=1000) if rolls_back else link(range(4, 6))
    shutil.rmtree(kept)
    (tmp_path / "backup").rename(kept)
    link(range(4 if rolls_back else 6, 8), option)
    link(range(8, 9))
    assert values(kept) == sums(9)


@pytest.mark.parametrize(("first_step", "base"), [(6, 0), (3, 1000)], ids=["a backup", "an undone trial"])
@pytest.mark.slow
def test_the_restart_tells_whether_a_copy_without_a_checkpoint_at_its_end_is_a_backup(
    cluster, keeping, tmp_path, first_step, base
):
    def link(steps, base=0, follows=None):
        with keeping() as command:
            own_id = simulate(cluster.address, steps, follows, base=base)
            assert command.wait() == 0
        return own_id

    link(range(2))
    last_in_copy = link(range(2, 3))
    shutil.copytree(kept := tmp_path / "kept", tmp_path / "backup")
    link(range(2, 6), base)
    shutil.rmtree(kept)
    (tmp_path / "backup").rename(kept)
    # The cluster remembers the trial, which has put step 2 too.
    link(range(first_step, 7), follows=last_in_copy if first_step == 3 else None)
    assert values(kept) == sums(7)


def test_a_checkpoint_is_not_called_saved_if_a_state_had_gone_by_then(cluster, client, keeping, tmp_path):
    gate = tmp_path / "gate"
    slow = f"""import os, time
def slow(x):
    while x == 2 and not os.path.exists({str(gate)!r}):
        time.sleep(0.1)
    return x
"""
    recipe = slow + RECIPE.replace(
        "u[:, 0] > 100", "tailrace.scan(add, 0.0, u[:, 0].apply(slow, shape=(), dtype='f8'))"
    )
    with keeping(recipe=recipe) as command, bridge_at(cluster.address, 0) as bridge:
        put(bridge, range(1))
        with paused([command.process.pid]):
            put(bridge, range(1, 6))
            eventually(
                lambda: [analysis.committed for analysis in client.status().jobs[-1].analyses] == [6, 2]
            )
        line = command.line("after step")
        saved = {
            s.state_version
            for s in files.read_history(tmp_path / "kept/states").snapshots
            if s.analysis == "sum"
        }
        assert ("Saved" in line) == (int(line.split()[-1].rstrip(".")) in saved), line
        gate.touch()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 8014")
def test_a_result_says_that_an_undecided_restart_without_states_has_hidden_rows(batch_job, tmp_path):
    recipe = RECIPE.replace("tailrace.scan(add, 0.0, u[:, 0])", "u[:, 0]")
    batch_job(range(2), recipe=recipe)
    batch_job(range(3), base=2, time=lambda step: 2.0 + step, recipe=recipe)
    batch_job(range(2, 3), recipe=recipe)
    reasons = tailrace.open_results(tmp_path / "kept")["sum"].reason.values
    assert values(tmp_path / "kept") == {0: 0, 1: 1, 2: 2} or any(reasons), values(tmp_path / "kept")
