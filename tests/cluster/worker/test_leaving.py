"""SIGTERM and `tailrace stop` on real processes: how long a worker stays, and what its exit code says."""

import subprocess
import time
from contextlib import ExitStack
from types import SimpleNamespace

import pytest

import tailrace
from tailrace.protocol.state_machine import TICK_S
from tailrace.protocol.timeouts import TIMEOUTS
from tests.cluster.batch_jobs import RECIPE, bridge_at, put, simulate
from tests.cluster.commands import Command, run
from tests.promises.harness.processes import paused
from tests.system import PATIENCE_S, eventually

WAITING = "take an unsaved state of job 'edge'"


@pytest.fixture
def cluster(tmp_path):
    """Two workers, of which each has a copy of a recipe's state after step 2."""
    contact = tmp_path / "contact.json"
    (recipe := tmp_path / "edge.py").write_text(RECIPE)
    with ExitStack() as stack:
        scheduler = stack.enter_context(Command("scheduler", "--contact-file", contact))
        workers = [stack.enter_context(Command("worker", contact)) for _ in range(2)]
        client = stack.enter_context(tailrace.Client(contact))
        eventually(lambda: len(client.status().workers) == 2)
        assert run("submit", contact, recipe)[0] == 0
        simulate(contact, range(3))
        eventually(lambda: client.job("edge").directory.placement.jobs[-1].is_over)
        yield SimpleNamespace(
            scheduler=scheduler, workers=workers, job=client.job("edge"), contact=contact, client=client
        )


def assert_state_goes_on(cluster):
    simulate(cluster.contact, range(3, 4))
    assert [result.value for result in cluster.job.latest().results("sum", timeout=PATIENCE_S)] == [6]


@pytest.mark.parametrize("is_saved", [False, True])
def test_a_state_outlasts_workers_that_all_retire_before_the_next_starts(cluster, tmp_path, is_saved):
    if is_saved:
        cluster.job.save(tmp_path / "states")
    for worker in cluster.workers:
        worker.process.terminate()
    if is_saved:
        assert [worker.wait() for worker in cluster.workers] == [0, 0]
    else:  # One may have handed everything to the other, if its signal came first.
        eventually(lambda: any(WAITING in "".join(worker.err) for worker in cluster.workers))
    with Command("worker", cluster.contact):
        assert [worker.wait() for worker in cluster.workers] == [0, 0]
        assert_state_goes_on(cluster)


@pytest.mark.slow
def test_a_finished_jobs_results_outlast_their_holders_though_no_scheduler_leads_for_long(cluster, tmp_path):
    def stand_ins(workers):
        family = (process for worker in workers for process in worker.family())
        return [process.pid for process in family if "tailrace.scheduler" in process.info["cmdline"]]

    cluster.job.save(tmp_path / "states")
    with Command("worker", cluster.contact) as third, tailrace.Client(cluster.contact) as client:
        eventually(lambda: len(client.job("edge").directory.placement.members) == 3)
        workers, placement = [*cluster.workers, third], client.job("edge").directory.placement
        by_address = {worker.line("listening at").split()[-1]: worker for worker in workers}
        coordinators = placement.jobs[-1].by_name()["sum"].coordinators
        holders = [by_address[placement.members[index].address] for index in coordinators]
        # The third worker may have taken another's stand-in over, and may have yet to start its own.
        hosts = [by_address[own.address] for own in placement.members if own.stand_in in placement.schedulers]
        eventually(
            lambda: [len(stand_ins([host])) for host in hosts] == [1, 1] and len(stand_ins(workers)) == 2
        )
        with paused(stand_ins(workers)):
            cluster.scheduler.process.kill()
            for holder in holders:
                holder.process.terminate()
            with pytest.raises(subprocess.TimeoutExpired):
                holders[0].process.wait(1.5 * TIMEOUTS.rejoin * TICK_S)
        assert [holder.wait() for holder in holders] == [0, 0]
        results = cluster.job.latest().results("sum", timeout=PATIENCE_S)
        assert [result.value for result in results] == [0, 1, 3]


def test_one_that_is_forced_out_by_a_second_signal_says_so_and_fails(cluster):
    first, last = cluster.workers
    first.process.terminate()
    assert first.wait() == 0
    last.process.terminate()
    last.line(WAITING)
    last.process.terminate()
    assert last.wait() == 1
    assert "may have held the only copies" in "".join(last.err)


@pytest.mark.parametrize("are_retiring", [False, True])
def test_stop_ends_the_whole_cluster_in_the_middle_of_a_run(cluster, are_retiring):
    with bridge_at(cluster.contact, 3) as bridge:
        put(bridge, [3])
        for worker in cluster.workers if are_retiring else ():
            worker.process.terminate()
        assert run("stop", cluster.contact)[0] == 0
        assert [command.wait() for command in (cluster.scheduler, *cluster.workers)] == [0, 0, 0]


