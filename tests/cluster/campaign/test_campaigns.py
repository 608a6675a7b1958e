"""Recipes on real processes: across runs, decompositions, faults and clusters."""

import resource
import shutil
from pathlib import Path

import numpy as np
import pytest

import tailrace
from tailrace.campaign import files
from tailrace.client import saving
from tailrace.client.recipes.job import RecipeJob
from tests.cluster import campaigns
from tests.cluster.campaigns import STATEFUL, Simulation, check, killed_at, recipe, recipe_behind
from tests.system import eventually


@pytest.fixture(scope="module")
def cluster():
    with tailrace.LocalCluster(workers=2, rank_timeout=0.5) as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def no_job_is_left(cluster):
    yield
    with tailrace.Client(cluster.address) as client:
        for job in client.jobs():
            job.cancel()


def check_tables(job, steps, names=STATEFUL):
    for name in names:
        results = job.results(name, timeout=20)
        assert list(results.to_pandas().index) == list(steps)
        latest = {result.step: result.value for result in job.results(name).so_far()}
        check(name, steps, map(latest.get, steps))


def status_of(client, name):
    return next(job for job in reversed(client.status().jobs) if job.name == name)


def notes(client, name):
    return {analysis.name: analysis.resumed for analysis in status_of(client, name).analyses}


def test_a_recipe_follows_a_simulation_through_kills_rollbacks_and_faults():
    with tailrace.LocalCluster(workers=3, rank_timeout=0.5) as cluster:
        with tailrace.Client(cluster.address) as first_client:
            first_client.submit(recipe(), name="edge")
            assert status_of(first_client, "edge").state == "waiting"
        with killed_at(cluster.address, (2, 2), 0, 13):
            pass
        cluster.restart_scheduler()
        with Simulation(cluster.address, (3, 1), first_step=5) as simulation:
            simulation.put_until(14)
            simulation.put_until(15, wait=False)
            cluster.workers[0].kill()
            simulation.put_until(18)
        with tailrace.Client(cluster.address) as client:
            job = client.job("edge")
            job.results("pod", timeout=20).to_pandas()
            cluster.workers[1].kill()
            with Simulation(cluster.address, (1, 2), first_step=15) as simulation:
                simulation.put_until(22)
            check_tables(job, range(22))
            assert notes(client, "edge")["pod"] == "goes on from its state after step 14"
            change = job.results("change").to_pandas()
            assert list(change.index[change.status == "warmup"]) == [0, 1]
            check("change", range(2, 22), change.value[2:])
            assert {result.since for result in job.results("pod").so_far()} == {0}
            runs = [run.run for run in job.runs()]
            assert list(change.run) == [runs[0]] * 5 + [runs[1]] * 10 + [runs[2]] * 7
            job.cancel()
            assert [result.step for result in job.results("high")] == [
                *range(13),
                *range(5, 18),
                *range(15, 22),
            ]


@pytest.fixture(scope="module")
def saved(tmp_path_factory):
    """The states after steps 4, 9 and 11, from a cluster that is gone."""
    path = tmp_path_factory.mktemp("saved") / "edge.state"
    with tailrace.LocalCluster(workers=3) as cluster, tailrace.Client(cluster.address) as client:
        job = client.submit(recipe(), name="edge")
        with Simulation(cluster.address, (2, 2)) as simulation:
            simulation.put_until(7)
            job.save(path)
            simulation.put_until(12)
            assert eventually(
                lambda: {analysis.committed for analysis in status_of(client, "edge").analyses} == {12}
            )
            job.save(path)
    return path


@pytest.mark.parametrize(("first_step", "split"), [(5, (3, 1)), (12, (1, 1))])
def test_another_cluster_resumes_saved_states_and_an_added_analysis_starts_afresh(
    cluster, client, saved, first_step, split
):
    unchanged = recipe(level=1.0)
    job = client.submit(
        lambda arrays: {"added": tailrace.time_average(arrays["phi"]), **unchanged(arrays)},
        "edge",
        resume=saved,
    )
    with Simulation(cluster.address, split, first_step) as simulation:
        simulation.put_until(first_step + 3)
    check_tables(job, range(first_step, first_step + 3))
    np.testing.assert_array_equal(next(job.results("added")).value, campaigns.history()[first_step])
    assert notes(client, "edge")["added"].startswith("starts afresh")


