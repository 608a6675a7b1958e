"""Servers live on once analyses have taken all the threads that a site allows."""

import tailrace
from tests.cluster.commands import one_rank
from tests.system import PATIENCE_S, eventually

LIMIT = """import os, threading
start = threading.Thread.start
def start_unless_used_up(thread):
    if os.path.exists({flag!r}) and thread.name != "tailrace-tasks":
        raise RuntimeError("can't start new thread")
    start(thread)
threading.Thread.start = start_unless_used_up
"""
"""Stands in for `ulimit -u`, which does not bind root. Executors are spared."""


def test_a_run_and_a_failover_need_no_further_thread_of_a_server(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(LIMIT.format(flag=str(flag := tmp_path / "used-up")))
    monkeypatch.syspath_prepend(tmp_path)
    with tailrace.LocalCluster(workers=2) as cluster, tailrace.Client(cluster.address) as client:
        flag.touch()
        with one_rank(cluster.address) as put:
            job = client.submit({"max": client.array("phi", PATIENCE_S).max(axis=(1, 2))})
            cluster.workers[0].kill()
            eventually(lambda: len(client.status().workers) == 1, "the failover")
            assert next(job.results("max", start=put(3), timeout=PATIENCE_S)).value == 3
        assert cluster.scheduler.pids
