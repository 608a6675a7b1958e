"""An analysis gets an ordinary Python process with children of its own, and a new one if it spoils that."""

import builtins
import multiprocessing
import os
import resource
import shutil
import signal
import socket
import subprocess
import sys
import time
from contextlib import ExitStack, contextmanager, suppress
from itertools import product
from pathlib import Path

import numpy as np
import psutil
import pytest

import tailrace
from tailrace.net import contact, loops
from tests.cluster.commands import one_rank
from tests.cluster.playing import published, run, values
from tests.system import PATIENCE_S, eventually


@pytest.fixture(scope="module")
def cluster():
    with tailrace.LocalCluster(workers=2, memory_limit="500MB") as cluster:
        yield cluster


@contextmanager
def applying(cluster, function, steps=3):
    """Yields the ranks and a job that calls the function with each step's number."""
    numbers = {"x": np.arange(steps, dtype=float)[:, None]}
    with tailrace.Client(cluster.address) as client, run(cluster, numbers, {"x": (1,)}) as ranks:
        analysis = client.array("x").apply(lambda x: function(x[0]), shape=(), dtype=float)
        yield ranks, client.submit({"f": analysis}, deadline=PATIENCE_S / 2)


def results_of(cluster, function, steps=3):
    with applying(cluster, function, steps) as (ranks, job):
        ranks.put(steps)
        ranks.close()
        return published(job)["f"]


def terminates_a_program(step):
    program = subprocess.Popen(["sleep", "600"])
    program.terminate()
    return program.wait()


def terminates_a_fork(step):
    (child := multiprocessing.get_context("fork").Process(target=time.sleep, args=(600,))).start()
    child.terminate()
    child.join()
    return child.exitcode


def joins_a_fork(step):
    (child := multiprocessing.get_context("fork").Process(target=int)).start()
    child.join()
    return child.exitcode


def forking(then):
    def status_of_child(step):
        if (child := os.fork()) == 0:
            return then()
        return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])

    return status_of_child


@pytest.mark.parametrize(
    ("function", "status"),
    [
        (terminates_a_program, -signal.SIGTERM),
        (terminates_a_fork, -signal.SIGTERM),
        (joins_a_fork, 0),
        (forking(lambda: sys.exit(3)), 3),
        (forking(lambda: 1 / 0), 1),
        (forking(lambda: 77), 0),
    ],
    ids=["program", "terminated", "joined", "exits", "raises", "returns"],
)
def test_a_child_ends_as_it_would_in_a_script(cluster, function, status):
    assert values(results_of(cluster, function)) == [status] * 3


def test_an_executor_outlasts_the_batch_systems_signal(cluster):
    def signalled(step):
        os.kill(os.getpid(), signal.SIGTERM)
        return os.getpid()

    assert len(set(values(results_of(cluster, signalled)))) == 1


@pytest.mark.parametrize("leak", [lambda: np.empty(10 << 20, np.uint8), lambda: open(os.devnull)])  # noqa: SIM115
def test_a_process_that_a_leak_has_filled_is_replaced(cluster, leak):
    def leaks_once(step):
        resource.setrlimit(resource.RLIMIT_NOFILE, (200, 200))
        vars(builtins).setdefault("kept", []).append(leak())
        while step == 1:
            builtins.kept.append(leak())
        return step

    assert [result.status for result in results_of(cluster, leaks_once)] == ["ok", "failed", "ok"]


@pytest.mark.parametrize(
    "leak",
    [lambda: np.empty(150 << 20, np.uint8), lambda: [open(os.devnull) for _ in range(100)]],  # noqa: SIM115
    ids=["memory", "files"],
)
def test_no_step_fails_for_what_earlier_steps_have_left_in_the_process(cluster, leak):
    def leaks(step):
        resource.setrlimit(resource.RLIMIT_NOFILE, (200, 200))
        vars(builtins).setdefault("kept", []).append(leak())
        return os.getpid()

    results = results_of(cluster, leaks, steps=8)
    assert [result.status for result in results] == ["ok"] * 8
    assert len(set(values(results))) > 1, "no process has run out"