def test_a_restart_between_checkpoints_takes_the_state_before_and_says_so(cluster, client, saved, caplog):
    job = client.submit(recipe(), "edge", resume=saved)
    with Simulation(cluster.address, (2, 1), first_step=8) as simulation:
        simulation.put_until(9)
    result = next(job.results("pod"))
    assert (result.value.n_samples, result.since) == (5 + 1, 0)
    assert result.reason.endswith("the steps between are left out; the value lacks steps from 5 to 7")
    assert next(job.results("change")).status == "warmup"
    assert (
        "'pod' of job 'edge' goes on from its state after step 4, since it has none after step 7"
        in caplog.text
    )


@pytest.mark.parametrize(
    ("changed", "dtype", "afresh", "cause"),
    [
        (recipe(components=3), "float64", ("exact", "pod"), "its definition has changed"),
        (recipe(), "float32", STATEFUL, "made from float64[36, 20], and the run has float32[36, 20]"),
    ],
)
def test_a_changed_analysis_starts_afresh_alone_and_deletes_nothing(
    cluster, client, saved, tmp_path, changed, dtype, afresh, cause
):
    path = shutil.copytree(saved, tmp_path / "edge.state")
    job = client.submit(changed, "edge", resume=path)
    with Simulation(cluster.address, (2, 1), 10, dtype) as simulation:
        simulation.put_until(12)
    for name in STATEFUL:
        first, second = job.latest().results(name, timeout=20)
        assert first.since == second.since == (10 if name in afresh else 0)
        assert (cause in first.reason, second.reason) == (name in afresh, "")
    assert [(result.since, result.reason) for result in job.latest().results("high")] == [(None, "")] * 2
    job.save(path)
    assert {folder.name for folder in saved.iterdir()} <= {folder.name for folder in path.iterdir()}


def test_a_recipe_that_cannot_serve_the_open_run_is_refused_by_submit_and_to_its_readers(cluster, client):
    with Simulation(cluster.address, (2, 1)):
        client.arrays()
        with pytest.raises(tailrace.JobRefused, match=r"no array 'psi'.*test_campaigns.py, line") as refusal:
            client.submit(lambda arrays: {"top": arrays["psi"].max()}, "edge")
        with pytest.raises(tailrace.JobRefused, match="no array 'psi'"):
            next(client.job("edge").results("top", timeout=20))
        status = status_of(client, "edge")
    assert status.state == "refused"
    assert status.reason in str(refusal.value)


def test_a_damaged_file_starts_its_analysis_afresh_alone_and_deletes_nothing(
    cluster, client, saved, tmp_path
):
    path, damaged = shutil.copytree(saved, tmp_path / "moved"), ("exact", "pod")
    for state in files.read_history(path).snapshots:
        for file in sorted(Path(state.folder).glob("*.npz"))[:1] if state.analysis in damaged else ():
            file.write_bytes(file.read_bytes()[:100])
    job = client.submit(recipe(), "edge", resume=path)
    with Simulation(cluster.address, (2, 1), 10) as simulation:
        client.arrays()
        of_run = job.latest()  # A reader may find the job before the damage is found.
        simulation.put_until(12)
    for name in STATEFUL:
        first, second = of_run.results(name, timeout=20)
        assert first.since == second.since == (10 if name in damaged else 0)
        assert ("cannot be read from" in first.reason, second.reason) == (name in damaged, "")
    assert [result.status for result in job.latest().results("high")] == ["ok"] * 2
    job.save(path)
    assert {folder.name for folder in saved.iterdir()} <= {folder.name for folder in path.iterdir()}


