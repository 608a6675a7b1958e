"""Whole and ordered: a result comes from all of its step's input, or the analyst is told why not."""

import ctypes
import re
import signal

import numpy as np
import pytest
from msgspec.structs import replace

import tailrace
from tests.checker import report
from tests.checker.analyst import plain
from tests.checker.field import Field
from tests.checker.judge import RunningSum
from tests.checker.records import Reading
from tests.promises.harness.processes import Python, send
from tests.promises.harness.run import FIELD, Run, assert_kept
from tests.system import PATIENCE_S

MEMORY_LIMIT_BYTES = 2 << 30


def test_64_ranks_on_4_workers_get_200_steps_right(stack, tmp_path):
    cluster = stack.enter_context(tailrace.LocalCluster(workers=4))
    run = stack.enter_context(Run(cluster.address, tmp_path / "run"))
    run.start_analyst()
    run.start_ranks("--steps", 200, field=Field(size=64))
    assert not any(process.wait() for process in run.simulation)
    record = run.finish()
    assert len(record.readings) == 10
    for reading in record.readings:
        assert [got.step for got in reading.results] == list(range(200))
        assert sum(got.status == "ok" for got in reading.results) >= 10
    with tailrace.Client(cluster.address) as client:
        assert client.scheduler_statistics().evictions <= 1


@pytest.mark.parametrize(("ranks_that_put", "last_status"), [(FIELD.size, "ok"), (FIELD.size // 2, "lost")])
def test_the_simulation_is_killed_right_after_accepted(stack, tmp_path, ranks_that_put, last_status):
    cluster = stack.enter_context(tailrace.LocalCluster(workers=3, rank_timeout=2))
    run = stack.enter_context(Run(cluster.address, tmp_path / "run"))
    run.start_analyst()
    simulation = stack.enter_context(
        Python("-m", "tests.promises.harness.dying", run.address, run.out, ranks_that_put)
    )
    assert simulation.wait() == -signal.SIGKILL
    record = run.finish()
    last_step = record.ranks[0].puts[-1].step
    assert {reading.results[last_step].status for reading in record.readings} == {last_status}


def test_a_restarted_simulation_is_a_run_of_its_own(stack, running, tmp_path):
    cluster, run = running(rank_timeout=2)
    run.simulation[1].kill()
    assert run.analyst.wait() == 0
    with tailrace.Client(cluster.address) as client:
        ended = client.status().run
    assert ended.state == "aborted" and "rank" in ended.reason
    run.finish(undelivered=True)

    again = stack.enter_context(Run(cluster.address, tmp_path / "again"))
    again.start(3, field=replace(FIELD, seed=1))
    again.finish()


def test_losses_beyond_the_promise_are_reported_and_steps_flow_again(running):
    cluster, run = running(workers=4, lost_timeout=2)
    send(signal.SIGKILL, [pid for worker in cluster.workers[:3] for pid in worker.pids])
    run.repaired(1)
    record = run.finish(lost=True)
    results = report.live(record)["carried"].results
    assert any(got.status == "lost" for got in results[: max(g.step for g in results if g.status == "ok")])


def corner(step):
    gains, offsets = FIELD.draw(step)
    return int(gains[0] * FIELD.pattern[0, 0] + offsets[0])


@pytest.mark.parametrize(
    ("misdeed", "deadline_s", "cause"),
    [
        (lambda: 1 / 0, 20, "ZeroDivisionError"),
        (lambda: ctypes.PyDLL(None).sleep(30), 3, "deadline"),
        (lambda: ctypes.string_at(0), 20, "SIGSEGV|segmentation"),
        (lambda: [np.ones(MEMORY_LIMIT_BYTES // 32, "u1") for _ in range(64)], 20, "memory"),
    ],
    ids=["raises", "holds-the-gil", "segfaults", "exhausts-memory"],
)
def test_a_bad_analysis_fails_alone_and_only_on_its_bad_steps(running, misdeed, deadline_s, cause):
    def sometimes_misbehave(block):
        if block.sum() % 64 == 7:
            misdeed()
        return block

    cluster, run = running(memory_limit=MEMORY_LIMIT_BYTES)
    with tailrace.Client(cluster.address) as client:
        phi = client.array("phi")
        # It reads from both of the simulation's processes, since one may stop a step before the other.
        values = phi[:, :1, :1].map_blocks(sometimes_misbehave) + 0 * phi[:, -1:, :1]
        total = tailrace.scan(lambda s, x: (s + x.sum(), s + x.sum()), 0.0, values)
        results = client.submit({"bad": total}, deadline=deadline_s).results("bad", timeout=PATIENCE_S)
        seen = []
        while not re.search("ok.*failed.*ok", " ".join(got.status for got in seen)):
            seen.append(plain("bad", next(results)))
            assert len(seen) < 2000, "the analysis never failed and went on"
        record = run.finish()
        seen += (plain("bad", result) for result in results)
    record.readings = [Reading("bad", seen, start=seen[0].step)]
    assert_kept(record, {"bad": RunningSum(corner)}, failed=frozenset({"bad"}))
    for got in seen:
        if got.status in ("ok", "failed"):
            assert (got.status == "failed") == (corner(got.step) % 64 == 7), got
            assert got.status == "ok" or re.search(cause, got.reason, re.IGNORECASE), got
