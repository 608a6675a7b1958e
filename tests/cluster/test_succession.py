"""The log decides which scheduler leads, and the contact file whether it is the same cluster as before."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import numpy as np
import psutil
import pytest
from msgspec.structs import replace

import tailrace
from tailrace.net import contact
from tailrace.scheduler.leadership.folder import LogFolder
from tests.cluster.commands import Command, one_rank
from tests.promises.harness.processes import paused
from tests.system import PATIENCE_S, eventually


class Cluster(ExitStack):
    def __init__(self, path):
        super().__init__()
        self.path = path

    def start_scheduler(self, *options, **env):
        scheduler = self.enter_context(Command("scheduler", "--contact-file", self.path, *options, env=env))
        scheduler.line("listening")
        return scheduler

    def start_with_a_recipe(self):
        """Returns the scheduler and a client."""
        scheduler = self.start_scheduler()
        self.workers = self.enter_context(Command("worker", self.path, "--count", 2))
        client = self.enter_context(tailrace.Client(self.path))
        eventually(lambda: len(client.status().workers) == 2)
        client.submit(lambda arrays: {"total": arrays["phi"].sum(axis=(1, 2))}, name="recipe")
        return scheduler, client

    def stand_ins(self):
        """Their process ids, once both are there."""
        pids = [
            process.pid
            for process in self.workers.family()
            if "tailrace.scheduler" in process.info["cmdline"]
        ]
        return len(pids) == 2 and pids

    @contextmanager
    def without_its_file(self, scheduler, has_successor):
        """Ends the scheduler, and removes the file. The stand-ins sleep, or one would put it back."""
        stand_ins, before = eventually(self.stand_ins), contact.read(self.path)
        if has_successor:
            stop(scheduler)
            eventually(lambda: contact.read(self.path) != before, "a stand-in to lead")
        with paused(stand_ins):
            stop(scheduler)
            os.remove(self.path)
            yield


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path / "contact.json") as cluster:
        yield cluster


def stop(scheduler):
    scheduler.process.terminate()
    assert scheduler.wait() == 0


def test_everybody_leaves_a_paused_scheduler_for_its_successor_and_it_gives_way_when_it_wakes(cluster):
    old, client = cluster.start_with_a_recipe()
    job = client.job("recipe")
    with one_rank(cluster.path) as put, ThreadPoolExecutor() as pool:
        put(1)
        with paused([old.process.pid]):
            proposed = pool.submit(client.submit, lambda arrays: {"all": arrays["phi"]}, name="second")
            cluster.start_scheduler()
            step = put(2)
            assert next(job.results("total", start=step, timeout=PATIENCE_S)).value == 2 * 8 * 16
            assert proposed.result(PATIENCE_S).name == "second"
        assert old.wait() == 1
        assert old.line(f"{contact.read(cluster.path).address} has taken over")


@pytest.mark.parametrize("has_successor", [False, True])
def test_without_its_contact_file_the_cluster_starts_empty_and_a_client_follows_it(cluster, has_successor):
    first, client = cluster.start_with_a_recipe()
    stop(first)
    second = cluster.start_scheduler()  # The next cluster's epochs will be lower than this one's.
    assert eventually(lambda: client.status().epoch >= contact.read(cluster.path).epoch)
    assert [job.name for job in client.status().jobs] == ["recipe"]
    token = contact.read(cluster.path).token
    with cluster.without_its_file(second, has_successor):
        cluster.start_scheduler(TAILRACE_TOKEN=token)
    eventually(lambda: not (status := client.status()).jobs and len(status.workers) == 2)
    with one_rank(cluster.path) as put:
        job = client.submit({"max": client.array("phi").max(axis=(1, 2))})
        assert next(job.results("max", start=put(3), timeout=PATIENCE_S)).value == 3


def test_a_contact_file_that_others_could_read_hands_on_the_jobs_but_not_the_token(cluster):
    first, client = cluster.start_with_a_recipe()
    before = contact.read(cluster.path)
    cluster.path.chmod(0o640)
    stop(first)
    assert cluster.start_scheduler().line("goes on with a new token")
    assert contact.read(cluster.path).token != before.token
    eventually(lambda: client.status().epoch >= contact.read(cluster.path).epoch)
    assert [job.name for job in client.status().jobs] == ["recipe"]


def test_a_reader_with_a_replaced_token_gets_no_more_results_and_the_run_goes_on(cluster, monkeypatch):
    first, client = cluster.start_with_a_recipe()
    before, job = contact.read(cluster.path), client.job("recipe")
    monkeypatch.setenv("TAILRACE_TOKEN", before.token)
    with one_rank(cluster.path) as put, tailrace.Client(before.address) as former:
        revoked = former.job("recipe").results("total", start=put(1), timeout=3)
        assert eventually(lambda: next_or_none(revoked)).value == 8 * 16
        stop(first)
        cluster.start_scheduler(TAILRACE_TOKEN=before.token[::-1])
        eventually(lambda: client.status().epoch >= contact.read(cluster.path).epoch)
        assert next(job.results("total", start=put(2), timeout=PATIENCE_S)).value == 2 * 8 * 16
        assert next_or_none(revoked) is None


def next_or_none(results):
    with suppress(TimeoutError, tailrace.ClusterError):
        return next(results)


def test_of_schedulers_that_start_together_one_stays_and_has_the_jobs(cluster):
    first, client = cluster.start_with_a_recipe()
    stop(first)
    racers = [cluster.enter_context(Command("scheduler", "--contact-file", cluster.path)) for _ in range(3)]
    eventually(lambda: [racer.process.poll() for racer in racers].count(1) == 2)
    (winner,) = (racer for racer in racers if racer.process.poll() is None)
    address = winner.line("listening").split()[-1]
    eventually(lambda: contact.read(cluster.path).address == address)
    assert await_workers_jobs(client, cluster.path) == ["recipe"]


def await_workers_jobs(client, path):
    """Returns the jobs' names, once both workers serve the scheduler that the file names now."""
    epoch = contact.read(path).epoch
    eventually(lambda: (status := client.status()).epoch >= epoch and len(status.workers) == 2)
    return [job.name for job in client.status().jobs]


