"""What a client says across runs and replacements, and while the scheduler or the workers are away."""

import json
import os
import signal
import subprocess
import sys
from contextlib import ExitStack, contextmanager

import numpy as np
import pytest

import tailrace
from tests.cluster.commands import Command, run, stand_ins, without_scheduler
from tests.promises.harness.company import gated
from tests.promises.harness.processes import paused as paused_processes
from tests.system import PATIENCE_S, eventually


@pytest.fixture
def cluster():
    with tailrace.LocalCluster(workers=2) as cluster:
        yield cluster


@contextmanager
def simulation(cluster, first_step=0, **labels):
    """Yields the bridge, and a function that puts one step for each of its arguments."""
    arrays = {"u": tailrace.Block((2,), (0,), (2,), float, **labels)}
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=arrays, first_step=first_step) as bridge:

        def put(*values):
            for value in values:
                assert bridge.wait_for_analysis(PATIENCE_S)
                assert bridge.put({"u": np.full(2, value, float)}).wait(PATIENCE_S) == "accepted"

        yield bridge, put


@contextmanager
def paused(processes):
    pids = [pid for process in processes for pid in process.pids]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def field(arrays):
    return {"u": arrays["u"]}


def test_a_job_knows_that_its_run_was_aborted_unread_and_without_the_scheduler(cluster, client):
    with simulation(cluster) as (bridge, put):
        jobs = [
            client.submit(field(client.arrays())),
            client.submit(field),
            client.submit(field(client.arrays())),
        ]
        put(0, 1)
        assert [job.aborted for job in jobs] == ["", "", ""]
        with tailrace.Client(cluster.address) as other:
            unread, cancelled = other.job(jobs[0].name), jobs.pop()
            cancelled.cancel()
            bridge.close(failure="blew up")
            eventually(lambda: all("blew up" in job.aborted for job in jobs))
            with without_scheduler(cluster):
                assert len(list(unread.results("u", timeout=PATIENCE_S))) == 2
    assert "blew up" in unread.aborted and not cancelled.aborted


def test_a_recipes_table_keeps_each_runs_labels_and_a_negative_start_reaches_earlier_runs(cluster, client):
    job = client.submit(field)
    for steps, r, units in ((0, 1, 2), [0, 1], "V"), ((3, 4), [10, 20], "kV"), ((5,), [0, 1], "V"):
        with simulation(cluster, steps[0], dims=("r",), coords={"r": r}, units=units) as (_, put):
            put(*steps)
    table = job.results("u").to_xarray()
    found = {
        variable.attrs["units"]: (
            variable[variable.dims[1]].values.tolist(),
            variable.dropna("step").step.values.tolist(),
        )
        for variable in table.data_vars.values()
    }
    assert found == {"V": ([0, 1], [0, 1, 2, 5]), "kV": ([10, 20], [3, 4])}
    for count in range(1, 8):
        assert [result.step for result in job.results("u", start=-count).so_far()] == [*range(6)][-count:]


def test_a_table_so_far_goes_past_a_run_that_hangs_and_gets_its_rows_later(cluster, client, tmp_path):
    gate = tmp_path / "gate"
    gate.touch()

    def recipe(arrays):
        u = arrays["u"]
        return {"u": (gated(u, gate) if u.units == "hangs" else u).max(axis=1)}

    job = client.submit(recipe)
    results = job.results("u", timeout=PATIENCE_S / 4)
    with simulation(cluster, units="hangs") as (_, put):
        put(0)
    with simulation(cluster, 1) as (_, put):
        put(1, 2)
    assert len(list(job.latest().results("u"))) == 2
    assert results.to_pandas(wait=False).value.tolist() == [1, 2]
    gate.unlink()
    assert results.to_pandas().value.tolist() == [0, 1, 2]