@pytest.mark.parametrize(
    ("second_end", "from_files", "is_ambiguous"), [(9, False, False), (9, True, False), (12, False, True)]
)
def test_a_forgotten_first_step_leaves_a_doubt_only_if_it_comes_as_far(
    cluster, client, tmp_path, second_end, from_files, is_ambiguous
):
    """The first two runs count from 0 and the third begins at step 10."""

    def analyses(arrays):
        return {"sum": tailrace.scan(lambda total, now: (total + now,) * 2, 0, arrays["u"][:, 0])}

    job, arrays = client.submit(analyses, "edge"), {"u": tailrace.Block((1,), (0,), (1,), "int64")}
    for steps, clock, value in (range(13), 0, 1), (range(second_end), 10, 1000), ([10], 0, 1):
        with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=arrays, first_step=steps[0]) as bridge:
            for step in steps:
                assert bridge.wait_for_analysis(60)
                receipt = bridge.put(
                    {"u": np.full(1, value)}, time=0.1 * (clock + step), checkpoint=step % 5 == 4
                )
                assert receipt.wait(60) == "accepted"
        *_, last = job.latest().results("sum", timeout=20)
        if from_files:
            job.save(tmp_path)
            job.cancel()
            job = client.submit(analyses, "edge", resume=tmp_path)
    assert (last.value, last.since, "2 earlier runs" in last.reason) == (
        1 if is_ambiguous else 11,
        10 * is_ambiguous,
        is_ambiguous,
    )


def test_the_members_of_a_scan_take_turns_by_name_without_any_directory(cluster, client, monkeypatch):
    def analyses(arrays):
        return {"sum": tailrace.scan(lambda total, now: (total + now,) * 2, 0, arrays["u"][:, 0])}

    job, arrays = client.submit(analyses, "edge"), {"u": tailrace.Block((1,), (0,), (1,), "int64")}
    for first_step in 0, 4, 8:
        for value in 1, 100, 10_000:
            monkeypatch.setenv("TAILRACE_SIMULATION", f"member {value}")
            with tailrace.Bridge(
                cluster.address, rank=0, size=1, arrays=arrays, first_step=first_step
            ) as bridge:
                for step in range(first_step, first_step + 5):
                    assert bridge.wait_for_analysis(60)
                    bridge.put({"u": np.full(1, value)}, time=0.1 * step, checkpoint=step % 2 == 1)
            *_, last = job.latest().results("sum", timeout=20)
            assert (last.value, last.since) == (value * (first_step + 5), 0)


def test_a_forgotten_first_step_erases_nothing(cluster, client, saved, tmp_path):
    path = shutil.copytree(saved, tmp_path / "edge.state")
    job = client.submit(recipe(), "edge", resume=path)
    with Simulation(cluster.address, (2, 1), first_step=10) as simulation:
        simulation.put_until(16)
    job.results("pod").to_pandas()
    with Simulation(cluster.address, (2, 1)) as simulation:
        simulation.put_until(11)
        job.save(path)
    assert list(job.results("pod").to_pandas().index) == list(range(11))
    assert "starts afresh" in notes(client, "edge")["pod"]
    assert {folder.name for folder in saved.iterdir()} <= {folder.name for folder in path.iterdir()}
    with Simulation(cluster.address, (1, 2), first_step=15) as simulation:
        simulation.put_until(17)
    check_tables(job, range(10, 17))


def test_a_replacement_changes_a_threshold_and_keeps_the_states_beside_it(cluster, client):
    old = client.submit(recipe(level=100.0), "edge")
    with Simulation(cluster.address, (2, 2)) as simulation:
        simulation.put_until(3)
        with pytest.raises(tailrace.JobRefused, match="replace=True"):
            client.submit(recipe(), "edge")
        new = client.submit(recipe(level=0.0), "edge", replace=True)
        border = eventually(lambda: new.runs() and status_of(client, "edge").first_step)
        simulation.put_until(border + 3)
    check_tables(old, range(border))
    check_tables(new, range(border, border + 3))
    assert not any(result.value.fired for result in old.results("high"))
    assert new.results("high").to_pandas().fired.all()


def test_the_saved_state_of_the_built_in_analyses_is_plain_arrays(saved):
    for state in files.read_history(saved).snapshots:
        names = [name for path in Path(state.folder).glob("*.npz") for name in np.load(path).zip.namelist()]
        assert {Path(name).suffix for name in names} == {".pickle" if state.analysis == "peaks" else ".npy"}


