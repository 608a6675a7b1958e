"""Ranks that put particles, on real processes."""

from contextlib import ExitStack, contextmanager

import numpy as np
import pytest

import tailrace
from tests.cluster.native import BY_HAND, HERE, build, running
from tests.cluster.playing import published, values
from tests.system import PATIENCE_S, wait_to_join

ELECTRONS = tailrace.Particles({"x": "f8", "u": "f4", "id": "u8"})


def table(rows, step=0):
    numbers = np.arange(rows)
    return {"x": numbers + float(step), "u": (numbers % 10).astype("f4"), "id": numbers.astype("u8")}


@contextmanager
def ranks(address, size, **options):
    with ExitStack() as stack:
        bridges = []
        for rank in range(size):
            arrays = {"e": ELECTRONS, "phi": tailrace.Block((size,), (rank,), (1,), "f8")}
            bridges.append(
                stack.enter_context(tailrace.Bridge(address, arrays=arrays, rank=rank, size=size, **options))
            )
        wait_to_join(*bridges)
        yield bridges


def put(bridges, counts, step=0):
    assert all(bridge.wait_for_analysis(PATIENCE_S) for bridge in bridges)
    receipts = []
    for bridge, rows in zip(bridges, counts, strict=True):
        receipts.append(bridge.put({"e": (columns := table(rows, step)), "phi": np.ones(1)}))
        columns["x"][:] = -1e9
    return receipts


def test_no_row_is_lost_or_doubled_while_counts_jump_and_a_worker_crashes():
    by_step = [np.roll([0, 3, 10 ** (step % 7)], step // 2) for step in range(21)]
    with (
        tailrace.LocalCluster(workers=3) as cluster,
        tailrace.Client(cluster.address) as client,
    ):
        with ranks(cluster.address, 3) as bridges:
            total = client.array("e")["x"].sum()
            running = tailrace.scan(lambda before, now: (before + now,) * 2, 0.0, total)
            job = client.submit({"running": running, "change": total - total.lag(1)})
            for step, counts in enumerate(by_step):
                put(bridges, counts, step)
                if step == 6:
                    busiest = max(client.status().workers, key=lambda worker: worker.ranks)
                    next(worker for worker in cluster.workers if worker.address == busiest.address).kill()
        found = published(job)
    totals = [sum(table(rows, step)["x"].sum() for rows in counts) for step, counts in enumerate(by_step)]
    assert values(found["running"]) == np.cumsum(totals).tolist()
    assert values(found["change"]) == np.diff(totals).tolist()
    assert {bridge.close().accepted for bridge in bridges} == {len(by_step)}


def test_only_the_columns_and_rows_that_a_job_reads_leave_a_rank(cluster, client):
    with ranks(cluster.address, 1) as (bridge,):
        e = client.array("e")
        job = client.submit({"fast": e[e["u"] > 8]["x"].sum(), "all": e.count()})
        (receipt,) = put([bridge], [50_000])
        assert (receipt.wait(PATIENCE_S), receipt.nbytes, receipt.distinct_bytes) == (
            "accepted",
            40_000,
            40_000,
        )
        assert bridge.statistics().sent_bytes == 40_000
        assert (bridge.wants("e"), bridge.wants("phi")) == (True, False)
        with pytest.raises(ValueError, match="put your own columns"):
            bridge.buffer("e")
    found = published(job)
    assert (values(found["fast"]), values(found["all"])) == ([sum(range(9, 50_000, 10))], [50_000])


@pytest.mark.parametrize("limit", [{"put_timeout": 0.005}, {"buffer_bytes": 5_000_000}])
def test_a_step_beyond_one_ranks_limit_is_skipped_by_all_ranks_and_analyses(cluster, client, limit):
    with ranks(cluster.address, 2, **limit) as bridges:
        e, phi = client.array("e"), client.array("phi")
        job = client.submit({"all": e["x"].sum(), "few": e[e["u"] > 8]["x"].max(), "phi": phi.max(axis=1)})
        for rows, verdict in (10, "accepted"), (1_000_000, "skipped"), (20, "accepted"):
            assert {receipt.wait(PATIENCE_S) for receipt in put(bridges, [0, rows])} == {verdict}
    found = published(job)
    assert [result.value for result in found["all"]] == [45, None, 190]
    assert [result.value for result in found["few"]] == [9, None, 19]
    for _, skipped, _ in found.values():
        assert skipped.status == "skipped" and "rank 1 has" in skipped.reason and min(limit) in skipped.reason


def test_steps_that_each_fill_the_buffer_wait_for_one_another(cluster, client):
    with ranks(cluster.address, 1, buffer_bytes=1_000_000, put_timeout=PATIENCE_S) as bridges:
        job = client.submit({"last": client.array("e")["x"].max()})
        for step in range(12):
            put(bridges, [100_000], step)
            assert bridges[0].statistics().buffer_bytes <= 1_000_000
    assert values(published(job)["last"]) == [99_999 + step for step in range(12)]


COUNTS = [(5, 3), (0, 4000), (0, 1), (60_000, 2), (7, 100_000), (2000, 9), (0, 30)]
"""By step and rank."""


def recipe(arrays):
    e = arrays["e"]
    return {"count": e.count(), "fast": e[e["u"] > 4]["x"].sum(), "last": e["id"].max()}


@pytest.mark.parametrize("source", ["beam.c", "beam.f90"])
def test_columns_of_any_length_and_stride_arrive(source, cluster, client, tmp_path):
    program = build(HERE / source, tmp_path, "-Wall", "-Wextra", "-Werror")
    job = client.submit(recipe, name=source)
    with ExitStack() as stack:
        stack.callback(job.cancel)
        hosts = [
            stack.enter_context(running(program, cluster.address, rank, "2", env=BY_HAND)) for rank in "01"
        ]
        for counts in COUNTS:
            for host, count in zip(hosts, counts, strict=True):
                print(count, file=host.stdin, flush=True)
            assert [host.stdout.readline() for host in hosts] == ["0\n"] * 2
        for host in hosts:
            host.stdin.close()
        assert [host.wait(PATIENCE_S) for host in hosts] == [0, 0]
        found = {name: values(results) for name, results in published(job.latest()).items()}

    numbers = [np.concatenate([*map(np.arange, counts)]) for counts in COUNTS]
    assert found["count"] == [sum(counts) for counts in COUNTS]
    assert found["fast"] == [(rows[rows % 7 > 4] + step).sum() for step, rows in enumerate(numbers)]
    assert found["last"] == [2**60 + 100_000 + count - 1 for _, count in COUNTS]


def test_hot_ranks_that_overflow_one_worker_are_spread():
    """A worker has room for two of the four hot ranks, which at first share one."""
    with (
        tailrace.LocalCluster(workers=2, memory_limit="500MB") as cluster,
        tailrace.Client(cluster.address) as client,
        ranks(cluster.address, 8) as bridges,
    ):
        results = client.submit({"last": client.array("e")["x"].max()}).results("last", timeout=PATIENCE_S)
        hot, cold = table(2_500_000), table(100)

        def step():
            assert all(bridge.wait_for_analysis(PATIENCE_S) for bridge in bridges)
            for bridge in bridges:
                bridge.put({"e": hot if bridge.rank < 4 else cold, "phi": np.ones(1)})
            return next(results)

        assert [step().value for _ in range(3)] == [2_499_999] * 3