def test_an_old_copy_of_a_contact_file_ends_nothing_and_is_replaced(cluster):
    stop(cluster.start_scheduler())
    stale = contact.read(cluster.path)
    os.remove(cluster.path)
    scheduler, client = cluster.start_with_a_recipe()
    own = contact.read(cluster.path)
    with paused(eventually(cluster.stand_ins)):  # One that woke before the scheduler could take over.
        with paused([scheduler.process.pid]):
            contact.write(cluster.path, stale)
            cluster.workers.line("left over from a scheduler that has ended")
        eventually(lambda: contact.read(cluster.path) == own)
    assert await_workers_jobs(client, cluster.path) == ["recipe"]


def test_the_jobs_outlive_a_contact_file_that_names_no_cluster(cluster):
    first, client = cluster.start_with_a_recipe()
    stop(first)
    contact.write(cluster.path, replace(contact.read(cluster.path), cluster="", epoch=0))
    cluster.start_scheduler()
    assert await_workers_jobs(client, cluster.path) == ["recipe"]


@pytest.mark.parametrize("has_successor", [False, True])
def test_workers_bring_no_jobs_to_an_empty_cluster_at_the_same_address(cluster, has_successor):
    first, _ = cluster.start_with_a_recipe()
    before = contact.read(cluster.path)
    with cluster.without_its_file(first, has_successor):
        cluster.start_scheduler("--port", before.port, TAILRACE_TOKEN=before.token)
    cluster.workers.line("starts again, empty")
    with tailrace.Client(cluster.path) as client:
        assert await_workers_jobs(client, cluster.path) == []