def test_a_save_that_fails_leaves_the_one_before_and_one_that_loses_a_worker_goes_on(tmp_path, monkeypatch):
    def contents():
        return {path: path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()}

    with tailrace.LocalCluster(workers=3) as cluster, tailrace.Client(cluster.address) as client:
        job = client.submit(recipe(), "edge")
        with Simulation(cluster.address, (2, 2)) as simulation:
            simulation.put_until(6)
            job.save(tmp_path)
            before = contents()
            simulation.put_until(11)
            eventually(
                lambda: {analysis.committed for analysis in status_of(client, "edge").analyses} == {11}
            )
            writers = cluster.workers[0].pids[1:]
            for pid in writers:  # For a writer, a limit on the size of files is a full disk.
                resource.prlimit(pid, resource.RLIMIT_FSIZE, (1000, resource.RLIM_INFINITY))
            with pytest.raises(saving.DiskError, match=r"cannot write: .*File too large"):
                job.save(tmp_path)
            assert contents() == before
            cluster.workers[0].kill()
            with monkeypatch.context() as patches, pytest.raises(ZeroDivisionError):
                patches.setattr(files, "write_history", lambda *_: 1 / 0)
                job.save(tmp_path)
            assert contents() == before
            job.save(tmp_path)
            simulation.put_until(13)
        check_tables(job, range(13))
    assert {state.step for state in files.read_history(tmp_path).snapshots} == {5, 10, 11}


def test_a_large_program_stays_off_the_scheduler(cluster, client):
    def analyses(arrays):
        weights = np.random.default_rng(0).random((1000, *campaigns.SHAPE))
        return {"sum": (arrays["phi"][:, None] * weights).sum(axis=(1, 2, 3))}

    before, job = client.scheduler_statistics().bytes_in, client.submit(analyses)
    with Simulation(cluster.address, (2, 2)) as simulation:
        simulation.put_until(1)
    (expected,) = tailrace.evaluate(analyses, {"phi": campaigns.history()[:1]})["sum"]
    assert next(job.results("sum")).value == pytest.approx(expected.value)
    assert client.scheduler_statistics().bytes_in - before < 1 << 20


def test_a_simulation_that_outlives_its_cluster_is_not_taken_for_a_rollback(tmp_path):
    with tailrace.LocalCluster(workers=1) as cluster, Simulation(cluster.address, (2, 1)) as simulation:
        with tailrace.Client(cluster.address) as client:
            job = client.submit(recipe(), "edge")
            simulation.put_until(7)
            eventually(lambda: {analysis.committed for analysis in status_of(client, "edge").analyses} == {7})
            job.save(tmp_path)
        cluster.workers[0].kill()
        cluster.restart_scheduler()
        cluster.add_worker()
        with tailrace.Client(cluster.address) as client:
            job = client.submit(recipe(), "again", resume=tmp_path)  # "edge" comes back by itself.
            job.latest()
            assert notes(client, "again")["pod"] == "goes on from its state after step 6"
            repeated = client.submit(recipe(), "edge", resume=tmp_path)
            simulation.put_until(10)
            last = next(result for result in repeated.results("pod", timeout=20) if result.step == 9)
            check("pod", [9], [last.value])


