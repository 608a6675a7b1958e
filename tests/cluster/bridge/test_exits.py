"""Ranks that end untidily: with no `close`, through a forked child, or by a signal."""

import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import numpy as np
import pytest

import tailrace
from tests.cluster.playing import run
from tests.system import eventually

START = """
import os, sys, time, numpy as np, tailrace
size = int(sys.argv[2])
block = tailrace.Block((size,), (0,), (size,), "f8")
bridge = tailrace.Bridge(sys.argv[1], rank=0, size=1, arrays={"x": block})
assert bridge.wait_for_analysis()
"""
FORKS = """
with bridge:
    if os.fork() == 0:
        for call in (lambda: bridge.put({"x": np.zeros(size)}), bridge.close):
            try:
                call()
            except RuntimeError as error:
                print(error)
        sys.exit()
    assert os.wait()[1] == 0
    bridge.put({"x": np.ones(size)})
"""


@pytest.fixture
def client():
    with tailrace.LocalCluster(1, rank_timeout=60) as cluster, tailrace.Client(cluster.address) as client:
        client.start = lambda rest, size, start=START: subprocess.Popen(
            [sys.executable, "-c", start + rest, cluster.address, str(size)],
            stdout=subprocess.PIPE,
            text=True,
        )
        yield client


def sums(client):
    job = client.submit({"sum": client.array("x").sum(axis=1)})
    return [(result.status, result.value) for result in job.results("sum", timeout=40)]


@pytest.mark.parametrize(("ending", "code"), [("", 0), ("raise SystemExit(3)", 3), ("1 / 0", 1)])
def test_a_rank_that_never_closes_still_hands_over_its_last_step(client, ending, code):
    with client.start(f"bridge.put({{'x': np.ones(size)}}, wait=False)\n{ending}", 1000) as rank:
        assert sums(client) == [("ok", 1000)]
    assert rank.returncode == code
    run = client.status().run
    cause = "rank 0 failed: ZeroDivisionError: division by zero" if code == 1 else "the run may be complete"
    assert run.state == "aborted" and run.reason.startswith(cause)


CLOSES_DURING_COPY = """
import faulthandler, signal
from tailrace.bridge.arrays.cutting import Cut
faulthandler.dump_traceback_later(30, exit=True)
def handle(*_):
    summary = bridge.close()
    print(summary.accepted, summary.undelivered)
    {then}
signal.signal(signal.SIGTERM, handle)
bridge.put(dict(x=np.ones(size)), wait=False)
assert bridge.wait_for_analysis()
fill = Cut.fill
def interrupted(cut, arrays, *rest):
    if arrays:
        signal.raise_signal(signal.SIGTERM)
    return fill(cut, arrays, *rest)
Cut.fill = interrupted
assert bridge.put(dict(x=np.ones(size))).status == "pending"
"""


@pytest.mark.parametrize("then", ["sys.exit()", "pass"])
def test_a_signal_handler_can_close_the_bridge_in_the_middle_of_a_put(client, then):
    with client.start(CLOSES_DURING_COPY.format(then=then), 5) as rank:
        assert sums(client) == [("ok", 5), ("lost", None)]
        assert rank.stdout.read() == "1 [1]\n"
    assert rank.returncode == 0


def test_a_signal_handler_can_put_a_last_step_before_it_closes(client):
    script = CLOSES_DURING_COPY.replace(
        "    summary = ", "    Cut.fill = fill\n    bridge.put(dict(x=np.ones(size)))\n    summary = "
    )
    with client.start(script.format(then="sys.exit()"), 5) as rank:
        assert sums(client)[:2] == [("ok", 5), ("lost", None)]
    assert rank.returncode == 0


def test_a_rank_without_standard_streams_ends_well(client):
    start = "import os; os.closerange(0, 3)" + START
    rest = "bridge.put({'x': np.ones(size)}); bridge.close(); assert os.stat(2) == os.stat(os.devnull)"
    with client.start(rest, 5, start) as rank:
        assert sums(client) == [("ok", 5)]
    assert rank.returncode == 0


def test_a_forked_child_is_refused_the_bridge_and_leaves_it_open(client):
    with client.start(FORKS, 5) as rank:
        assert sums(client) == [("ok", 5)]
        assert rank.stdout.read().count("forked child") == 2
    assert rank.returncode == 0


def test_a_forked_child_exits_cleanly_if_the_scheduler_was_reached_by_its_name(tmp_path):
    with tailrace.LocalCluster(1) as cluster, tailrace.Client(cluster.address) as client:
        named = tmp_path / "named.json"
        named.write_text(Path(cluster.address).read_text().replace("127.0.0.1", "localhost"))
        assert "localhost" in named.read_text()
        with subprocess.Popen([sys.executable, "-c", START + FORKS, named, "5"]) as rank:
            assert sums(client) == [("ok", 5)]
    assert rank.returncode == 0


