"""A state that an analysis would not take up by itself: it says why, and `adopt` has it go on."""

import re
from functools import partial
from pathlib import Path

import numpy as np
import pytest

import tailrace
from tailrace.campaign import files
from tests.cluster.batch_jobs import bridge_at, put, simulate


@pytest.fixture(autouse=True)
def no_job_is_left(client):
    yield
    for job in client.jobs():
        job.cancel()


def sums(gain, arrays, width=None):
    first = arrays["u"][:, 0] if width is None else arrays["u"][:, :width]
    return {
        "sum": tailrace.scan(lambda total, now: (total + now,) * 2, 0.0, gain * first),
        "other": tailrace.scan(lambda total, now: (total + now,) * 2, 0.0, -first),
    }


def last_of(cluster, job, steps, base=0, analysis="sum", follows=None):
    """The last value of a run, its `since`, and the states that the first value's reason offers."""
    simulate(cluster.address, steps, follows, base=base)
    results = list(job.latest().results(analysis, timeout=30))
    return results[-1].value, results[-1].since, re.findall(r"step-\d+-\w+", results[0].reason)


@pytest.mark.parametrize("place", ["memory", "its directory", "another directory"])
def test_an_edited_analysis_adopts_its_state_once(cluster, client, tmp_path, place):
    job = client.submit(partial(sums, 1), "edge")
    assert last_of(cluster, job, range(4)) == (6, 0, [])
    if place != "memory":
        job.save(tmp_path)
        job.cancel()
    resume = None if place == "memory" else tmp_path
    job = client.submit(partial(sums, 10), "edge", replace=True, resume=resume)
    value, since, (state,) = last_of(cluster, job, range(4, 6))
    assert (value, since) == (90, 4)
    assert place == "memory" or (tmp_path / state).is_dir()
    if place == "another directory":
        job.cancel()
        state, resume = tmp_path / state, None
    job = client.submit(partial(sums, 10), "edge", replace=True, resume=resume, adopt={"sum": state})
    assert last_of(cluster, job, range(4, 6)) == (96, 0, [])
    assert last_of(cluster, job, range(6, 8), follows=job.run) == (226, 0, [])
    job = client.submit(partial(sums, 100), "edge", replace=True, resume=resume, adopt={"sum": state})
    assert last_of(cluster, job, range(8, 9))[:2] == (800, 8)


def test_an_option_that_stays_does_not_bring_back_a_run_that_the_stated_parent_has_undone(
    cluster, client, tmp_path
):
    job = client.submit(partial(sums, 1), "edge")
    first = simulate(cluster.address, range(4))
    list(job.latest().results("sum", timeout=30))
    job.save(tmp_path)
    state = next(
        own.folder for own in files.read_history(tmp_path).snapshots if (own.analysis, own.step) == ("sum", 4)
    )
    assert last_of(cluster, job, range(2, 4), base=100, follows=first) == (206, 0, [])
    parent, job = job.run, client.submit(partial(sums, 1), "edge", replace=True, adopt={"sum": state})
    assert last_of(cluster, job, range(4, 5), follows=parent) == (210, 0, [])


def saved_states(job, directory, step):
    """By analysis: the folder of the latest run's state for a restart at that step."""
    list(job.latest().results("sum", timeout=30))
    job.save(directory)
    states = files.read_history(directory).snapshots
    return {own.analysis: own.folder for own in states if str(own.run) == job.run and own.is_exact_for(step)}


def parent_of_latest(job, directory):
    list(job.latest().results("sum", timeout=30))
    job.save(directory)
    return str(files.read_history(directory).segments[-1].follows)


