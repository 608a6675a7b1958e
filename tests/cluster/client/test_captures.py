"""Captures and peeks on real processes."""

import os
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from itertools import count, takewhile

import numpy as np
import pytest
import xarray as xr
from msgspec.structs import replace

import tailrace
from tailrace.campaign import files
from tailrace.formats.state_files import encode_history
from tests.cluster.batch_jobs import bridge_at, put
from tests.cluster.manual.test_docs import example
from tests.cluster.playing import published, run
from tests.system import eventually

SPLITS = {"phi": (3, 2)}


def field(steps, spikes=(), shape=(7, 5)):
    phi = np.random.default_rng(0).random((steps, *shape), np.float32)
    phi[list(spikes), 1, 1] = 9
    return phi


def capturing(phi, x=None, **options):
    fired = tailrace.alert(phi[:, :2, :2], above=5)["fired"]
    return {"event": tailrace.capture(phi if x is None else x, when=fired, **options)}


def handles(job):
    return [result.value for result in published(job)["event"] if result.value is not None]


def test_a_capture_has_the_steps_around_each_rise_also_at_the_ends_of_the_run(cluster, client, tmp_path):
    phi = field(12, spikes=[1, 5, 6, 11])
    with run(cluster, {"phi": phi}, SPLITS) as ranks:
        x = client.array("phi")
        job = client.submit(capturing(x, before=2, after=1))
        derived = client.submit(capturing(x, (x - x.lag(1))[:, ::-2].transpose(0, 2, 1), after=2))
        ranks.put(2, times=np.arange(12) / 4)
        first = next(job.results("event", start=1, timeout=60)).value
        assert first.steps == [0, 1, 2]
        with pytest.raises(TimeoutError, match="lacks 1 later step"):
            first.read(timeout=0.1)
        ranks.put(10, times=np.arange(12) / 4)
    captures = handles(job)
    assert [(capture.step, capture.steps) for capture in captures] == [
        (1, [0, 1, 2]),
        (5, [3, 4, 5, 6]),
        (11, [9, 10, 11]),
    ]
    for capture in (first, *captures, *job.captures()["event"]):
        np.testing.assert_array_equal(capture.read(), phi[capture.steps])
    np.testing.assert_array_equal(
        handles(derived)[1].read(), (phi[5:8] - phi[4:7])[:, ::-2].transpose(0, 2, 1)
    )

    with run(cluster, {"phi": phi}, {"phi": (1, 1)}):  # The next run has another size.
        client.array("phi")
        captures[1].save(tmp_path / "event.zarr")
    saved = xr.open_zarr(tmp_path / "event.zarr")
    np.testing.assert_array_equal(saved["value"], phi[3:7])
    np.testing.assert_array_equal(saved["time"], np.arange(3, 7) / 4)


def test_a_capture_larger_than_a_worker_outlives_one_and_its_quota_says_what_it_drops():
    base = field(1, shape=(1840, 2000))[0]

    class Steps:
        dtype = base.dtype

        def __getitem__(self, step):
            phi = base + np.float32(step / 100)
            phi[1, 1] = 9 * (step in (1, 22))
            return phi

    limit_bytes = 320e6
    with tailrace.LocalCluster(9, limit_bytes) as cluster, tailrace.Client(cluster.address) as client:
        with run(cluster, {"phi": Steps()}, {"phi": (16, 4)}) as ranks:
            x = client.array("phi")
            with pytest.raises(tailrace.JobRefused, match="memory limit"):
                client.submit(capturing(x, after=80))
            job = client.submit(capturing(x, before=1, after=20))
            ranks.put(43)
            assert all(worker.memory_bytes < limit_bytes for worker in client.status().workers)
        first, second = handles(job)
        assert second.dropped == [first.step]
        assert "quota" in published(job)["event"][22].reason
        with pytest.raises(tailrace.CaptureLost, match="quota"):
            first.read()
        assert second.nbytes > limit_bytes
        cluster.workers[0].kill()
        values = second.read()
        cluster.restart_scheduler()
        assert all(
            np.array_equal(got, Steps()[step]) for got, step in zip(values, range(21, 43), strict=True)
        )
        np.testing.assert_array_equal(job.captures()["event"][0].read(), values)


