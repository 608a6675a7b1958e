"""Quiet: the scheduler's traffic per step does not grow with ranks or workers."""

import time

import tailrace
from tests.checker.field import Field
from tests.checker.judge import Load, judge_loads
from tests.promises.run import Run

PERIOD_S = 0.25
STEPS = 12


def load_with(workers, out) -> Load:
    field = Field(size=16 * workers, chunk_bytes=256)
    with tailrace.LocalCluster(workers=workers) as cluster, Run(cluster.address, out) as run:
        run.start_analyst("--only", "total", "alert")
        run.start_ranks(field=field, period_s=PERIOD_S)
        run.repaired(workers)
        with tailrace.Client(cluster.address) as client:
            first, before = run.steps_put(), client.scheduler_statistics()
            time.sleep(STEPS * PERIOD_S)
            steps, after = run.steps_put() - first, client.scheduler_statistics()
        run.finish()

    def per_step(unit):
        return (
            sum(getattr(after, name) - getattr(before, name) for name in (f"{unit}_in", f"{unit}_out"))
            / steps
        )

    return Load(field.size, workers, per_step("messages"), per_step("bytes"))


def test_four_times_the_ranks_and_workers_cost_the_scheduler_no_more(tmp_path):
    loads = [load_with(workers, tmp_path / f"run{workers}") for workers in (2, 8)]
    assert loads[0].messages > 0
    assert not judge_loads(loads)


def test_a_client_that_asks_again_is_not_sent_the_placement_again():
    with tailrace.LocalCluster(workers=3) as cluster, tailrace.Client(cluster.address) as client:
        before = client.scheduler_statistics()
        assert not any(client.jobs() for _ in range(200))
        assert client.scheduler_statistics().bytes_out - before.bytes_out < 200 * 100
