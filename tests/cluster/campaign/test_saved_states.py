"""States that this and earlier versions saved, and what a peek may read of a resumed one."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, is_dataclass
from functools import partial

import numpy as np
import pytest

import tailrace
from tailrace.campaign import files
from tests.cluster.campaigns import Simulation
from tests.cluster.saved_states import (
    LONG_RUN,
    RESTART,
    SECOND_RESTART,
    bursts,
    field,
    float32_recipe,
    gaps_recipe,
    lags_recipe,
    rates_recipe,
    recipe,
    simulate,
    sketch_recipe,
    sliced_recipe,
    statistics_recipe,
)
from tests.reasons import without_parent
from tests.system import PATIENCE_S, ROOT

STEPS = range(RESTART, RESTART + 3)


def assert_close(value, expected):
    if not is_dataclass(value):
        np.testing.assert_allclose(value, expected, atol=1e-9)
        return
    for name in "n_samples", "explained_variance", "mean":
        if asdict(expected)[name] is not None:
            np.testing.assert_allclose(getattr(value, name), getattr(expected, name), rtol=1e-4, atol=1e-5)


@pytest.mark.parametrize("number", [1, 2, 3, 4, 5, 6, 7, 8])
def test_the_sample_of_each_format_resumes_and_can_be_added_to(cluster, client, tmp_path, number):
    """Format 1 is what Tailrace 0.4.0 wrote. It has no lags or windows, so those warm up."""
    path = shutil.copytree(ROOT / "tests/unit/samples" / f"built-in-states-{number}", tmp_path / "states")
    before = {state.folder for state in files.read_history(path).snapshots}
    unbroken = tailrace.evaluate(recipe, {"phi": np.array([*map(field, range(STEPS.stop))])})
    job = client.submit(recipe, name="sample", resume=path)
    results = simulate(cluster.address, job, STEPS, [0, 5, 17, 24])
    job.save(path)
    job.cancel()
    for name, own in results.items():
        if number == 1 and name in ("increments", "window"):
            assert own[0].status == "warmup"
            continue
        for result in own:
            assert_close(result.value, unbroken[name][result.step].value)
        assert [result.since for result in own] == [None if name == "window" else 0] * len(STEPS)
        assert [bool(without_parent(result.reason)) for result in own] == [number == 1, False, False]
        assert number > 1 or "format 1" in own[0].reason
    assert before < {state.folder for state in files.read_history(path).snapshots}


def test_statistics_without_a_kurtosis_resume_and_keep_one_from_then_on(cluster, client):
    """The rows with a burst must still have no error after the second restart, also in the partial state."""
    unbroken = tailrace.evaluate(statistics_recipe, {"phi": np.array([*map(bursts, range(200))])})
    job = client.submit(
        statistics_recipe, name="sample", resume=ROOT / "tests/unit/samples/statistics-states-7"
    )
    simulate(cluster.address, job, range(LONG_RUN, 180), [0, 5, 17, 24], field=bursts)
    results = simulate(cluster.address, job, range(180, 200), [0, 4, 24], field=bursts)
    job.cancel()
    for own in results.values():
        assert [(result.since, without_parent(result.reason)) for result in own] == [(0, "")] * 20
    whole, error = results["whole"][-1].value, results["part"][-1].value
    # Only the allowance for bursts rests on the kurtosis, which lacks the sample's steps.
    np.testing.assert_equal(whole | {"error": 0}, unbroken["whole"][-1].value | {"error": 0})
    np.testing.assert_allclose(whole["error"], unbroken["whole"][-1].value["error"], 0.1)
    np.testing.assert_allclose(error, unbroken["part"][-1].value, 0.1)
    assert np.isnan(error[1]) and np.isfinite(error[0])


def test_an_average_of_format_1_gives_way_to_a_new_clock(cluster, client):
    """That format does not say how far its clock had come, so finding that out costs a step."""
    path, since = ROOT / "tests/unit/samples/built-in-states-1", RESTART + 1
    job = client.submit(recipe, name="sample", resume=path)
    results = simulate(cluster.address, job, STEPS, [0, 24], time=lambda step: (step - RESTART) / 4)
    job.cancel()
    last, fields = results["average"][-1], np.array([field(step)[:, :4] for step in range(since, STEPS.stop)])
    assert_close(last.value, np.trapezoid(fields, axis=0) / (len(fields) - 1))
    assert (last.since, results["sum"][-1].since) == (since, 0)


@pytest.mark.parametrize(("first_time", "covered"), [(4.0, [0, 1, 2, 4, 5, 6]), (1.0, [4, 5, 6])])
def test_the_tentative_state_that_version_0_7_saved_is_ignored(
    cluster, client, tmp_path, first_time, covered
):
    """The sample's times were 0, 1, 2 and 0. Its second state holds only the last of those steps."""
    path = shutil.copytree(ROOT / "tests/unit/samples/tentative-states-6", tmp_path / "states")
    times = np.array([0, 1, 2, 0, *(first_time + np.arange(3))])
    job = client.submit(gaps_recipe, name="sample", resume=path)
    first, _, last = simulate(cluster.address, job, STEPS, [0, 24], times.item)["average"]
    job.save(path)
    job.cancel()
    mean = np.trapezoid([field(step)[0, 0] for step in covered], times[covered]) / np.ptp(times[covered])
    assert (last.value, last.since, last.reason) == (pytest.approx(mean), covered[0], "")
    assert ("left out step 3" if covered[0] == 0 else "went back at step 4") in first.reason
    assert len(list(path.glob("step-3-*"))) == 1


