"""Silence proves nothing: it may move work, but only evidence or an operator gives anything up."""

import json
import os
import shutil
import signal
import time
from pathlib import Path

import pytest

import tailrace
from tailrace.net import loops
from tests.checker import report
from tests.cluster import commands
from tests.cluster.batch_jobs import bridge_at, put
from tests.promises.harness.company import Company, gated
from tests.promises.harness.faults import FAULTS
from tests.promises.harness.processes import Python, paused, send
from tests.promises.harness.run import Run
from tests.promises.harness.site import Site
from tests.system import PATIENCE_S, eventually


def silent(status, role: str) -> set[str]:
    return {silence.name for silence in status.silent if silence.role == role and silence.seconds > 1}


def test_ranks_that_hold_the_gil_and_then_stand_still_outlive_their_workers(running):
    cluster, run = running("--hold-gil", "--lend", rank_timeout=1)
    with run.asleep(0):
        cluster.workers[0].kill()
        run.shows(lambda status: silent(status, "rank") == set("012345"), "the sleeping ranks")
    run.repaired(2)
    run.finish()
    with tailrace.Client(cluster.address) as client:
        assert client.status().run.state == "ended"


def test_a_scheduler_on_the_small_side_of_a_cut_waits(stack, network, tmp_path):
    site = stack.enter_context(Site(tmp_path, ["a", "b", "c", "d"], network))
    run = stack.enter_context(Run(site.address, tmp_path / "run", site.on))
    run.start_analyst("--only", "carried", "rate")
    run.start_ranks()
    run.repaired(4)
    with FAULTS["cut-with-scheduler"](site, 0):
        time.sleep(4)
    run.repaired(4)
    run.finish()


def test_a_failover_needs_no_file_system(stack, tmp_path):
    cluster = stack.enter_context(tailrace.LocalCluster(workers=3))
    contact = Path(shutil.copy(cluster.address, tmp_path / "contact"))
    company = stack.enter_context(Company(cluster.address, tmp_path / "run", ranks_address=str(contact)))
    company.submit_total("total")
    company.step("total")
    contact.unlink()
    os.mkfifo(contact)  # Whoever opens it hangs, as on a stalled file system.
    stack.callback(lambda: os.close(os.open(contact, os.O_RDWR)))
    cluster.workers[1].kill()
    for _ in range(5):
        company.step("total")
    company.finish()
    assert company.statuses("total")[-1] == "ok"


def test_the_cluster_waits_for_silent_workers_until_an_operator_gives_them_up(stack, tmp_path):
    cluster = stack.enter_context(tailrace.LocalCluster(workers=3))
    run = stack.enter_context(Run(cluster.address, tmp_path / "run"))
    run.start_analyst("--only", "carried")
    run.start_ranks()
    run.repaired(3)
    client = stack.enter_context(tailrace.Client(cluster.address))
    names = {worker.address: worker.name for worker in client.status().workers}
    *gone, left = (names[worker.address] for worker in cluster.workers)
    for unfit in (left, "nobody", None):
        with pytest.raises(tailrace.ClusterError):
            client.give_up(unfit)
    with paused(cluster.workers[0].pids + cluster.workers[1].pids):
        assert run.shows(lambda status: silent(status, "worker") == {*gone}, "both").state == "recovering"
        given_up_at = time.time()
        assert commands.run("give-up", cluster.address, gone[0])[0] == 0
        client.give_up(gone[1])
        run.repaired(1)
    run.repaired(3)
    results = report.live(run.finish(lost=True))["carried"].results
    assert min(got.at for got in results if got.status == "lost") > given_up_at


