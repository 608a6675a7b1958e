"""In a large cluster, a client asks a few workers for the status of all."""

import psutil
import pytest

import tailrace
from tailrace.client.directory import Directory
from tailrace.client.status import survey
from tailrace.dashboard import monitor
from tailrace.dashboard.model.board import WORKERS_SILENT_S


@pytest.fixture
def asked_directly(monkeypatch):
    """Makes two groups of the workers, and lists those that a client then probes by itself."""
    addresses, probe = [], Directory.probe
    monkeypatch.setattr(survey, "MOST_GROUPS", 2)
    monkeypatch.setattr(Directory, "probe", lambda self, to: addresses.append(to) or probe(self, to))
    return addresses


def test_a_silent_worker_hides_none_of_the_group_that_it_was_to_answer_for(asked_directly):
    with tailrace.LocalCluster(workers=4) as cluster, tailrace.Client(cluster.address) as client:
        asked_directly.clear()
        status = client.status()
        assert (status.state, asked_directly) == ("healthy", [])
        assert [worker.memory_bytes > 0 and worker.cpu_s > 0 for worker in status.workers] == [True] * 4
        first, *others = (worker.address for worker in status.workers)
        psutil.Process(
            next(worker.pids[0] for worker in cluster.workers if worker.address == first)
        ).suspend()
        assert {worker.address for worker in client.status().workers if worker.state == "serving"} == {
            *others
        }


def test_the_dashboard_polls_a_cluster_of_any_size_before_it_would_call_that_down(monkeypatch):
    monkeypatch.setattr(monitor, "PROBES_PER_S", monitor.PROBES_PER_S / 4096)
    with tailrace.LocalCluster(workers=1) as cluster, tailrace.Client(cluster.address) as client:
        watcher, pauses_s = monitor.Monitor(client), []
        monkeypatch.setattr(watcher._closed, "wait", lambda s: pauses_s.append(s) or watcher._closed.set())
        watcher._poll_workers()
    assert monitor.POLL_S < pauses_s[0] < WORKERS_SILENT_S / 2
