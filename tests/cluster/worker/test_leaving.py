"""SIGTERM on real processes: how long a worker stays, and what its exit code says."""

import os
import shutil
import signal
import subprocess
from contextlib import ExitStack
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

import tailrace
from tailrace.net.contact import read, write
from tests.cluster.commands import Command, one_rank
from tests.system import eventually

WAITING = "signal again to stop at once"


def old_copy(contact, folder):
    """A copy of the file from before the scheduler was restarted on its port."""
    folder.mkdir(exist_ok=True)
    write(path := folder / contact.name, replace(read(contact), epoch=1))
    return path


@pytest.fixture
def given():
    """What the old workers and the new one are given, if that is not the contact file."""
    return ""


@pytest.fixture
def cluster(tmp_path, given, monkeypatch):
    """Two workers, of which each has a copy of a finished job's result."""
    address = contact = tmp_path / "contact.json"
    with ExitStack() as stack:
        scheduler = stack.enter_context(Command("scheduler", "--contact-file", contact))
        if given == "tcp to the old":
            eventually(contact.exists)
            address = read(contact).address
            monkeypatch.setenv("TAILRACE_TOKEN", read(contact).token)
        if given == "an old copy to the old":
            eventually(contact.exists)
            address = old_copy(contact, tmp_path / "copies")
        workers = [stack.enter_context(Command("worker", address)) for _ in range(2)]
        client = stack.enter_context(tailrace.Client(contact))
        eventually(lambda: len(client.status().workers) == 2)
        with one_rank(contact) as put:
            job = client.submit({"peak": client.array("phi").max(axis=(1, 2))})
            step = put(7.0)
        eventually(lambda: client.status().jobs[0].state == "finished")
        yield SimpleNamespace(scheduler=scheduler, workers=workers, job=job, step=step, contact=contact)


def test_a_worker_waits_for_a_paused_peer_and_leaves_once_that_has_its_data(cluster):
    leaving, taker = cluster.workers
    os.killpg(taker.process.pid, signal.SIGSTOP)
    leaving.process.terminate()
    leaving.line(WAITING)
    os.killpg(taker.process.pid, signal.SIGCONT)
    assert leaving.wait() == 0
    assert {each.step: each.value for each in cluster.job.results("peak")}[cluster.step] == 7.0


def test_one_that_is_forced_out_by_a_second_signal_says_so_and_fails(cluster):
    leaving, _ = cluster.workers
    cluster.scheduler.process.kill()
    leaving.process.terminate()
    leaving.line(WAITING)
    leaving.process.terminate()
    assert leaving.wait() == 1
    assert "may have held the only copies" in "".join(leaving.err)


def notes(cluster):
    return list(cluster.contact.parent.glob("*.waiting.*"))


@pytest.fixture
def newcomer(cluster, given, tmp_path_factory):
    """A worker that has started after the scheduler's crash."""
    cluster.scheduler.process.kill()
    cluster.scheduler.wait()
    address = cluster.contact
    if given == "a copy to the new":
        address = shutil.copy(cluster.contact, tmp_path_factory.mktemp("elsewhere"))
    if given == "an old copy to the new":
        address = old_copy(cluster.contact, tmp_path_factory.mktemp("elsewhere"))
    with Command("worker", address) as worker:
        eventually(lambda: notes(cluster))
        yield worker


@pytest.mark.parametrize(
    "given", ["tcp to the old", "a copy to the new", "an old copy to the old", "an old copy to the new"]
)
def test_workers_wait_for_a_new_one_that_was_given_the_cluster_in_another_way(cluster, newcomer):
    for worker in cluster.workers:
        worker.process.terminate()
    for worker in cluster.workers:
        worker.line(WAITING)
    with pytest.raises(subprocess.TimeoutExpired):  # Without a taker they go just after that line.
        cluster.workers[0].process.wait(2)
    newcomer.process.terminate()
    assert [worker.wait() for worker in (*cluster.workers, newcomer)] == [0, 0, 0]
    assert not notes(cluster)


def test_workers_wait_for_a_new_one_that_no_scheduler_has_seen(cluster, newcomer):
    for worker in cluster.workers:
        worker.process.terminate()
    for worker in cluster.workers:
        worker.line(WAITING)
    with pytest.raises(subprocess.TimeoutExpired):  # Without a taker they go just after that line.
        cluster.workers[0].process.wait(2)
    with Command("scheduler", "--contact-file", cluster.contact):
        assert [worker.wait() for worker in cluster.workers] == [0, 0]
        assert {each.step: each.value for each in cluster.job.results("peak")}[cluster.step] == 7.0
        eventually(lambda: not notes(cluster))


def test_the_note_of_a_new_worker_that_has_died_holds_nobody_up(cluster, newcomer):
    os.killpg(newcomer.process.pid, signal.SIGKILL)
    for worker in cluster.workers:
        worker.process.terminate()
    assert [worker.wait() for worker in cluster.workers] == [0, 0]


def test_a_whole_cluster_stops_without_an_error(cluster):
    commands = [cluster.scheduler, *cluster.workers]
    for command in commands:
        command.process.terminate()
    assert [command.wait() for command in commands] == [0, 0, 0]