def test_the_sample_of_a_sketch_resumes_with_its_points(cluster, client, tmp_path):
    path = shutil.copytree(ROOT / "tests/unit/samples/sketch-states-2", tmp_path / "states")
    unbroken = tailrace.evaluate(sketch_recipe, {"phi": np.array([*map(field, range(STEPS.stop))])})["sketch"]
    job = client.submit(sketch_recipe, name="sample", resume=path)
    results = simulate(cluster.address, job, STEPS, [0, 5, 17, 24])["sketch"]
    job.cancel()
    assert [(result.since, without_parent(result.reason)) for result in results] == [(0, "")] * len(STEPS)
    for result in results:
        assert_close(result.value, expected := unbroken[result.step].value)
        np.testing.assert_allclose(result.value.components, expected.components, atol=1e-6)


@pytest.mark.parametrize(
    ("sample", "analyses"),
    [("lags", lags_recipe), ("rates", rates_recipe), ("float32", partial(float32_recipe, level=1.0))],
)
def test_the_lags_and_windows_that_version_0_5_saved_go_on(cluster, client, sample, analyses):
    """That version kept the lag of a scan's output in another form, and some values in float32."""
    unbroken = tailrace.evaluate(analyses, {"phi": np.array([*map(field, range(STEPS.stop))])})
    job = client.submit(analyses, name="sample", resume=ROOT / f"tests/unit/samples/{sample}-states-2")
    results = simulate(cluster.address, job, STEPS, [0, 5, 17, 24])
    job.cancel()
    for name, own in results.items():
        for result, expected in zip(own, unbroken[name][RESTART:], strict=True):
            assert (result.status, without_parent(result.reason)) == (expected.status, ""), name
            if result.status == "ok":
                np.testing.assert_allclose(
                    result.value, expected.value, atol=1e-6, rtol=1e-5 if sample == "float32" else 1e-7
                )


@pytest.mark.parametrize("number", [1, 2, 3])
@pytest.mark.parametrize("first_step", [RESTART, SECOND_RESTART], ids=["plain", "padded"])
def test_the_partial_states_of_each_format_go_on_twice_on_other_ranks(
    cluster, client, monkeypatch, number, first_step
):
    unbroken = tailrace.evaluate(sliced_recipe, {"phi": np.array([*map(field, range(first_step + 4))])})
    job = client.submit(
        sliced_recipe, name="sample", resume=ROOT / f"tests/unit/samples/sliced-states-{number}"
    )
    for start, edges in (first_step, [0, 13, 24]), (first_step + 2, [0, 24]):
        monkeypatch.setenv("TAILRACE_FOLLOWS", job.run)  # The sample has a run of the same steps.
        results = simulate(cluster.address, job, range(start, start + 2), edges)
        # Version 0.4.0 saved no lags, and 0.5.0 dropped this one when it padded the state.
        if number == 1 or (number, first_step) == (2, SECOND_RESTART):
            del results["change"]
        for name, own in results.items():
            assert [(result.status, result.since) for result in own] == [("ok", 0)] * 2, name
            for result in own:
                assert_close(result.value, unbroken[name][result.step].value)
    job.cancel()


@pytest.mark.parametrize("number", [1, 2, 3])
@pytest.mark.parametrize(
    ("edit", "expected"),
    [
        (lambda average: average[:, :3].map(lambda rows: 3 * rows), lambda average: 3 * average[:3]),
        (
            lambda average: average.map_blocks(lambda block: block - block.mean())[:, 1],
            lambda average: average[1] - average[:4].mean(),
        ),
        (lambda average: average[:, 5], None),
    ],
    ids=["a map after the slice", "a function that mixes its block", "a row of the padding"],
)
def test_an_edit_gets_the_true_elements_of_a_padded_state_and_no_others(
    cluster, client, number, edit, expected
):
    path = ROOT / f"tests/unit/samples/sliced-states-{number}"
    job = client.submit(partial(sliced_recipe, then=edit), name="sample", resume=path)
    (result,) = simulate(cluster.address, job, [SECOND_RESTART], [0, 10, 20, 24])["row"]
    job.cancel()
    assert result.since == (0 if expected else SECOND_RESTART)
    if expected:
        average = np.trapezoid([*map(field, range(SECOND_RESTART + 1))], axis=0) / SECOND_RESTART
        assert_close(result.value, expected(average))
    else:
        assert "only a part" in result.reason


