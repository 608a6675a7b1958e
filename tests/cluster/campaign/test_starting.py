"""Recipes that start while the cluster is not yet whole, or later than an alert of a higher priority."""

import os
import signal
import time
from contextlib import ExitStack, suppress
from functools import partial

import numpy as np
import pytest

import tailrace
from tests.cluster.batch_jobs import RECIPE, bridge_at, put, simulate
from tests.cluster.commands import Command
from tests.system import eventually


@pytest.fixture
def recipe(tmp_path):
    (path := tmp_path / "edge.py").write_text(RECIPE)
    return path


def test_a_recipe_that_is_refused_before_all_workers_have_joined_is_tried_again(recipe, tmp_path):
    recipe.write_text(RECIPE.replace("u[:, 0] > 100", "tailrace.time_average(u).max(axis=1)"))
    size, ranks = 500_000, 12
    with tailrace.LocalCluster(1, "720MB") as cluster, ExitStack() as stack:
        command = stack.enter_context(Command("submit", cluster.address, recipe, "--keep", tmp_path / "kept"))
        blocks = [tailrace.Block((size * ranks,), (size * n,), (size,), "float64") for n in range(ranks)]
        bridges = [
            stack.enter_context(tailrace.Bridge(cluster.address, rank=rank, size=ranks, arrays={"u": block}))
            for rank, block in enumerate(blocks)
        ]
        command.line("is refused")
        stack.enter_context(Command("worker", cluster.address, "--count", 3, "--memory-limit", "720MB"))
        assert all(bridge.wait_for_analysis(60) for bridge in bridges)
        receipts = [bridge.put({"u": np.ones(size)}) for bridge in bridges]
        assert {receipt.wait(60) for receipt in receipts} == {"accepted"}
        for bridge in bridges:
            bridge.close()
        assert command.wait() == 0
    assert list(tailrace.open_results(tmp_path / "kept")["high"].value) == [1]


def test_commands_that_find_a_scheduler_without_its_jobs_take_nothing_for_new(recipe, tmp_path):
    """The paused worker keeps the new scheduler from learning of the job."""
    with tailrace.LocalCluster(1) as cluster, bridge_at(cluster.address, 0) as bridge:
        with tailrace.Client(cluster.address) as client:
            job = client.submit(lambda arrays: {"low": tailrace.alert(arrays["u"], below=1)}, name="edge")
            put(bridge, range(2))
            eventually(lambda: client.status().jobs[-1].analyses[0].committed == 2)
        os.kill(cluster.workers[0].pids[0], signal.SIGSTOP)
        cluster.restart_scheduler()
        with (
            Command("submit", cluster.address, recipe) as submit,
            Command("watch", cluster.address, "edge", "--on-alert", "exit 3") as watch,
        ):
            watch.line("aiting for")
            os.kill(cluster.workers[0].pids[0], signal.SIGCONT)
            assert submit.wait() == 1
            watch.line("Waiting for results")
            with tailrace.Client(cluster.address) as client:
                assert client.job("edge").id == job.id
                client.job("edge").cancel()
            assert watch.wait() == 0


def test_a_recorder_that_starts_while_the_workers_are_silent_stays_for_the_next_run(recipe, tmp_path):
    with tailrace.LocalCluster(1) as cluster:
        for steps in range(2), range(2, 4):
            if steps[0]:
                os.kill(cluster.workers[0].pids[0], signal.SIGSTOP)
            with Command("submit", cluster.address, recipe, "--keep", tmp_path / "kept") as command:
                command.line("Recording job")
                os.kill(cluster.workers[0].pids[0], signal.SIGCONT)
                simulate(cluster.address, steps)
                assert command.wait() == 0
    assert list(tailrace.open_results(tmp_path / "kept")["sum"].value) == [0, 1, 3, 6]


LENGTH = 2_000_000


def alarm(arrays):
    return {"alarm": tailrace.alert(arrays["probe"], above=5)}


def counter(gate, arrays):
    while not gate.exists():
        time.sleep(0.01)
    mean = np.sin(arrays["u"]).mean(axis=1)  # No rank computes a sine, so the job needs large pieces.
    return {"count": tailrace.scan(lambda n, x: (n + x,) * 2, 0.0, mean)}


def await_the_alerts_first_step(bridge):
    eventually(lambda: bridge.wait_for_analysis(0.1))


def give_the_recipe_up(bridge):
    assert bridge.wait_for_analysis(60)