def test_a_calls_timeout_holds_while_the_scheduler_is_away(cluster):
    """The client's own timeout would raise ClusterError."""
    with tailrace.Client(cluster.address, timeout=30) as client, simulation(cluster) as (_, put):
        u, job = client.array("u"), client.submit(field)
        put(7)
        next(job.results("u"))
        with paused_processes(stand_ins(cluster)), paused([cluster.scheduler]):
            assert next(job.results("u", timeout=PATIENCE_S)).value.tolist() == [7, 7]
            for call in client.array, lambda _, timeout: client.peek(u, timeout), job.results:
                with pytest.raises(TimeoutError):
                    call("unknown", timeout=0.1)


def test_the_status_waits_out_a_silent_cluster_as_other_calls_do(cluster, client, monkeypatch):
    """The workers go on at the moment at which the client has given up its first question."""
    describe_once = client.directory.describe_once

    async def unanswered(**options):
        try:
            return await describe_once(**options)
        finally:
            silence.close()

    monkeypatch.setattr(client.directory, "describe_once", unanswered)
    with paused([cluster.scheduler]), ExitStack() as silence:
        silence.enter_context(paused(cluster.workers))
        assert client.status().epoch


def test_a_captures_timeout_holds_and_the_status_keeps_its_counts_while_the_workers_are_away(
    cluster, client, tmp_path
):
    with simulation(cluster) as (_, put):
        u = client.array("u")
        job = client.submit({"kept": tailrace.capture(u, when=u.max(axis=1) > 0, after=1)})
        put(0, 1, 0, 1)
        eventually(lambda: len(job.captures()["kept"]) == 2 and client.status().run.accepted == 4)
        complete, lacking = job.captures()["kept"]
        assert complete.read(timeout=0).shape == (2, 2)
        with paused(cluster.workers):
            with pytest.raises(TimeoutError):
                lacking.read(timeout=0.1)
            with pytest.raises(TimeoutError):
                job.captures(timeout=0.1)
            with pytest.raises(TimeoutError):
                complete.save(tmp_path / "capture.zarr", timeout=0.1)
            with tailrace.Client(cluster.address) as newcomer:
                statuses = [client.status(), newcomer.status()]
    assert {(status.state, status.run.step, status.run.accepted) for status in statuses} == {
        ("recovering", 4, 4)
    }


@pytest.mark.parametrize("is_recipe", [False, True])
def test_watch_follows_a_replacement_at_once_though_the_old_job_hangs(cluster, client, tmp_path, is_recipe):
    gate, mail = tmp_path / "gate", tmp_path / "mail"

    def submit(array_of, **options):
        def recipe(arrays):
            return {"hot": tailrace.alert(array_of(arrays["u"]), above=1)}

        client.submit(recipe if is_recipe else recipe(client.arrays()), name="job", **options)

    with Command("watch", cluster.address, "job", "--on-alert", f"cat >> {mail}") as watch:
        with simulation(cluster) as (_, put):
            submit(lambda u: gated(u, gate))
            put(0)
            watch.line("quiet")
            gate.touch()
            put(0)
            submit(lambda u: u, replace=True)
            # The steps that were already on offer still go to the old job.
            eventually(lambda: put(0) or any(job.state == "running" for job in client.status().jobs[1:]))
            first_step = client.status().jobs[-1].first_step
            put(*[0] * max(0, first_step - client.status().run.step), 5)
            watch.line("FIRED")
            gate.unlink()
        client.job("job").cancel()
        assert watch.wait() == 0
    assert [json.loads(line)["value"]["peak"] for line in mail.read_text().splitlines()] == [5]


def test_a_name_means_the_replacement_though_the_old_job_ends_later(cluster, client, tmp_path):
    gate = tmp_path / "gate"
    gate.touch()
    with simulation(cluster) as (_, put):
        u = client.array("u")
        old = client.submit({"u": gated(u, gate)}, name="job")
        put(0)
        new = client.submit({"u": u}, name="job", replace=True)
    list(new.results("u"))
    for states in ["finished", "running"], ["finished", "finished"]:
        eventually(lambda states=states: sorted(job.state for job in client.status().jobs) == states)
        assert [job.id for job in client.jobs()] == [old.id, new.id]
        gate.unlink(missing_ok=True)