def test_a_copy_of_a_living_clusters_contact_file_takes_no_workers(cluster, tmp_path):
    scheduler, _ = cluster.start_with_a_recipe()
    own = contact.read(cluster.path)
    cluster.enter_context(Command("scheduler", "--contact-file", tmp_path / "other.json")).line("listening")
    contact.write(cluster.path, contact.read(tmp_path / "other.json"))
    eventually(lambda: contact.read(cluster.path) == own or scheduler.process.poll())
    assert contact.read(cluster.path) == own
    with tailrace.Client(cluster.path) as client:
        assert await_workers_jobs(client, cluster.path) == ["recipe"]


def test_a_scheduler_leaves_alone_the_file_of_the_cluster_that_its_link_now_leads_to(tmp_path):
    for name in ("first", "second"):
        (tmp_path / name).mkdir()
    (link := tmp_path / "current").symlink_to("first")
    with Cluster(link / "contact.json") as first, Cluster(tmp_path / "second" / "contact.json") as second:
        first.start_scheduler()
        stop(second.start_scheduler())
        own, before = contact.read(first.path), contact.read(second.path)
        link.unlink()
        link.symlink_to("second")
        # When the scheduler mends its own file, it has looked at least once since the link was moved.
        contact.write(real := tmp_path / "first" / "contact.json", before)
        assert eventually(lambda: contact.read(real) == own or contact.read(second.path) != before)
        assert contact.read(second.path) == before


def test_a_replaced_scheduler_that_wakes_during_a_restart_does_not_take_the_file_back(cluster):
    old = cluster.start_scheduler()
    with paused([old.process.pid]):
        os.remove(cluster.path)
        stop(cluster.start_scheduler())
        before = contact.read(cluster.path)
    assert old.wait() == 1
    assert contact.read(cluster.path) == before


def test_nor_does_it_if_the_whole_folder_was_removed(tmp_path):
    (folder := tmp_path / "run").mkdir()
    with Cluster(folder / "contact.json") as cluster:
        old = cluster.start_scheduler()
        with paused([old.process.pid]):
            shutil.rmtree(folder)
            folder.mkdir()
            stop(cluster.start_scheduler())
            before = contact.read(cluster.path)
        assert old.wait() == 1
        assert contact.read(cluster.path) == before


@pytest.mark.parametrize("copied", ["contact.json", "**/*"])
def test_the_jobs_outlive_a_restart_on_an_old_copy_of_the_file_or_of_its_folder(cluster, tmp_path, copied):
    stop(cluster.start_scheduler())
    backup = {path: path.read_bytes() for path in tmp_path.glob(copied) if path.is_file()}
    os.remove(cluster.path)
    scheduler, client = cluster.start_with_a_recipe()
    stop(scheduler)
    for path, content in backup.items():
        path.write_bytes(content)
    cluster.start_scheduler()
    assert await_workers_jobs(client, cluster.path) == ["recipe"]


def test_paused_workers_bring_no_jobs_to_an_empty_cluster_whose_scheduler_has_restarted(cluster):
    first, client = cluster.start_with_a_recipe()
    with paused([process.pid for process in cluster.workers.family()]):
        stop(first)
        os.remove(cluster.path)
        stop(cluster.start_scheduler())
        cluster.start_scheduler()
    assert await_workers_jobs(client, cluster.path) == []


@pytest.mark.parametrize("has_successor", [False, True])
def test_workers_that_were_given_an_address_bring_no_jobs_to_an_empty_cluster(cluster, has_successor):
    first = cluster.start_scheduler()
    before = contact.read(cluster.path)
    token = {"TAILRACE_TOKEN": before.token}
    cluster.workers = cluster.enter_context(Command("worker", before.address, "--count", 2, env=token))
    with tailrace.Client(cluster.path) as client:
        eventually(lambda: len(client.status().workers) == 2)
        client.submit(lambda arrays: {"all": arrays["phi"]}, name="recipe")
    with cluster.without_its_file(first, has_successor):
        cluster.start_scheduler("--port", before.port, **token)
    with tailrace.Client(cluster.path) as client:
        assert await_workers_jobs(client, cluster.path) == []