@pytest.mark.slow
def test_a_last_machine_goes_on_if_the_silent_ones_had_stand_ins_that_could_lead(stack):
    cluster = stack.enter_context(tailrace.LocalCluster(workers=0))
    others = [cluster.add_worker(machine=machine) for machine in "ab"]
    commands.stand_ins(cluster)
    first_port = json.loads(Path(cluster.address).read_text())["port"]
    cluster.scheduler.kill()  # A takeover shows that a stand-in has started.
    eventually(lambda: json.loads(Path(cluster.address).read_text())["port"] != first_port)
    cluster.restart_scheduler()
    last = cluster.add_worker(machine="c")
    client = stack.enter_context(tailrace.Client(cluster.address))
    bridge = stack.enter_context(bridge_at(cluster.address, 0))
    job = client.submit({"first": client.arrays()["u"][:, 0]})
    put(bridge, [0])
    with paused([pid for worker in others for pid in worker.pids]):
        eventually(lambda: loops.call(job.directory.probe(last.address)).run_state.awaits_workers)


def test_silent_ranks_end_their_run_only_when_they_are_given_up(stack, tmp_path):
    # The woken ranks form another run as they close, which must not be left to the next test.
    cluster = stack.enter_context(tailrace.LocalCluster(workers=2))
    run = stack.enter_context(Run(cluster.address, tmp_path / "run"))
    run.start_analyst("--only", "total")
    run.start_ranks("--close-timeout", 2)
    run.repaired(2)
    with run.asleep(1), tailrace.Client(cluster.address) as client:
        run.shows(lambda status: len(silent(status, "rank")) == 6, "the sleeping ranks")
        assert run.shows(lambda status: status.state == "overloaded", "the skips").run.state == "running"
        reached = client.status().run.step
        client.give_up()
        assert run.analyst.wait() == 0
        assert client.status().run.state == "aborted"
    results = report.live(run.finish(undelivered=True, given_up=True))["total"].results
    assert results[-1].step >= reached - 1, "every step from before the end is reported"


FAILING = """
import os, sys, numpy as np, tailrace
rank = int(sys.argv[2])
block = tailrace.Block((2,), (rank,), (1,), "f8")
with tailrace.Bridge(sys.argv[1], rank=rank, size=2, arrays={"x": block}, launch="by hand") as bridge:
    assert bridge.wait_for_analysis()
    bridge.put({"x": np.ones(1)}).wait()
    exec(sys.argv[3])
"""


@pytest.mark.parametrize(
    ("ending", "cause"),
    [("1 / 0", "ZeroDivisionError"), ("sys.exit(3)", "status 3"), ("bridge.close(failure='NaN')", "NaN")],
)
def test_a_failing_exit_aborts_the_run_and_names_the_first_rank(cluster, stack, tmp_path, ending, cause):
    has_put = tmp_path / "has put"
    lingering = f"import time; os.mkdir({str(has_put)!r}); time.sleep(600)"
    second, first = (
        stack.enter_context(Python("-c", FAILING, cluster.address, rank, last_words))
        for rank, last_words in enumerate([lingering, ending])
    )
    client = stack.enter_context(tailrace.Client(cluster.address))
    job = client.submit({"sum": client.array("x", timeout=PATIENCE_S).sum(axis=1)})
    first.wait()
    eventually(has_put.exists, "the other rank's put")
    second.process.send_signal(signal.SIGINT)
    assert [result.value for result in job.results("sum", timeout=PATIENCE_S)] == [2]
    run = client.status().run
    assert run.state == "aborted" and "rank 1" in run.reason and cause in run.reason, run


@pytest.mark.parametrize("victim", [0, 1])
def test_an_accepted_chunk_outlives_its_rank_and_a_worker_together(stack, tmp_path, gate, victim):
    cluster = stack.enter_context(tailrace.LocalCluster(workers=2, rank_timeout=1))
    ranks = [
        stack.enter_context(Python("-c", FAILING, cluster.address, rank, "os.kill(os.getpid(), 9)"))
        for rank in range(2)
    ]
    client = stack.enter_context(tailrace.Client(cluster.address))
    job = client.submit({"sum": gated(client.array("x", timeout=PATIENCE_S), gate).sum(axis=1)})
    assert [rank.wait() for rank in ranks] == [-signal.SIGKILL] * 2
    send(signal.SIGKILL, cluster.workers[victim].pids)
    gate.unlink()
    assert [result.value for result in job.results("sum", timeout=PATIENCE_S)] == [2]
    eventually(lambda: client.status().run.state == "aborted", "the run to be aborted")
