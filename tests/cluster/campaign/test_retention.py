"""What a recipe's readers get once the cluster has had more jobs and runs than it retains."""

import pytest

import tailrace
from tailrace.client.feed.listings import RECENT_RUNS
from tailrace.scheduler.jobs.registry import RETAINED_JOBS
from tests.cluster.batch_jobs import bridge_at, put, simulate


@pytest.fixture
def job(client):
    job = client.submit(lambda arrays: {"x": arrays["u"][:, 0]})
    yield job
    job.cancel()


def test_other_jobs_do_not_push_out_the_earlier_runs_of_a_living_recipe(cluster, client, job):
    simulate(cluster.address, range(2))
    with bridge_at(cluster.address, 2) as bridge:
        put(bridge, [2])
        for _ in range(RETAINED_JOBS + 1):
            client.submit({"look": client.array("u")[:, 1]}).cancel()
    assert list(job.results("x", timeout=60).to_pandas().value) == [0, 1, 2]


def test_a_reader_is_told_of_the_runs_that_are_gone_and_reads_on(cluster, job):
    def read(results):
        steps = []
        while stop - 1 not in steps:
            try:
                steps.append(next(results).step)
            except tailrace.ResultsMissed as missed:
                steps += missed.steps
        return steps

    with bridge_at(cluster.address, 0) as bridge:
        put(bridge, [0])
        assert next(behind := job.results("x", timeout=60)).step == 0
        put(bridge, [1])
    for step in range(2, stop := max(RECENT_RUNS, RETAINED_JOBS) + 5):
        simulate(cluster.address, [step])
    assert read(behind) == list(range(1, stop))
    assert read(job.results("x", timeout=60)) == list(range(stop))
    with pytest.raises(tailrace.ResultsMissed, match="steps 0 to"):
        job.results("x", timeout=60).to_pandas()


@pytest.mark.slow
def test_a_table_misses_no_row_that_a_later_run_has_superseded(cluster, job):
    for base in range(RETAINED_JOBS + 2):
        simulate(cluster.address, range(2), base=base)
    assert list(job.results("x", timeout=60).to_pandas().value) == [base, base + 1]