def test_the_memory_of_children_counts(cluster):
    def spreads(step):
        for _ in range(5 * (step == 1)):
            if os.fork() == 0:
                _scratch = np.ones(100 << 20, np.uint8)
                time.sleep(PATIENCE_S)
                os._exit(0)
        time.sleep(PATIENCE_S * (step == 1))
        return step

    first, second, third = results_of(cluster, spreads)
    assert (first.status, "ran out of memory" in second.reason, third.status) == ("ok", True, "ok")


def has_ended(process):
    with suppress(psutil.NoSuchProcess):
        return process.status() == psutil.STATUS_ZOMBIE
    return True


@pytest.mark.parametrize("ending", ["cancel", "crash"])
def test_children_end_with_their_job_and_with_their_worker(ending):
    def leaves_an_orphan(step):
        return int(subprocess.check_output("sleep 100 >/dev/null & echo $!", shell=True))

    with tailrace.LocalCluster(workers=1) as cluster, applying(cluster, leaves_an_orphan) as (ranks, job):
        ranks.put()
        orphan = psutil.Process(int(next(job.results("f", timeout=PATIENCE_S)).value))
        if ending == "cancel":
            job.cancel()
        else:
            cluster.add_worker()
            os.kill(cluster.workers[0].pids[0], signal.SIGKILL)
        eventually(lambda: has_ended(orphan))


def test_an_executors_limit_grows_with_its_workers_share():
    def limit(step):
        return resource.getrlimit(resource.RLIMIT_DATA)[0]

    with tailrace.LocalCluster(workers=2) as cluster, applying(cluster, limit) as (ranks, job):
        ranks.put()
        before = next(job.results("f", timeout=PATIENCE_S)).value
        busy = max(cluster.workers, key=lambda worker: has_limit(worker, before))
        next(worker for worker in cluster.workers if worker is not busy).kill()
        with tailrace.Client(cluster.address) as client:
            eventually(lambda: [worker.state for worker in client.status().workers] == ["serving"])
        ranks.put()
        assert next(job.results("f", start=1, timeout=PATIENCE_S)).value > before


def has_limit(worker, limit_bytes):
    return any(resource.prlimit(pid, resource.RLIMIT_DATA)[0] == limit_bytes for pid in worker.pids)


def test_a_deadline_counts_a_steps_work_on_all_workers(cluster, client):
    def slow_on(rank):
        def stage(block, block_id=None):
            time.sleep(1.2 * (block.size and block_id == (rank,) and block[0] == 1))
            return block

        return stage

    with run(cluster, {"x": np.arange(3.0)[:, None].repeat(2, axis=1)}, {"x": (2,)}) as ranks:
        x = client.array("x")
        for rank in (0, 1, 0):
            x = x.map_blocks(slow_on(rank), dtype=float)
            x = x + 0 * x.sum(axis=1, keepdims=True)
        job = client.submit({"sum": x.sum(axis=1)}, deadline=3)
        ranks.put(3)
    first, second, third = published(job)["sum"]
    assert (first.status, "overran its deadline" in second.reason, third.status) == ("ok", True, "ok")


def test_a_large_stack_limit_takes_no_memory():
    before = _, hard = resource.getrlimit(resource.RLIMIT_STACK)
    resource.setrlimit(resource.RLIMIT_STACK, (1 << 30 if hard == resource.RLIM_INFINITY else hard, hard))
    try:
        cluster = tailrace.LocalCluster(workers=1, memory_limit="500MB")
    finally:
        resource.setrlimit(resource.RLIMIT_STACK, before)
    with cluster:
        assert values(results_of(cluster, abs)) == [0, 1, 2]