def test_the_steps_before_an_event_outlive_a_worker_and_are_read_past_a_paused_one():
    phi = field(8, spikes=[5])
    with tailrace.LocalCluster(3) as cluster, tailrace.Client(cluster.address) as client:
        with run(cluster, {"phi": phi}, SPLITS) as ranks:
            job = client.submit(capturing(client.array("phi"), before=4, after=1))
            ranks.put(4)
            next(job.results("event", start=3, timeout=60))
            cluster.workers[1].kill()
            ranks.put(4)
        (capture,) = handles(job)
        os.kill(cluster.workers[0].pids[0], signal.SIGSTOP)
        np.testing.assert_array_equal(capture.read(), phi[1:7])


@contextmanager
def stepping(ranks):
    """Puts steps in the background, whether they are admitted or not."""
    stop = threading.Event()

    def put():
        while not stop.wait(0.05):
            for bridge in ranks.bridges:
                bridge.put(ranks._pieces(bridge.rank, ranks.step))
            ranks.step += 1

    with ThreadPoolExecutor(1) as thread:
        putting = thread.submit(put)
        try:
            yield
        finally:
            stop.set()
            putting.result()


def test_a_peek_gives_one_step_of_any_size_and_leaves_no_job(cluster, client):
    base = field(1, shape=(4200, 4100))[0]
    phi = np.broadcast_to(base, (10_000, *base.shape))
    with run(cluster, {"phi": phi}, SPLITS) as ranks, stepping(ranks):
        x, jobs = client.array("phi"), len(client.status().jobs)
        np.testing.assert_array_equal(client.peek(x[..., 0]), base[..., 0])
        np.testing.assert_array_equal(client.peek(x), base)
        assert client.peek((x - x.lag(2))[:, 0, 0]) == 0
        assert client.peek(tailrace.alert(x[:, :9], above=2)).fired is False
        with pytest.raises(tailrace.ClusterError, match="ZeroDivisionError"):
            client.peek(x[:, 0, 0].apply(lambda _: 1 / 0, shape=(), dtype=float))
        with pytest.raises(MemoryError, match="peek at a slice"):
            client.peek(x[..., None, None] * np.ones((1000, 1)) * np.ones(1000))
        assert len(client.status().jobs) == jobs


MEAN_ELSEWHERE = """
import sys, numpy, tailrace
client = tailrace.Client(sys.argv[1])
numpy.save(sys.argv[2], client.peek(tailrace.time_average(client.array("phi"))))
"""


class Ramp:
    """Two patterns whose weights vary with the step. The last element is the step's number."""

    dtype = np.dtype(np.float64)
    patterns = np.random.default_rng(1).normal(size=(2, 420, 400))

    def __getitem__(self, step):
        phi = self.patterns[0] * (step % 2) * 5 + self.patterns[1] * step / 100
        phi[-1, -1] = step / 1000
        return phi


@pytest.mark.parametrize("other", ["is alike", "is younger", "has failed"])
def test_a_peek_is_refused_if_two_analyses_of_a_job_have_its_state_over_other_steps(cluster, client, other):
    def check(now, time):
        if other == "has failed" and time == 1:
            raise ValueError
        return 0

    def first(arrays):
        return {"mean": tailrace.time_average(arrays["phi"])}

    def both(arrays):
        phi = arrays["phi"]
        return {"checked": tailrace.time_average(phi).apply(check, phi.time, shape=(), dtype=int)} | first(
            arrays
        )

    with run(cluster, {"phi": np.ones((10_000, 7, 5))}, SPLITS) as ranks, ExitStack() as at_end:
        job = client.submit(first if other == "is younger" else both, name="edge")
        ranks.put(4)
        if other == "is younger":
            job = client.submit(both, name="edge", replace=True)
        at_end.callback(job.cancel)
        with stepping(ranks):
            next(result for result in job.results("checked", timeout=60) if result.step > 8)
            mean = tailrace.time_average(client.array("phi"))
            if other == "is alike":
                np.testing.assert_allclose(client.peek(mean, timeout=60), 1)
                return
            with pytest.raises(tailrace.JobRefused, match=r"'checked' .* 'mean' \(since step 0\)"):
                client.peek(mean, timeout=60)