def test_a_scheduler_refuses_beside_a_living_one_whose_contact_file_has_just_been_removed(cluster):
    _, client = cluster.start_with_a_recipe()
    os.remove(cluster.path)
    second = cluster.enter_context(Command("scheduler", "--contact-file", cluster.path))
    assert second.line("still running") and second.wait() == 1
    assert await_workers_jobs(client, cluster.path) == ["recipe"]


def test_a_scheduler_that_starts_from_an_earlier_clusters_backup_empties_no_worker(cluster, tmp_path):
    stop(cluster.start_scheduler())
    earlier, log = contact.read(cluster.path), contact.log_folder(cluster.path)
    log.rename(backup := tmp_path / "backup")
    os.remove(cluster.path)
    scheduler, client = cluster.start_with_a_recipe()
    epoch = client.status().epoch
    with paused(eventually(cluster.stand_ins)):  # They would put the files right.
        stop(scheduler)
        shutil.rmtree(log)
        backup.rename(log)
        contact.write(cluster.path, earlier)
        cluster.start_scheduler()
        with tailrace.Client(cluster.path) as later:
            assert await_workers_jobs(later, cluster.path) == ["recipe"]
            assert eventually(lambda: later.status().epoch > epoch)


@pytest.mark.parametrize("keeps_address", [False, True])
def test_a_removed_contact_file_leaves_one_cluster_while_the_stand_ins_are_awake(cluster, keeps_address):
    """A stand-in may put the file back before the new scheduler starts. Only then do the jobs stay."""
    first, _ = cluster.start_with_a_recipe()
    before = contact.read(cluster.path)
    stop(first)
    os.remove(cluster.path)
    second = cluster.start_scheduler("--port", before.port * keeps_address, TAILRACE_TOKEN=before.token)
    eventually(lambda: contact.read(cluster.path).address == LogFolder(cluster.path).read().leader.address)
    is_same = contact.read(cluster.path).cluster == before.cluster
    with tailrace.Client(cluster.path) as client:
        assert await_workers_jobs(client, cluster.path) == ["recipe"] * is_same
    assert second.process.poll() is None and not LogFolder(cluster.path).read().leader.is_stand_in


def test_a_scheduler_that_finds_the_whole_folder_removed_takes_over_the_workers_jobs(cluster):
    old, client = cluster.start_with_a_recipe()
    with paused([old.process.pid, *eventually(cluster.stand_ins)]):  # They would put the folder back.
        shutil.rmtree(cluster.path.parent)
        cluster.path.parent.mkdir()
        cluster.start_scheduler()
    assert old.wait() == 1
    assert await_workers_jobs(client, cluster.path) == ["recipe"]


def test_a_stop_and_the_removal_of_the_file_give_an_empty_cluster(cluster):
    first, _ = cluster.start_with_a_recipe()
    before = contact.read(cluster.path)
    assert cluster.enter_context(Command("stop", cluster.path)).wait() == 0
    assert first.wait() == cluster.workers.wait() == 0
    os.remove(cluster.path)
    cluster.start_scheduler()
    cluster.enter_context(Command("worker", cluster.path, "--count", 2))
    with tailrace.Client(cluster.path) as client:
        assert await_workers_jobs(client, cluster.path) == []
    assert contact.read(cluster.path).cluster != before.cluster


def test_an_old_copy_of_a_contact_file_is_replaced_by_whoever_wakes_first(cluster):
    stop(cluster.start_scheduler())
    stale = contact.read(cluster.path)
    os.remove(cluster.path)
    scheduler, client = cluster.start_with_a_recipe()
    own = contact.read(cluster.path)
    with paused([*eventually(cluster.stand_ins), scheduler.process.pid]):
        contact.write(cluster.path, stale)
        cluster.workers.line("left over from a scheduler that has ended")
    eventually(lambda: contact.read(cluster.path).cluster == own.cluster)
    assert await_workers_jobs(client, cluster.path) == ["recipe"]