@pytest.mark.parametrize("submit", ["the same", "an edit that is ready first", "an edit that is ready later"])
def test_a_submit_resumes_while_the_restored_recipe_of_its_name_is_starting(submit, tmp_path, monkeypatch):
    (gate := tmp_path / "gate").touch()
    with tailrace.LocalCluster(workers=1) as cluster, Simulation(cluster.address, (2, 1)) as simulation:
        with tailrace.Client(cluster.address) as client:
            first = client.submit(recipe_behind(gate), "edge")
            simulation.put_until(7)
            eventually(lambda: {analysis.committed for analysis in status_of(client, "edge").analyses} == {7})
            first.save(tmp_path / "states")
        cluster.workers[0].kill()
        gate.unlink()
        cluster.restart_scheduler()
        cluster.add_worker()
        eventually(gate.with_suffix(".waiting").exists)
        is_edited, is_later = submit != "the same", submit.endswith("later")
        own_gate, wait_for_start = tmp_path / "edit" if is_edited else gate, RecipeJob.wait_for_start

        def open_gates(job):
            """A submit calls this once the scheduler has taken it."""
            if is_later:
                gate.touch()
                eventually(lambda: any(listed.state == "running" for listed in client.status().jobs))
            own_gate.touch()
            wait_for_start(job)

        monkeypatch.setattr(RecipeJob, "wait_for_start", open_gates)
        with tailrace.Client(cluster.address) as client:
            job = client.submit(recipe_behind(own_gate, 3.0 + is_edited), "edge", resume=tmp_path / "states")
            job.latest()
            gate.touch()
            assert (job.id != first.id) == is_edited
            origin = "the job that it replaces" if is_later else "its state after step 6"
            assert notes(client, "edge")["pod"] == f"goes on from {origin}"
            simulation.put_until(10)
            for name in STATEFUL:
                last = next(result for result in job.results(name, timeout=20) if result.step == 9)
                check(name, [9], [last.value])


def test_a_rollback_counts_though_its_first_cluster_is_replaced_before_it_is_noted(tmp_path):
    arrays = {"x": tailrace.Block((1,), (0,), (1,), "float64")}

    def mean(arrays):
        return {"mean": tailrace.time_average(arrays["x"])[:, 0]}

    def put(bridge, value):
        assert bridge.wait_for_analysis(60)
        assert bridge.put({"x": np.full(1, value)}, checkpoint=True).wait(60) == "accepted"

    with tailrace.LocalCluster(workers=1) as cluster, tailrace.Client(cluster.address) as client:
        job = client.submit(mean, "edge")
        with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=arrays) as bridge:
            put(bridge, 1.0)
            put(bridge, np.nan)
        assert len(list(job.runs()[0].results("mean", timeout=60))) == 2
        job.save(tmp_path)
    with (
        tailrace.LocalCluster(workers=1) as cluster,
        tailrace.Bridge(cluster.address, rank=0, size=1, arrays=arrays, first_step=1) as bridge,
    ):
        with tailrace.Client(cluster.address) as client:
            client.submit({"x": client.array("x")})
            put(bridge, 1.0)
            put(bridge, 1.0)
        cluster.workers[0].kill()
        cluster.restart_scheduler()
        cluster.add_worker()
        with tailrace.Client(cluster.address) as client:
            job = client.submit(mean, "edge", resume=tmp_path)
            put(bridge, 1.0)
            result = next(result for result in job.results("mean", timeout=60) if result.status == "ok")
    assert (result.value, result.since) == (1, 0) and "left out" in result.reason


@pytest.mark.parametrize("fault", ["none", "worker"])
def test_an_average_begins_afresh_when_a_restart_has_a_new_clock(fault):
    """A step's value is its number. Step 2 goes back, and the second run begins another clock."""
    runs = {0: [0, 1, 0, 3], 4: [0, 1, 2, 3, 4], 9: [5, 6]}
    arrays = {"x": tailrace.Block((3,), (0,), (3,), "float64")}
    results = []
    with tailrace.LocalCluster(workers=3) as cluster, tailrace.Client(cluster.address) as client:
        job = client.submit(lambda arrays: {"mean": tailrace.time_average(arrays["x"])[:, 0]})
        for first, times in runs.items():
            bridge = tailrace.Bridge(cluster.address, rank=0, size=1, arrays=arrays, first_step=first)
            for step, time in enumerate(times, first):
                assert bridge.wait_for_analysis(60)
                assert bridge.put({"x": np.full(3, float(step))}, time=time).wait(60) == "accepted"
                if (fault, step) == ("worker", 4):
                    next(job.latest().results("mean", timeout=60))
                    cluster.workers[0].kill()
            bridge.close()
            results += job.latest().results("mean", timeout=60)
    assert [result.since for result in results] == [0] * 2 + [2] * 2 + [4] * 7
    np.testing.assert_allclose(
        [result.value for result in results], [(result.since + result.step) / 2 for result in results]
    )
    assert [result.step for result in results if "afresh" in result.reason] == [2, 4]