@pytest.mark.parametrize("removed", ["current", "temporary", "temporary, and the fork server"])
def test_executors_start_after_a_folder_was_removed(tmp_path, monkeypatch, removed):
    (folder := tmp_path / "current").mkdir()
    with monkeypatch.context() as patches:
        patches.chdir(folder)
        cluster = tailrace.LocalCluster(workers=1)
    with cluster:
        if removed != "current":
            (folder,) = Path(cluster.address).parent.glob("pymp-*")
        shutil.rmtree(folder)
        if "fork server" in removed:
            children = map(psutil.Process, cluster.workers[0].pids)
            (server,) = (child for child in children if "forkserver" in child.cmdline()[-1])
            server.kill()
            eventually(lambda: has_ended(server))
        assert values(results_of(cluster, abs)) == [0, 1, 2]


def with_own_processes(client, count):
    """Built-in analyses would share an engine."""
    x = client.array("x")
    return {f"copy{number}": x.map(lambda step: step, elementwise=True)[:, 0] for number in range(count)}


def test_a_job_that_needs_more_files_than_a_worker_has_is_refused_and_leaves_none_open():
    with tailrace.LocalCluster(workers=1) as cluster, applying(cluster, abs) as (ranks, job):
        store = psutil.Process(cluster.workers[0].pids[0])
        before = store.num_fds()
        store.rlimit(resource.RLIMIT_NOFILE, (256, 256))
        with (
            tailrace.Client(cluster.address) as client,
            pytest.raises(tailrace.JobRefused, match="ulimit -n"),
        ):
            client.submit(with_own_processes(client, 60))
        eventually(lambda: store.num_fds() < before + 10)
        ranks.put(3)
        ranks.close()
        assert values(published(job)["f"]) == [0, 1, 2]


def test_a_simulation_that_waits_for_its_turn_leaves_files_for_the_present_run(monkeypatch):
    size = 300
    loops.raise_file_limit()
    with (
        tailrace.LocalCluster(workers=1) as cluster,
        applying(cluster, abs) as (ranks, _),
        ExitStack() as stack,
    ):
        store = psutil.Process(cluster.workers[0].pids[0])
        store.rlimit(resource.RLIMIT_NOFILE, (256, 256))
        monkeypatch.setenv("TAILRACE_SIMULATION", "second")
        for rank in range(size):
            arrays = {"v": tailrace.Block((size,), (rank,), (1,), "f8")}
            stack.callback(tailrace.Bridge(cluster.address, rank=rank, size=size, arrays=arrays).close, 0)
        eventually(lambda: store.num_fds() > 110, "the ranks to wait")
        client = stack.enter_context(tailrace.Client(cluster.address))
        ranks.put(3)
        ranks.close()
        assert values(published(client.jobs()[0])["f"]) == [0, 1, 2]


def test_links_that_have_yet_to_say_whose_they_are_leave_files_for_the_present_run():
    with (
        tailrace.LocalCluster(workers=1) as cluster,
        applying(cluster, abs) as (ranks, _),
        tailrace.Client(cluster.address) as client,
        ExitStack() as stack,
    ):
        (worker,), store = client.status().workers, psutil.Process(cluster.workers[0].pids[0])
        store.rlimit(resource.RLIMIT_NOFILE, (256, 256))
        for _ in range(300):
            stack.enter_context(socket.create_connection(contact.split(worker.address)))
        eventually(lambda: store.num_fds() > 128, "the links to be accepted")
        job = client.submit({"g": client.array("x")[:, 0]}, name="needs an executor")
        ranks.put(3)
        ranks.close()
        assert values(published(job)["g"]) == [0, 1, 2]


