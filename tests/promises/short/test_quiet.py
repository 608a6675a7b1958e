"""Quiet: the scheduler's traffic per step does not grow with ranks or workers."""

import tailrace
from tailrace.net.stream.segments import OVERHEAD_BYTES
from tests.checker.judge import judge_loads
from tests.promises.traffic import CALM, load_with


def test_four_times_the_ranks_and_workers_cost_the_scheduler_no_more(tmp_path):
    loads = [load_with(workers, tmp_path / f"run{workers}", CALM, seconds=3) for workers in (2, 8)]
    assert loads[0].messages > 0
    assert not judge_loads(loads)


def test_a_client_that_asks_again_is_not_sent_the_placement_again():
    with tailrace.LocalCluster(workers=3) as cluster, tailrace.Client(cluster.address) as client:
        before = client.scheduler_statistics()
        assert not any(client.jobs() for _ in range(200))
        assert client.scheduler_statistics().bytes_out - before.bytes_out < 200 * (100 + OVERHEAD_BYTES)
