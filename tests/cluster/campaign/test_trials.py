"""Trials, backups and late recorders: a restart goes on from the run that wrote its checkpoint."""

import shutil
from contextlib import suppress
from functools import partial

import numpy as np
import pytest

import tailrace
from tailrace.campaign import files
from tests.cluster.batch_jobs import bridge_at, put
from tests.cluster.campaign.test_adopting import last_of, no_job_is_left, sums  # noqa: F401
from tests.cluster.commands import run
from tests.system import eventually, wait_to_join

RECIPE = partial(sums, 1)


@pytest.mark.parametrize("raises", [False, True])
@pytest.mark.parametrize("was_trial", [False, True])
def test_the_analyst_chooses_between_a_short_rollback_and_the_run_that_came_further(
    cluster, client, tmp_path, raises, was_trial
):
    job = client.submit(RECIPE, "edge")
    for steps in range(2), range(2, 8):
        last_of(cluster, job, steps)
        job.save(tmp_path)
    with suppress(ArithmeticError), bridge_at(cluster.address, 2) as bridge:
        put(bridge, [2], base=1000)
        if raises:
            raise ArithmeticError
    eventually(lambda: job.latest().ending)
    # A run can end before its last step is analysed, and a save has only the states so far.
    assert [result.value for result in job.latest().results("sum", timeout=30)] == [1003]
    job.save(tmp_path)
    job.cancel()
    job = client.submit(RECIPE, "edge", resume=tmp_path)
    value, since, (of_rollback, of_production) = last_of(cluster, job, range(8, 9))
    assert (value, since) == (8, 8)
    state, total = (of_production, 28) if was_trial else (of_rollback, 1003)
    job = client.submit(RECIPE, "edge", resume=tmp_path, replace=True, adopt={"sum": state})
    assert last_of(cluster, job, range(8, 10)) == (total + 17, 0, [])
    assert last_of(cluster, job, range(10, 11)) == (total + 27, 0, [])


@pytest.mark.parametrize("action", ["closes", "raises", "redistributes"])
def test_a_run_without_a_step_displaces_nothing(cluster, client, tmp_path, action):
    job = client.submit(RECIPE, "edge")
    for steps in range(2), range(2, 8):
        last_of(cluster, job, steps)
        job.save(tmp_path)
    with suppress(ArithmeticError), bridge_at(cluster.address, 2) as bridge:
        assert bridge.wait_for_analysis(60)
        if action == "raises":
            raise ArithmeticError
        if action == "redistributes":
            bridge.redistribute({"u": tailrace.Block((2,), (0,), (2,), "float64")})
            assert bridge.wait_for_analysis(60)
    eventually(lambda: job.latest().ending)
    assert list(job.results("sum", timeout=30).to_pandas().index) == list(range(8))
    job.save(tmp_path)
    job.cancel()
    job = client.submit(RECIPE, "edge", resume=tmp_path)
    assert last_of(cluster, job, range(8, 9))[:2] == (36, 0)


def test_a_forgotten_run_is_no_candidate_and_loses_no_file(cluster, client, tmp_path):
    job = client.submit(RECIPE, "edge")
    last_of(cluster, job, range(6))
    job.save(tmp_path)
    abandoned, folders = job.run, {*tmp_path.glob("step-*")}
    with bridge_at(cluster.address, 4) as rollback:
        put(rollback, range(4, 6), base=100)
        with pytest.raises(ValueError, match="still open"):
            job.forget(rollback.id)
        with pytest.raises(KeyError, match=abandoned):
            job.forget("mistyped")
        assert run("forget", cluster.address, "edge", abandoned)[0] == 0
    assert files.read_history(tmp_path).segments[0].is_forgotten
    held = job.present_listing().history.snapshots
    assert all(state.state_version < 4 for state in held if str(state.run) == abandoned)
    assert last_of(cluster, job, [6]) == (221, 0, [])
    job.save(tmp_path)
    assert folders <= {*tmp_path.glob("step-*")}
    assert last_of(cluster, job, [6], follows=abandoned) == (21, 0, [])


def test_a_table_has_the_rows_of_every_simulation(cluster, client):
    job = client.submit(RECIPE, "edge")
    for name, base in ("A", 0), ("B", 100):
        with bridge_at(cluster.address, 0, simulation=name) as bridge:
            put(bridge, range(2), base)
    assert list(job.results("sum", timeout=30).to_pandas().value) == [0, 1, 100, 201]


def test_a_replacement_resumes_from_the_backup_that_it_names(cluster, client, tmp_path):
    job = client.submit(RECIPE, "edge")
    last_of(cluster, job, range(4))
    job.save(tmp_path / "states")
    shutil.copytree(tmp_path / "states", tmp_path / "backup")
    last_of(cluster, job, range(2, 4), base=1000)
    job = client.submit(RECIPE, "edge", resume=tmp_path / "backup", replace=True)
    assert last_of(cluster, job, range(4, 5)) == (10, 0, [])


def test_a_rollback_that_has_closed_before_its_recipe_came_is_noted(cluster, client, tmp_path):
    job = client.submit(RECIPE, "edge")
    last_of(cluster, job, range(2))
    last_of(cluster, job, range(2, 4), base=1000)
    job.save(tmp_path)
    job.cancel()
    with bridge_at(cluster.address, 2) as bridge:
        wait_to_join(bridge)
        for step in 2, 3:
            bridge.put({"u": np.ones(2)}, time=float(step)).wait(60)
    job = client.submit(RECIPE, "edge", resume=tmp_path)
    eventually(lambda: job.save(tmp_path) or len(files.read_history(tmp_path).segments) == 3)
    assert last_of(cluster, job, range(4, 5))[:2] == (4, 4)
    assert last_of(cluster, job, range(4, 5), follows=bridge.id)[:2] == (5, 0)


@pytest.mark.parametrize("damage", ["purged", "garbled"])
def test_an_adoption_that_is_over_does_not_need_the_other_directory(cluster, client, tmp_path, damage):
    job = client.submit(RECIPE, "edge")
    last_of(cluster, job, range(2))
    job.save(tmp_path)
    job.cancel()
    (state,) = {state.folder for state in files.read_history(tmp_path).snapshots if state.analysis == "sum"}
    job = client.submit(RECIPE, "edge", adopt={"sum": state})
    assert last_of(cluster, job, range(2, 4)) == (6, 0, [])
    (tmp_path / files.MANIFEST).unlink()
    if damage == "garbled":
        (tmp_path / files.MANIFEST).write_text("{")
    assert last_of(cluster, job, range(4, 5)) == (10, 0, [])