def test_runs_and_legs_begin_while_the_log_cannot_be_used():
    arrays = {"u": tailrace.Block((1,), (0,), (1,), "i8")}
    with tailrace.LocalCluster(workers=2) as cluster, tailrace.Client(cluster.address) as client:
        results = client.submit(lambda arrays: {"u": arrays["u"]}).results("u", timeout=PATIENCE_S)
        eventually(lambda: [worker.state for worker in client.status().workers] == ["serving"] * 2)
        (unreadable := contact.log_folder(Path(cluster.address)) / "999999").mkdir()
        for first in 0, 2:
            with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=arrays) as bridge:
                for value in first, first + 1:
                    assert bridge.wait_for_analysis(PATIENCE_S)
                    bridge.put({"u": np.full(1, value)})
                    bridge.redistribute(arrays)
        assert [next(results).value.tolist() for _ in range(4)] == [[0], [1], [2], [3]]
        unreadable.rmdir()


@pytest.mark.slow
def test_a_worker_without_a_stand_in_leads_once_the_scheduler_and_all_others_are_silent():
    arrays = {"u": tailrace.Block((1,), (0,), (1,), "i8")}
    with ExitStack() as stack:
        cluster = stack.enter_context(tailrace.LocalCluster(workers=3))
        log = LogFolder(Path(cluster.address))
        stack.enter_context(tailrace.Client(cluster.address)).submit(lambda arrays: {"u": arrays["u"]})
        stack.callback((bridge := tailrace.Bridge(cluster.address, rank=0, size=1, arrays=arrays)).close, 0)
        assert bridge.wait_for_analysis(PATIENCE_S)
        hosts = {contact.split(host.address)[1] for host in log.read().roster.stand_in_hosts}
        silent = [cluster.scheduler]
        for worker in cluster.workers:
            if any(
                link.laddr.port in hosts for link in psutil.Process(worker.pids[0]).net_connections("tcp")
            ):
                silent.append(worker)
        assert len(silent) == len(cluster.workers)
        for process in [psutil.Process(pid) for node in silent for pid in node.pids]:
            process.suspend()
            stack.callback(process.kill)
        eventually(lambda: len(log.read().roster.members) == 1, "an epoch of the last worker")


def test_ranks_and_analysts_in_a_copy_of_the_folder_leave_the_original_alone(cluster, tmp_path_factory):
    cluster.start_with_a_recipe()
    eventually(lambda: contact.read_workers(contact.read(cluster.path)))
    copy, drafts = tmp_path_factory.mktemp("trial") / "copy", shutil.ignore_patterns("draft-*", "workers?*")
    path = shutil.copytree(cluster.path.parent, copy, ignore=drafts) / cluster.path.name
    with pytest.raises(tailrace.ClusterError, match="lies in a copy"):
        tailrace.Client(path, timeout=3)
    with tailrace.Bridge(
        path, rank=0, size=1, arrays={"u": tailrace.Block((1,), (0,), (1,), "f8")}
    ) as bridge:
        eventually(lambda: "lies in a copy" in bridge._shell.trouble)


def test_workers_in_a_copy_of_the_folder_wait_for_its_own_scheduler(cluster, tmp_path_factory):
    cluster.start_with_a_recipe()
    eventually(lambda: contact.read_workers(contact.read(cluster.path)))
    copy, drafts = tmp_path_factory.mktemp("trial") / "copy", shutil.ignore_patterns("draft-*", "workers?*")
    with Cluster(shutil.copytree(cluster.path.parent, copy, ignore=drafts) / cluster.path.name) as trial:
        assert trial.enter_context(Command("worker", trial.path, "--count", 2)).line("lies in a copy")
        trial.start_scheduler()
        with tailrace.Client(trial.path) as client:
            assert await_workers_jobs(client, trial.path) == []