def test_a_renamed_analysis_adopts_a_partial_state_with_its_lags_on_other_ranks(cluster, client):
    def renamed(arrays):
        change = arrays["phi"] - arrays["phi"].lag(3)
        return {"drift": tailrace.scan(lambda total, now: (now + total,) * 2, 0.0, change)[:, 1]}

    states = files.read_history(ROOT / "tests/unit/samples/sliced-states-3").snapshots
    folder = next(state.folder for state in states if state.analysis == "change" and state.step == RESTART)
    unbroken = tailrace.evaluate(renamed, {"phi": np.array([*map(field, range(STEPS.stop))])})["drift"]
    job = client.submit(renamed, name="sample", adopt={"drift": folder})
    results = simulate(cluster.address, job, STEPS, [0, 13, 24])["drift"]
    job.cancel()
    for result, expected in zip(results, unbroken[RESTART:], strict=True):
        assert (result.status, result.since, without_parent(result.reason)) == ("ok", 0, "")
        assert_close(result.value, expected.value)


def test_a_peek_borrows_a_recipes_lags_and_never_more_than_a_partial_state_has(cluster, client):
    def work(phi):
        return tailrace.time_average(phi - phi.lag(1) + 10)

    def analyses(arrays):
        return {"edge": tailrace.time_average(arrays["phi"])[:, :2], "work": work(arrays["phi"])}

    def peeked(simulation, x):
        with ThreadPoolExecutor(1) as pool:
            peek = pool.submit(client.peek, x, 30)
            while not peek.done():
                for bridge in simulation.bridges:
                    bridge.put({"phi": np.full((36, 10), 10.0)})
                time.sleep(0.05)
        return peek.result()

    job = client.submit(analyses, name="sliced")
    with Simulation(cluster.address, (2, 1)) as simulation:
        simulation.put_until(2)
    job.results("edge").to_pandas()
    with Simulation(cluster.address, (1, 2), first_step=2) as simulation:
        simulation.put_until(3)
        phi = client.array("phi")
        assert peeked(simulation, work(phi)).shape == (36, 20)
        with pytest.raises(tailrace.JobRefused, match="carries all of its state"):
            client.peek(tailrace.time_average(phi), 30)
    job.cancel()


def test_a_resumed_scan_needs_nothing_of_its_initial_function(cluster, client):
    def equilibrium(first):
        if first.max() > 1:
            raise RuntimeError("the fit does not converge")
        return first * 0

    def analyses(arrays):
        total = tailrace.scan(
            lambda total, now: (total + now,) * 2,
            lambda first: first.map_blocks(equilibrium, dtype=float),
            arrays["u"],
        )
        return {"sum": total[:, 0]}

    results = client.submit(analyses).results("sum", timeout=PATIENCE_S)
    arrays = {"u": tailrace.Block((4,), (0,), (4,), float)}
    for first in 0, 2:
        with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=arrays, first_step=first) as bridge:
            for step in first, first + 1:
                bridge.wait_for_analysis(PATIENCE_S)
                bridge.put({"u": np.full(4, step + 1.0)}).wait(PATIENCE_S)
    assert [next(results).value for _ in range(4)] == [1, 3, 6, 10]


def test_saves_go_on_after_a_rollback_has_thinned_out_the_state_that_a_run_resumed(cluster, client, tmp_path):
    def analyses(arrays):
        return {"count": tailrace.scan(lambda n, _: (n + 1,) * 2, 0, arrays["phi"][:, 0, 0])}

    def run(job, first_step, *stops, keep_bytes=None):
        with Simulation(cluster.address, (1, 1), first_step) as simulation:
            for stop in stops:
                simulation.put_until(stop)
                result = next(job.latest().results("count", start=stop - 1, timeout=20))
                assert (result.value, result.since, without_parent(result.reason)) == (stop, 0, "")
                job.save(tmp_path, keep_bytes)

    run(job := client.submit(analyses, name="count"), 0, 6, 11, 16, 21)
    job.cancel()
    run(job := client.submit(analyses, name="count", resume=tmp_path), 20, 21)
    # The superseded states go once the rollback has come as far, since it may be a trial until then.
    run(job, 5, 6, 7, 11, 21, 22, 26, keep_bytes=1)
    job.cancel()
    saved = files.read_history(tmp_path)
    kept = {(state.run, state.step) for state in saved.snapshots if state.is_checkpoint}
    assert kept == {(saved.segments[-1].run, step) for step in (20, 25)}