@pytest.fixture(
    params=[await_the_alerts_first_step, pytest.param(give_the_recipe_up, marks=pytest.mark.slow)]
)
def restart(request, tmp_path_factory):
    """The first step of a second run, and the recipe's results in it."""
    gate, field = tmp_path_factory.mktemp("late") / "gate", np.ones(LENGTH)
    blocks = {name: tailrace.Block((n,), (0,), (n,), "f8") for name, n in {"u": LENGTH, "probe": 8}.items()}
    with tailrace.LocalCluster(2, memory_limit="2GB") as cluster, tailrace.Client(cluster.address) as client:
        client.submit(alarm, name="alarm", priority=1)
        job = client.submit(partial(counter, gate), name="edge")
        step = 0
        for run in 1, 2:
            with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=blocks, first_step=step) as bridge:
                request.param(bridge)
                gate.touch()
                eventually(lambda run=run: len(job.runs()) == run)
                # A job is `starting` until the rank has said from which step it cuts for it.
                eventually(lambda: {job.state for job in client.status().jobs} == {"running"})
                first = step
                for _ in range(12):
                    assert bridge.wait_for_analysis(60)
                    step = bridge.put({"u": field, "probe": field[:8]}).step + 1
            results = list(job.runs()[-1].results("count", timeout=60))
            gate.unlink()
    return first, results


def test_a_late_recipe_has_a_row_for_each_step(restart):
    first, results = restart
    assert [result.step for result in results] == [*range(first, first + 12)]
    assert results[0].status == "ok"


def sines(name, compile_s, arrays):
    time.sleep(compile_s)
    return {"sum": np.sin(arrays[name]).sum(axis=1)}


@pytest.mark.parametrize("border", ["restart", "redistribution"])
def test_a_refused_recipe_that_compiles_first_ousts_no_running_job(border):
    """A put has time for either job's array, but not for both."""
    size = 2_000_000
    arrays = dict.fromkeys("uv", tailrace.Block((size,), (0,), (size,), "float64"))
    with (
        tailrace.LocalCluster(2) as cluster,
        tailrace.Client(cluster.address) as client,
        ExitStack() as stack,
    ):
        join = partial(tailrace.Bridge, cluster.address, rank=0, size=1, arrays=arrays, put_timeout=0.025)
        higher = client.submit(partial(sines, "u", 2), "higher", priority=1)
        bridge = stack.enter_context(join())
        assert bridge.wait_for_analysis(60)
        bridge.put(dict.fromkeys("uv", np.zeros(size)))
        next(higher.results("sum", timeout=60))
        with pytest.raises(tailrace.JobRefused):
            client.submit(partial(sines, "v", 0), "lower")
        if border == "restart":
            bridge.close()
            bridge = stack.enter_context(join(first_step=1))
        else:
            bridge.redistribute(arrays)
        assert bridge.wait_for_analysis(60)
        assert (bridge.wants("u"), bridge.wants("v")) == (True, False)


def test_the_higher_recipe_stays_if_a_restart_has_time_for_only_one():
    size = 2_000_000
    arrays = dict.fromkeys("uv", tailrace.Block((size,), (0,), (size,), "float64"))
    with tailrace.LocalCluster(2) as cluster, tailrace.Client(cluster.address) as client:
        client.submit(partial(sines, "u", 1), "higher", priority=1)
        client.submit(partial(sines, "v", 0), "lower")
        for put_timeout, wanted in (0.2, (True, True)), (0.025, (True, False)):
            with tailrace.Bridge(
                cluster.address, rank=0, size=1, arrays=arrays, put_timeout=put_timeout
            ) as bridge:
                assert bridge.wait_for_analysis(60)
                assert (bridge.wants("u"), bridge.wants("v")) == wanted
                bridge.put(dict.fromkeys("uv", np.zeros(size)))


def slow_window(arrays):
    time.sleep(2)
    return {"peak": abs(arrays["u"].window(7)).max(axis=(1, 2))}


def probes(arrays):
    return {f"probe{n}": arrays["v"][:, n] for n in range(10)}


@pytest.mark.parametrize("comes_as_dict", [False, True])
def test_a_lower_job_takes_no_memory_of_a_higher_one_that_is_compiled_for_a_leg(comes_as_dict):
    size = 2_000_000
    arrays = dict.fromkeys("uv", tailrace.Block((size,), (0,), (size,), "float64"))
    with (
        tailrace.LocalCluster(2, "1GB") as cluster,
        tailrace.Client(cluster.address) as client,
        tailrace.Bridge(cluster.address, rank=0, size=1, arrays=arrays) as bridge,
    ):
        client.array("u")
        higher = client.submit(slow_window, "higher", priority=1)
        assert bridge.wait_for_analysis(60)
        bridge.put(dict.fromkeys("uv", np.zeros(size)))
        next(higher.results("peak", timeout=60))
        if not comes_as_dict:
            with pytest.raises(tailrace.JobRefused):
                client.submit(probes, "lower")
        bridge.redistribute(arrays)
        if comes_as_dict:
            eventually(lambda: client.status().run.id.endswith("+1"))
            with suppress(tailrace.JobRefused):
                client.submit(probes({"v": client.array("v")}), "lower")
        assert bridge.wait_for_analysis(60)
        assert (bridge.wants("u"), bridge.wants("v")) == (True, False)