def test_a_forgotten_run_whose_state_is_adopted_is_the_parent_in_place_of_its_own(cluster, client, tmp_path):
    job = client.submit(partial(sums, 1), "edge")
    simulate(cluster.address, range(2))
    simulate(cluster.address, range(2, 6))
    states, parent = saved_states(job, tmp_path, 4), job.run
    job.forget(parent)
    job = client.submit(partial(sums, 1), "edge", replace=True, resume=tmp_path, adopt=states)
    assert last_of(cluster, job, range(4, 6))[:2] == (15, 0)
    assert parent_of_latest(job, tmp_path) == parent


def test_an_orphan_follows_the_run_that_has_all_the_states_which_it_adopts(cluster, client, tmp_path):
    def recipe(arrays):
        return sums(1, arrays) | {"other": sums(1, {"u": arrays["u"][:1]})["other"]}

    job = client.submit(recipe, "edge")
    first = simulate(cluster.address, range(2))
    saved_states(job, tmp_path, 2)
    (early,) = {own.folder for own in files.read_history(tmp_path).snapshots if own.analysis == "other"}
    simulate(cluster.address, range(2, 4), first)
    states, parent = {"sum": saved_states(job, tmp_path, 4)["sum"], "other": early}, job.run
    simulate(cluster.address, range(2, 4), first, base=100)
    saved_states(job, tmp_path, 4)
    job = client.submit(recipe, "edge", replace=True, resume=tmp_path, adopt=states)
    assert last_of(cluster, job, range(4, 5))[:2] == (10, 0)
    assert parent_of_latest(job, tmp_path) == parent


def test_a_state_that_is_adopted_after_its_file_has_changed_depends_on_the_new_file(
    cluster, client, tmp_path
):
    path = tmp_path / "gain"

    def analyses(arrays):
        scaled = arrays["u"][:, 0].apply(lambda value: value * float(path.read_text()), shape=(), dtype=float)
        return {"sum": tailrace.scan(lambda total, now: (total + now,) * 2, 0.0, scaled)}

    path.write_text("1")
    last_of(cluster, job := client.submit(analyses, "edge"), range(2))
    path.write_text("10")
    *_, (state,) = last_of(cluster, job, range(2, 3))
    job = client.submit(analyses, "edge", replace=True, adopt={"sum": state})
    assert last_of(cluster, job, range(2, 4)) == (51, 0, [])
    assert last_of(cluster, job, range(4, 6)) == (141, 0, [])
    path.write_text("100")
    assert last_of(cluster, job, range(6, 7))[:2] == (600, 6)


def test_the_analyst_chooses_between_two_simulations_that_nothing_tells_apart(cluster, client):
    job = client.submit(partial(sums, 1), "edge")
    last_of(cluster, job, range(2))
    last_of(cluster, job, range(2), base=1000)
    value, since, (_, first) = last_of(cluster, job, range(2, 8))
    assert (value, since) == (27, 2)
    afresh = job.run
    job = client.submit(partial(sums, 1), "edge", replace=True, adopt={"sum": first})
    assert last_of(cluster, job, range(2, 8)) == (28, 0, [])
    assert next(job.latest().results("other")).since == 2
    # The run that started afresh has a checkpoint at 8 too, and only the analyst knows that it is given up.
    job = client.submit(partial(sums, 1), "edge", replace=True)
    job.forget(afresh)
    assert last_of(cluster, job, range(8, 9)) == (36, 0, [])


def test_an_adoption_is_not_repeated_at_a_later_restart_that_follows_no_run(cluster, client):
    last_of(cluster, job := client.submit(partial(sums, 1), "edge"), range(2))
    *_, (state,) = last_of(cluster, client.submit(partial(sums, 10), "edge", replace=True), range(2, 4))
    job = client.submit(partial(sums, 10), "edge", replace=True, adopt={"sum": state})
    assert last_of(cluster, job, range(2, 4)) == (51, 0, [])
    assert last_of(cluster, job, range(4, 5))[:2] == (40, 4)