def test_an_analyst_is_not_given_the_arrays_of_a_simulation_that_has_just_been_killed(client):
    # Only a rank that has reached its worker leaves evidence of its death.
    connects = 'while "a job" not in bridge.statistics().waiting_for: time.sleep(0.01)\nprint(flush=True)\n'
    with client.start("", 5, START.replace("assert bridge", connects + "assert bridge")) as rank:
        client.array("x")
        assert rank.stdout.readline()
        rank.kill()
    with pytest.raises(TimeoutError):
        for _ in range(200):  # Until the scheduler has heard of it, long before the run times out.
            client.array("x", timeout=1)
            time.sleep(0.05)


def test_an_analyst_is_not_given_the_arrays_of_a_simulation_that_has_just_closed(cluster):
    with (
        tailrace.Client(cluster.address) as client,
        run(cluster, {"x": np.ones((1, 2))}, {"x": (2,)}) as ranks,
    ):
        client.array("x")
        ranks.bridges[0].close()  # The scheduler takes the run to be open until the other has closed too.
        with pytest.raises(TimeoutError, match="the next run"):
            client.array("x", timeout=0)


def test_a_rank_that_dies_before_it_has_reached_a_worker_ends_its_run():
    dies = "import os, tailrace.bridge.run.links as links; links.Links.follow = lambda *_: os._exit(9)"
    with tailrace.LocalCluster(1, rank_timeout=0.5) as cluster, tailrace.Client(cluster.address) as client:
        assert subprocess.run([sys.executable, "-c", dies + START, cluster.address, "5"]).returncode == 9
        eventually(lambda: (run := client.status().run) and run.state == "aborted", "the run to be aborted")
        assert client.status().run.reason == "the run may be complete, but rank 0 vanished"


def test_a_waiting_simulation_does_not_end_a_rank_that_holds_the_gil():
    script = f"""{START}
import ctypes
libc = ctypes.PyDLL(None)  # Its calls hold the GIL.
libc.write(1, b"ready\\n", 6)
libc.getchar()
bridge.put({{"x": np.ones(size)}}).wait()
"""
    with tailrace.LocalCluster(2, rank_timeout=0.5) as cluster, tailrace.Client(cluster.address) as client:
        command = [sys.executable, "-c", script, cluster.address, "5"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as rank:
            results = client.submit({"sum": client.array("x").sum(axis=1)}).results("sum", timeout=40)
            assert rank.stdout.readline()
            arrays = {"y": tailrace.Block((1,), (0,), (1,), "f8")}
            with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=arrays) as second:
                eventually(lambda: "run before it" in second.statistics().waiting_for, "the second to wait")
                eventually(
                    lambda: any(silence.seconds > 5 for silence in client.status().silent), "a long silence"
                )
            rank.stdin.close()
            assert [result.value for result in results] == [5]


def test_a_rank_that_never_closes_does_not_wait_out_a_cluster_that_is_gone():
    script = f"""{START}
bridge.put({{"x": np.ones(size)}}).wait()
print("accepted", flush=True)
sys.stdin.read()
"""
    with tailrace.LocalCluster(1) as cluster, tailrace.Client(cluster.address) as client:
        command = [sys.executable, "-c", script, cluster.address, "5"]
        rank = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        client.submit({"rate": tailrace.derivative(client.array("x")).sum(axis=1)})  # It keeps the step.
        assert rank.stdout.readline() == "accepted\n"
    rank.communicate(timeout=25)  # Less than it would wait for a cluster that is only silent.
    assert rank.returncode == 0


def test_close_waits_for_a_step_that_a_live_worker_has_yet_to_take():
    block = tailrace.Block((5,), (0,), (5,), "f8")
    with (
        tailrace.LocalCluster(1) as cluster,
        tailrace.Client(cluster.address) as client,
        tailrace.Bridge(cluster.address, rank=0, size=1, arrays={"x": block}) as bridge,
    ):
        job = client.submit({"sum": client.array("x").sum(axis=1)})
        assert bridge.wait_for_analysis()
        os.kill(store := cluster.workers[0].pids[0], signal.SIGSTOP)
        threading.Timer(0.5, os.kill, (store, signal.SIGCONT)).start()
        bridge.put({"x": np.ones(5)}, wait=False)
        assert bridge.close().undelivered == []
        assert [result.value for result in job.results("sum")] == [5]