def test_a_peek_takes_a_mean_or_a_mode_from_the_state_of_a_running_job(tmp_path):
    with (
        tailrace.LocalCluster(workers=3) as cluster,
        tailrace.Client(cluster.address) as client,
        run(cluster, {"phi": Ramp()}, SPLITS) as ranks,
    ):
        phi = client.array("phi")
        with pytest.raises(tailrace.JobRefused, match="no running job carries"):
            client.peek(tailrace.time_average(phi))
        mean = tailrace.time_average(phi)
        job = client.submit(
            {
                "decoy": tailrace.time_average(2 * phi)[:, ::50, ::50],
                "pod": tailrace.incremental_pca(phi, 2, thin=20),
                "mean": mean[:, 19::20, 19::20],
            }
        )
        ranks.put(6)
        cluster.workers[0].kill()
        with stepping(ranks):
            means = [client.peek(mean)]
            mode = client.peek(tailrace.incremental_pca(phi, 2)["components"][:, 0])
            subprocess.run(
                [sys.executable, "-c", MEAN_ELSEWHERE, cluster.address, tmp_path / "mean"], check=True
            )
            other = client.submit({"mean": mean.max(axis=(1, 2))})
            with pytest.raises(tailrace.JobRefused, match="choose one with job="):
                client.peek(mean)
            means += [np.load(tmp_path / "mean.npy"), client.peek(mean, job=job)]
            other.cancel()
        ranks.close()
        results = [result for result in published(job)["mean"] if result.status == "ok"]
    for got in means:
        (last,) = [n for n, result in enumerate(results) if np.array_equal(result.value, got[19::20, 19::20])]
        steps = [result.step for result in results[: last + 1]]
        integral = np.trapezoid([Ramp()[step] for step in steps], steps, axis=0)
        np.testing.assert_allclose(got, integral / steps[-1], atol=1e-9)
    assert abs(np.corrcoef(mode, Ramp.patterns[0].ravel())[0, 1]) > 0.99


def test_a_recipe_captures_steers_and_lends_its_state_in_each_run(cluster, client):
    phi = np.broadcast_to(field(1)[0], (10_000, 7, 5))

    def total(x):
        return tailrace.scan(lambda state, step: (state + step,) * 2, 0.0, x)

    def recipe(arrays):
        x = arrays["phi"]
        event = tailrace.capture(x, when=x.time >= 1, before=1)
        return {"total": total(x).max(axis=(1, 2)), "event": event, "time": tailrace.steer("time", x.time)}

    job = client.submit(recipe, name="campaign")
    for splits in (SPLITS, {"phi": (2, 1)}):
        with run(cluster, {"phi": phi}, splits) as ranks:
            ranks.put(3)
            eventually(lambda: ranks.bridges[0].steering() == {"time": 2})
            with stepping(ranks):
                steps = client.peek(total(client.array("phi")), job=job) / phi[0]
            assert steps.min() > 3
            np.testing.assert_allclose(steps, steps[0, 0].round(), rtol=1e-5)
    job.cancel()
    np.testing.assert_array_equal([capture.read() for capture in job.captures()["event"]], [phi[:2]] * 2)


def test_a_peek_finds_its_state_in_a_program_that_is_too_large_for_its_jobs_document(cluster, client):
    base = field(1, shape=(800, 700))[0]
    with run(cluster, {"phi": np.broadcast_to(base, (10_000, *base.shape))}, SPLITS) as ranks:
        weights = np.random.default_rng(2).random(base.shape)
        mean = tailrace.time_average(client.array("phi") * weights)
        job = client.submit({"mean": mean.max(axis=(1, 2))}, name="weighted")
        assert job.spec.analyses[0].manifest
        with stepping(ranks):
            np.testing.assert_allclose(client.peek(mean, job="weighted"), base * weights)