def test_a_state_that_does_not_exist_or_fit_is_refused(cluster, client, tmp_path):
    job = client.submit(partial(sums, 1), "edge")
    last_of(cluster, job, range(2))
    job.save(tmp_path)
    job.cancel()
    (state,) = {Path(s.folder).name for s in files.read_history(tmp_path).snapshots if s.analysis == "sum"}
    submit = partial(client.submit, name="edge", resume=tmp_path, replace=True)
    for name, complaint in ("latest", "no state to adopt"), ("step-1-000000000000", f"It has {state}"):
        with pytest.raises(ValueError, match=complaint):
            submit(partial(sums, 1), adopt={"sum": name})
    with bridge_at(cluster.address, 2):
        client.array("u")
        with pytest.raises(tailrace.JobRefused, match=r"cannot adopt.*shape"):
            submit(partial(sums, 1, width=2), adopt={"sum": state})
        with pytest.raises(tailrace.JobRefused, match="adopt names 'sun'"):
            submit(partial(sums, 1), adopt={"sun": state})


def recipe_of(*names):
    """Only the analysis `c` has no state."""
    return lambda arrays: {
        name: arrays["u"][:, 0] if name == "c" else tailrace.time_average(arrays["u"][:, 0]) for name in names
    }


@pytest.mark.parametrize("between", "ac")
def test_an_analysis_that_was_removed_and_added_again_says_why_it_starts_afresh(cluster, client, between):
    firsts, steps = [], iter(range(10_000))
    with bridge_at(cluster.address, 0) as bridge:
        for names in ("ab", between, "ab"):
            job = client.submit(recipe_of(*names), name="edge", replace=True)
            results = job.results(names[-1], timeout=0.05)
            while True:  # The job before it still takes the steps that were promised to it.
                put(bridge, [next(steps) for _ in range(10)])
                try:
                    firsts.append(next(results))
                    break
                except TimeoutError:
                    continue
    job.cancel()
    assert [result.since for result in firsts] == [0, None if between == "c" else 0, firsts[2].step]
    assert [result.reason for result in firsts] == [
        "",
        "",
        f"the analysis starts afresh, since it has no state from before step {firsts[2].step}",
    ]


def test_a_sketch_of_another_shape_goes_on_neither_by_adopt_nor_by_its_version(cluster, client, tmp_path):
    """The two sketches' own arrays have the same shapes."""

    def sketch(repeats, arrays):
        field = np.repeat(arrays["u"] * 1.0, repeats, axis=1)
        return {"pod": tailrace.incremental_pca(field, 1, method="sketch", components=False, version=1)}

    job = client.submit(partial(sketch, 8), "edge")
    last_of(cluster, job, range(2), analysis="pod")
    job.save(tmp_path)
    job.cancel()
    (state,) = {Path(state.folder).name for state in files.read_history(tmp_path).snapshots}
    submit = partial(client.submit, partial(sketch, 4), name="edge", resume=tmp_path, replace=True)
    with bridge_at(cluster.address, 2):
        client.array("u")
        with pytest.raises(tailrace.JobRefused, match=r"cannot adopt.*a field of another shape"):
            submit(adopt={"pod": state})
    _, since, _ = last_of(cluster, submit(), range(2, 5), analysis="pod")
    assert since == 2


def test_a_redistribution_at_the_step_of_an_abandoned_state_does_not_adopt_it(cluster, client, tmp_path):
    last_of(cluster, job := client.submit(partial(sums, 1), "edge"), range(4), base=1000)
    job.save(tmp_path)
    job.cancel()
    saved = files.read_history(tmp_path).snapshots
    state = next(tmp_path / state.folder for state in saved if (state.analysis, state.step) == ("sum", 4))
    job = client.submit(partial(sums, 1), "edge", adopt={"sum": state})
    with bridge_at(cluster.address, 0) as bridge:
        put(bridge, range(4))
        bridge.redistribute({"u": tailrace.Block((2,), (0,), (2,), "float64")})
        put(bridge, [4])
    assert next(job.results("sum", start=4, timeout=30)).value == 10