PUTS_ONE_STEP = """
import sys, numpy as np, tailrace
untouched = sys.exit, vars(SystemExit)['code']
bridge = tailrace.Bridge(sys.argv[1], rank=0, size=1, arrays={"u": tailrace.Block((2,), (0,), (2,), float)})
assert bridge.wait_for_analysis()
assert untouched == (sys.exit, vars(SystemExit)['code'])
bridge.put({"u": np.ones(2)})
"""
UNCLOSED = "the run may be complete, but rank 0 exited without closing its bridge"


@pytest.mark.parametrize(
    ("last_line", "ending", "reason"),
    [
        ("sys.exit(1)", "unconfirmed", UNCLOSED),
        ("untouched[0](1)", "unconfirmed", UNCLOSED),
        ("bridge.close()", "closed", ""),
        ("with bridge: sys.exit(0)", "closed", ""),
        ("with bridge: sys.exit(np.False_)", "aborted", "rank 0 failed: it exited with status False"),
        ("with bridge: exit('diverged')", "aborted", "rank 0 failed: it exited with status diverged"),
        ("raise OSError('diverged')", "aborted", "rank 0 failed: OSError: diverged"),
    ],
)
def test_a_run_is_closed_only_if_its_rank_says_so(cluster, client, last_line, ending, reason):
    with subprocess.Popen([sys.executable, "-c", PUTS_ONE_STEP + last_line, cluster.address]):
        job = client.submit(field(client.arrays()))
        assert len(list(job.results("u", timeout=PATIENCE_S))) == 1
    assert (job.ending, job.aborted) == (ending, reason)
    with Command("watch", cluster.address, job.name) as watch:
        assert watch.wait() == (ending != "closed")


def test_a_rank_that_exits_unclosed_costs_a_slower_one_no_step(cluster, client, monkeypatch):
    monkeypatch.setenv("TAILRACE_LAUNCH", "by hand")
    script = PUTS_ONE_STEP.replace("size=1", "size=2").replace("Block((2,)", "Block((4,)")
    arrays = {"u": tailrace.Block((4,), (2,), (2,), float)}
    with (
        subprocess.Popen([sys.executable, "-c", script, cluster.address]) as quick,
        tailrace.Bridge(cluster.address, rank=1, size=2, arrays=arrays) as slow,
    ):
        job = client.submit({"u": client.array("u")})
        assert quick.wait(PATIENCE_S) == 0 and job.ending is None
        slow.put({"u": np.ones(2)})
    assert eventually(lambda: job.ending) == "unconfirmed"
    assert [result.status for result in job.results("u", timeout=PATIENCE_S)] == ["ok"]


LATE_THREAD = """
import threading
def solve():
    threading.main_thread().join()
    bridge.close(failure="the thread still had its bridge")
threading.Thread(target=solve).start()
"""
FORKED_RANK = f"""
import multiprocessing, sys
context = multiprocessing.get_context(sys.argv[3])
child = context.Process(target=exec, args=[{PUTS_ONE_STEP!r} + sys.argv[2], {{}}])
child.start()
child.join()
"""


@pytest.mark.parametrize(
    ("ending", "aborted"),
    [
        ("", UNCLOSED),
        ("with bridge: sys.exit(2)", "rank 0 failed: it exited with status 2"),
        (LATE_THREAD, "rank 0 failed: the thread still had its bridge"),
        ("raise OSError('diverged')", UNCLOSED),
    ],
)
@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_a_rank_that_multiprocessing_has_forked_closes_its_bridge_as_it_ends(
    cluster, client, ending, aborted, method
):
    with subprocess.Popen([sys.executable, "-c", FORKED_RANK, cluster.address, ending, method]):
        job = client.submit(field(client.arrays()))
        assert len(list(job.results("u", timeout=PATIENCE_S))) == 1
    assert job.aborted == aborted


def test_a_cluster_without_workers_is_not_said_to_lack_its_scheduler(tmp_path):
    with Command("scheduler", "--contact-file", tmp_path / "contact"):
        tailrace.Client(tmp_path / "contact").close()  # This waits for the scheduler to start.
        with (
            tailrace.Client(tmp_path / "contact", timeout=1) as client,
            pytest.raises(tailrace.ClusterError, match="still waiting for a worker"),
        ):
            client.submit(lambda arrays: {"u": arrays["u"]})