def test_a_worker_without_a_free_file_enforces_a_deadline_with_no_error(capfd):
    numbers = {"x": np.zeros((1, 1))}
    with (
        tailrace.LocalCluster(workers=1) as cluster,
        tailrace.Client(cluster.address) as client,
        run(cluster, numbers, {"x": (1,)}) as ranks,
    ):
        sleeps = client.array("x").apply(lambda x: time.sleep(600), shape=(), dtype=float)
        before = set(cluster.workers[0].pids)
        client.submit({"f": sleeps}, deadline=3)
        executors = [psutil.Process(pid) for pid in set(cluster.workers[0].pids) - before]
        psutil.Process(cluster.workers[0].pids[0]).rlimit(resource.RLIMIT_NOFILE, (3, 256))
        ranks.put(1)
        eventually(lambda: any(map(has_ended, executors)), "the executor to be ended")
        assert "Traceback" not in capfd.readouterr().err


def test_simulations_that_start_together_do_not_keep_each_other_from_becoming_whole(monkeypatch):
    size = 32
    loops.raise_file_limit()
    with tailrace.LocalCluster(workers=1) as cluster, ExitStack() as stack:
        client = stack.enter_context(tailrace.Client(cluster.address))
        psutil.Process(cluster.workers[0].pids[0]).rlimit(resource.RLIMIT_NOFILE, (256, 256))
        for rank, name in product(range(size), "abcdefgh"):
            monkeypatch.setenv("TAILRACE_SIMULATION", name)
            arrays = {"v": tailrace.Block((size,), (rank,), (1,), "f8")}
            stack.callback(tailrace.Bridge(cluster.address, rank=rank, size=size, arrays=arrays).close, 0)
        assert client.array("v", timeout=PATIENCE_S).shape[1:] == (size,)


def test_a_long_error_is_cut_and_still_names_its_line(cluster):
    def complains(step):
        raise ValueError("not converged: " + "0.5, " * 100_000)

    reason = results_of(cluster, complains, steps=1)[0].reason
    assert reason.startswith("ValueError: not converged")
    assert (len(reason) < 1100, "in complains" in reason) == (True, True)


OWNER = """
import os, sys, tailrace
cluster = tailrace.LocalCluster(1)
print(cluster.scheduler.pids[0], cluster.workers[0].pids[0], flush=True)
os.fork() and print("forked", flush=True)
sys.stdin.read()
"""


def test_a_local_cluster_ends_with_its_process_although_a_forked_child_lives_on():
    with subprocess.Popen(
        [sys.executable, "-c", OWNER], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as owner:
        processes = [psutil.Process(int(pid)) for pid in owner.stdout.readline().split()]
        owner.stdout.readline()
        owner.kill()
        eventually(lambda: all(map(has_ended, processes)))


def test_the_memory_of_children_that_have_lost_their_parent_counts(cluster):
    def spreads(step):
        reader, writer = os.pipe()
        if (parent := os.fork()) == 0:
            parent = os.getpid()
            for _ in range(6):
                if os.fork() == 0:
                    while os.getppid() == parent:
                        time.sleep(0.01)
                    _scratch = np.ones(100 << 20, np.uint8)
                    time.sleep(PATIENCE_S)
                    break
            os._exit(0)
        os.waitpid(parent, 0)
        os.close(writer)
        return len(os.read(reader, 1))  # This waits until all of them have ended.

    (result,) = results_of(cluster, spreads, steps=1)
    assert "ran out of memory" in result.reason


def test_strings_hash_alike_in_every_executor(cluster, client):
    fixed = os.environ | {"PYTHONHASHSEED": "0"}
    expected = int(subprocess.check_output([sys.executable, "-c", "print(hash('phi'))"], env=fixed))
    with one_rank(cluster.address) as put:
        job = client.submit({"hash": client.array("phi").apply(lambda _: hash("phi"), shape=(), dtype=int)})
        put(0)
        assert next(job.results("hash", timeout=60)).value == expected


def test_a_cancelled_job_leaves_no_files_open():
    with tailrace.LocalCluster(workers=1) as cluster, applying(cluster, abs):
        store = psutil.Process(cluster.workers[0].pids[0])
        before = store.num_fds()
        with tailrace.Client(cluster.address) as client:
            client.submit(with_own_processes(client, 12)).cancel()
        eventually(lambda: store.num_fds() < before + 10)