def test_the_manual(cluster, client, tmp_path, monkeypatch):
    guard, plane, from_job = (example("docs/reacting.md", x) for x in ("capture(", "plane =", "whole_mean ="))
    phi, names = field(2000, spikes=[30], shape=(24, 32)), {"tailrace": tailrace, "client": client}
    monkeypatch.chdir(tmp_path)
    with ThreadPoolExecutor(1) as thread, run(cluster, {"phi": phi}, SPLITS) as ranks:
        guarding = thread.submit(exec, guard, names)
        ranks.put(31)
        eventually(lambda: ranks.bridges[0].steering().get("stop"))
        with stepping(ranks):
            exec(plane + from_job, names)
    guarding.result()
    np.testing.assert_array_equal(xr.open_zarr("event-30.zarr")["value"][:4], phi[27:31])
    assert any(np.array_equal(names["plane"], step[:, 0]) for step in phi[31:])
    assert names["whole_mean"].shape == names["first_mode"].shape == (24, 32)


def test_a_peek_whose_client_dies_or_gives_up_leaves_no_job(cluster, client):
    with run(cluster, {"phi": field(1)}, SPLITS):
        x, jobs = client.array("phi"), len(client.status().jobs)
        with pytest.raises(TimeoutError, match="no step has come"):
            client.peek(x, timeout=0.2)
        assert len(client.status().jobs) == jobs
        script = f"import tailrace; c = tailrace.Client({cluster.address!r}); c.peek(c.array('phi'))"
        with subprocess.Popen([sys.executable, "-c", script]) as analyst:
            eventually(lambda: len(client.status().jobs) > jobs)
            assert not any(job.name.startswith("peek") for job in client.jobs())
            analyst.kill()
        eventually(lambda: len(client.status().jobs) == jobs)


def test_a_capture_has_the_steps_on_which_its_condition_has_no_value(cluster, client):
    phi = field(16, spikes=[5, 9])
    with run(cluster, {"phi": phi}, SPLITS) as ranks:
        x = client.array("phi")
        conditions = x[:, 1, 1].window(4, hop=4).max(axis=1) > 5, x[:, 1, 1].lag(4) > 5
        hopping, lagged = (
            client.submit({"event": tailrace.capture(x, when=condition, before=7, after=2)})
            for condition in conditions
        )
        ranks.put(16)
    for job, steps in (hopping, range(10)), (lagged, range(2, 12)):
        first = handles(job)[0]
        assert first.steps == list(steps)
        np.testing.assert_array_equal(first.read(), phi[steps])
    assert len(handles(hopping)) == 1


@pytest.mark.parametrize(
    "is_old",
    [
        False,
        pytest.param(True, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 8303")),
    ],
)
def test_a_peek_tells_two_averages_apart_by_a_step_that_failed_before_a_save(
    is_old, cluster, client, tmp_path
):
    """An old save has no checksum of its steps."""

    def check(now, time):
        if time == 1:
            raise ValueError
        return 0

    def both(arrays):
        u = arrays["u"]
        checked = tailrace.time_average(u).apply(check, u.time, shape=(), dtype=int)
        return {"checked": checked, "mean": tailrace.time_average(u)}

    job = client.submit(both, name="edge")
    with bridge_at(cluster.address, 0) as bridge:
        for step in range(4):
            put(bridge, [step], base=100 if step == 1 else -step)  # All other steps are zero.
    list(job.latest().results("mean", timeout=60))
    job.save(tmp_path)
    job.cancel()
    if is_old:
        history = files.read_history(tmp_path)
        states = [replace(state, coverage=state.coverage._replace(checksum=0)) for state in history.snapshots]
        (tmp_path / "states.json").write_bytes(encode_history(replace(history, snapshots=states)))
    job = client.submit(both, name="edge", resume=tmp_path)
    with bridge_at(cluster.address, 4) as bridge, ThreadPoolExecutor(1) as thread:
        put(bridge, [4], base=-4)
        peek = thread.submit(client.peek, tailrace.time_average(client.array("u")), timeout=60)
        for step in takewhile(lambda _: not peek.done(), count(5)):
            put(bridge, [step], base=-step)
    job.cancel()
    assert isinstance(peek.exception(), tailrace.JobRefused) or peek.result().all()
