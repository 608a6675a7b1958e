"""Workers replace a lost scheduler by themselves."""

import os

import psutil
import pytest

import tailrace
from tailrace.net import contact
from tests.cluster.commands import Command, one_rank, run, stand_ins
from tests.promises.harness.processes import paused
from tests.system import PATIENCE_S, eventually

PLANTED = """
import os, sys, time

if {"scheduler", "tailrace.scheduler"} & set(sys.orig_argv):
    from tailrace.scheduler.jobs.supervisor import Supervisor

    def propose(campaigns, request, *rest, propose=Supervisor.propose):
        if request.name == "deadly at once":
            os._exit(9)
        busy_until = time.monotonic() + 3 * (request.name == "slow")
        while time.monotonic() < busy_until:
            pass
        return propose(campaigns, request, *rest)

    def serve(campaigns, placement, *rest, serve=Supervisor.serve):
        deadly = [job for job in placement.records if job.name == "deadly later"]
        if placement.run and any(job.awaiting(placement.run) for job in deadly):
            os._exit(9)
        return serve(campaigns, placement, *rest)

    Supervisor.propose, Supervisor.serve = propose, serve
"""


def submit(client, name):
    return client.submit(lambda arrays: {"peak": arrays["phi"].max(axis=(1, 2))}, name=name)


def assert_flows(job, put, value):
    assert next(job.results("peak", start=put(value), timeout=PATIENCE_S)).value == value


def await_leader_other_than(cluster, address):
    eventually(lambda: contact.read(cluster.address).address != address)


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(PLANTED)
    monkeypatch.syspath_prepend(tmp_path)
    with tailrace.LocalCluster(workers=2) as cluster:
        yield cluster


def test_those_who_were_given_an_address_follow_a_stand_in_and_stop_ends_it(cluster, monkeypatch):
    monkeypatch.setenv("TAILRACE_TOKEN", cluster.token)
    address, processes = cluster.scheduler.address, [*map(psutil.Process, stand_ins(cluster))]
    with tailrace.Client(address) as client, one_rank(address) as put:
        assert_flows(before := submit(client, "before"), put, 1)
        cluster.scheduler.kill()
        assert_flows(submit(client, "after"), put, 2)
        assert_flows(before, put, 3)
    assert contact.read(cluster.address).token == cluster.token
    assert run("stop", cluster.address)[0] == 0
    eventually(
        lambda: not any(process.is_running() and process.status() != "zombie" for process in processes)
    )


def test_a_client_that_was_given_an_address_finds_a_scheduler_on_a_new_port(cluster, monkeypatch):
    monkeypatch.setenv("TAILRACE_TOKEN", cluster.token)
    with tailrace.Client(cluster.scheduler.address) as client, one_rank(cluster.address) as put:
        assert_flows(submit(client, "before"), put, 1)
        cluster.scheduler.kill()
        assert_flows(submit(client, "between"), put, 2)
        stand_in = contact.read(cluster.address).address
        with Command("scheduler", "--contact-file", cluster.address) as scheduler:
            await_leader_other_than(cluster, stand_in)
            scheduler.line("running on")
            assert_flows(submit(client, "after"), put, 3)


def test_a_worker_can_be_added_while_a_stand_in_leads(cluster):
    address = cluster.scheduler.address
    eventually(lambda: stand_ins(cluster))
    cluster.scheduler.kill()
    await_leader_other_than(cluster, address)
    added = cluster.add_worker()
    with tailrace.Client(cluster.address) as client:
        assert {worker.address: worker.state for worker in client.status().workers}[
            added.address
        ] == "serving"


def test_stop_names_a_worker_that_has_only_just_fallen_silent(cluster, caplog):
    with tailrace.Client(cluster.address) as client:
        names = {worker.address: worker.name for worker in client.status().workers}
        with paused(cluster.workers[1].pids):
            client.stop_cluster()
    warnings = [message for message in caplog.messages if "may not have stopped" in message]
    assert [warning.split()[1] for warning in warnings] == [names[cluster.workers[1].address]]


def test_a_paused_scheduler_is_replaced_and_takes_the_lead_back(cluster):
    address = cluster.scheduler.address
    os.chmod(cluster.address, 0o640)
    with tailrace.Client(cluster.address) as client, one_rank(cluster.address) as put:
        with paused(cluster.scheduler.pids):
            await_leader_other_than(cluster, address)
            assert_flows(job := submit(client, "meanwhile"), put, 1)
        eventually(lambda: contact.read(cluster.address).address == address)
        eventually(lambda: client.status().epoch >= contact.read(cluster.address).epoch)
        assert_flows(job, put, 2)
    assert os.stat(cluster.address).st_mode & 0o777 == 0o640


def test_a_scheduler_that_is_busy_with_a_job_is_not_replaced(cluster):
    before = contact.read(cluster.address)
    stand_ins(cluster)
    with tailrace.Client(cluster.address) as client:
        submit(client, "slow")
    assert contact.read(cluster.address) == before


def test_a_job_that_kills_each_scheduler_as_it_comes_is_refused(cluster):
    with tailrace.Client(cluster.address) as client, one_rank(cluster.address) as put:
        assert_flows(job := submit(client, "harmless"), put, 1)
        with pytest.raises(tailrace.ClusterError, match="3 schedulers in turn ended"):
            submit(client, "deadly at once")
        assert_flows(job, put, 2)


def test_a_job_that_kills_each_scheduler_later_is_set_aside(cluster):
    with tailrace.Client(cluster.address) as client:
        job = submit(client, "harmless")
        submit(client, "deadly later")
        with one_rank(cluster.address) as put:
            assert_flows(job, put, 1)
            (deadly,) = (job for job in client.status().jobs if job.name == "deadly later")
            assert deadly.state == "refused"
            assert "set aside" in run("status", cluster.address)[1]