def an_alert_for_each_array(arrays):
    return {name: tailrace.alert(arrays[name], above=1) for name in arrays}


def put_one_step(cluster, step, **levels):
    arrays = dict.fromkeys(levels, tailrace.Block((2,), (0,), (2,), float))
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=arrays, first_step=step) as bridge:
        assert bridge.wait_for_analysis(PATIENCE_S)
        bridge.put({name: np.full(2, float(level)) for name, level in levels.items()})


def test_readers_pass_over_a_run_that_lacks_their_analysis(cluster, client):
    job = client.submit(an_alert_for_each_array)
    misspelt = job.results("V", timeout=PATIENCE_S)
    for step, names in enumerate(["u", "uv", "u", "uv"]):
        put_one_step(cluster, step, **dict.fromkeys(names, 0))
    assert list(job.results("v", timeout=PATIENCE_S).to_pandas().index) == [1, 3]
    with pytest.raises(KeyError, match="has no analysis 'V'"):
        next(misspelt)


def test_watch_takes_up_the_alert_that_a_later_run_adds(cluster, client, tmp_path):
    job = client.submit(an_alert_for_each_array, name="job")
    with Command("watch", cluster.address, "job", "--on-alert", f"cat >> {tmp_path / 'mail'}") as watch:
        put_one_step(cluster, 0, u=0)
        watch.line("quiet")
        put_one_step(cluster, 1, v=5)
        watch.line("FIRED")
        job.cancel()
        assert watch.wait() == 0
    assert json.loads((tmp_path / "mail").read_text())["analysis"] == "v"


def test_it_does_so_though_the_cluster_is_stopped_right_after_that_run(tmp_path):
    with tailrace.LocalCluster(workers=1) as cluster, tailrace.Client(cluster.address) as client:
        client.submit(an_alert_for_each_array, name="job")
        with Command("watch", cluster.address, "job", "--on-alert", f"cat >> {tmp_path / 'mail'}") as watch:
            put_one_step(cluster, 0, u=0)
            watch.line("step 0")
            put_one_step(cluster, 1, u=0, v=5)
            watch.line("step 1")
            assert run("stop", cluster.address)[0] == 0
            assert watch.wait() == 0
    assert json.loads((tmp_path / "mail").read_text())["analysis"] == "v"


def test_watch_goes_on_if_its_job_is_replaced_before_any_run(cluster, client):
    client.submit(an_alert_for_each_array, name="job")
    with Command("watch", cluster.address, "job") as watch:
        watch.line("waiting for a run")
        job = client.submit(an_alert_for_each_array, name="job", replace=True)
        put_one_step(cluster, 0, u=5)
        job.cancel()
        assert watch.wait() == 0
    assert "FIRED" in "".join(watch.out)


def test_watch_runs_no_command_for_an_alert_from_before_its_start(cluster, client, tmp_path):
    job, mail = client.submit(an_alert_for_each_array, name="job"), tmp_path / "mail"
    put_one_step(cluster, 0, v=5)
    put_one_step(cluster, 1, u=0)
    with Command("watch", cluster.address, "job", "--start", -1, "--on-alert", f"cat >> {mail}") as watch:
        watch.line("step 1")
        put_one_step(cluster, 2, v=0)
        watch.line("step 2")
        job.cancel()
        assert watch.wait() == 0
    assert not mail.exists()


def test_watch_takes_up_a_named_analysis_that_a_replacements_first_run_lacks(cluster, client):
    client.submit(an_alert_for_each_array, name="job")
    put_one_step(cluster, 0, u=0, v=0)
    with Command("watch", cluster.address, "job", "--analysis", "u", "--analysis", "v") as watch:
        watch.line("step 0")
        client.submit(an_alert_for_each_array, name="job", replace=True)
        put_one_step(cluster, 1, u=0)
        watch.line("step 1")
        put_one_step(cluster, 2, u=0, v=5)
        assert watch.line("FIRED").split()[:2] == ["step", "2"]