@pytest.mark.parametrize("is_mid_run", [False, True])
def test_stop_ends_watchers_and_recorders(cluster, tmp_path, is_mid_run):
    (recipe := tmp_path / "kept.py").write_text(RECIPE)
    patient, keep = ("--timeout", 3600), ("--keep", tmp_path / "kept", "--until", "cancelled")
    with (
        Command("submit", cluster.contact, recipe, *keep, *patient) as recorder,
        Command("watch", cluster.contact, "edge", *patient) as watcher,
        Command("watch", cluster.contact, "unknown", *patient) as waiter,
    ):
        recorder.line("Recording job")
        watcher.line("Waiting for results")
        waiter.line("Waiting for a job")
        eventually(
            lambda: any(
                recipe.is_kept for recipe in cluster.client.job("kept").directory.placement.job_versions()
            )
        )
        with ExitStack() as stack:
            if is_mid_run:
                put(stack.enter_context(bridge_at(cluster.contact, 3)), [3])
                eventually(lambda: "sum" in tailrace.open_results(tmp_path / "kept"))
            assert run("stop", cluster.contact)[0] == 0
            assert [command.wait() for command in (recorder, watcher, waiter)] == [is_mid_run, 0, 0]
    assert all("cluster was stopped" in "".join(command.err) for command in (recorder, watcher, waiter))


def test_a_silent_machine_is_given_up_by_its_name():
    with tailrace.LocalCluster(2) as local, tailrace.Client(local.address) as client:
        stores = [local.add_worker(machine="cn7").pids[0] for _ in range(2)]
        with paused(stores):
            local.workers[0].kill()
            eventually(lambda: len(client.status().silent) == 2)
            eventually(lambda: run("give-up", local.address, "cn7")[0] == 0)
            eventually(lambda: not client.status().silent)


def test_stop_ends_the_command_that_runs_a_local_cluster():
    with Command("cluster", "--workers", "1") as command:
        assert run("stop", command.line("contact.json").strip())[0] == 0
        assert command.wait() == 0


def test_a_recorder_that_has_missed_a_whole_run_fails_at_a_stop(cluster, tmp_path):
    (recipe := tmp_path / "kept.py").write_text(RECIPE)
    keep = ("--keep", tmp_path / "kept", "--until", "cancelled", "--timeout", 3600)
    with Command("submit", cluster.contact, recipe, *keep) as recorder:
        recorder.line("Recording job")
        with paused([recorder.process.pid]):
            simulate(cluster.contact, range(3, 5))
            assert run("stop", cluster.contact)[0] == 0
        assert recorder.wait() == 1
    recorder.line("before job 'kept' was all recorded")


def retire_all_and_await(cluster, reason):
    for worker in cluster.workers:
        worker.process.terminate()
    eventually(lambda: any(reason in "".join(worker.err) for worker in cluster.workers))


def test_a_streams_last_steps_outlast_workers_that_all_retire(cluster):
    cluster.job.cancel()
    with bridge_at(cluster.contact, 3) as bridge:
        stream = cluster.client.stream({"u": cluster.client.array("u")}, timeout=PATIENCE_S)
        put(bridge, range(3, 13))
    eventually(lambda: all(job.state != "running" for job in cluster.client.status().jobs))
    retire_all_and_await(cluster, "yet to be read")
    with Command("worker", cluster.contact), stream:
        assert [worker.wait() for worker in cluster.workers] == [0, 0]
        assert [step.status for step in stream] == ["ok"] * 10


def test_a_job_between_two_legs_keeps_retiring_workers_until_its_run_ends(cluster, tmp_path):
    def pass_gate():
        while (tmp_path / "gate").exists():
            time.sleep(0.01)
        return 1.0

    class Gated(float):
        """A later leg does not run the recipe again, but it opens the copies of its operands."""

        def __reduce__(self):
            return pass_gate, ()

    def recipe(arrays):
        return {"sum": (arrays["u"] * Gated(1)).sum(axis=1)}

    cluster.job.cancel()
    job = cluster.client.submit(recipe, name="picky")
    with bridge_at(cluster.contact, 3) as bridge:
        put(bridge, [3])
        # The redistribution makes executors load the old program again, so the gate would hold step 3 too.
        assert next(iter(job.results("sum", timeout=PATIENCE_S))).status == "ok"
        (tmp_path / "gate").touch()
        bridge.redistribute({"u": [tailrace.Block((2,), (start,), (1,), "float64") for start in (0, 1)]})
        eventually(lambda: job.present_listing().compiling_for and job.directory.placement.jobs[-1].is_over)
        retire_all_and_await(cluster, "job 'picky', which has yet to finish")
        assert job.present_listing().compiling_for
    assert [worker.wait() for worker in cluster.workers] == [0, 0]
