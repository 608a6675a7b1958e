"""Several lines of runs under one recipe, whose states have to share the workers' memory."""

import pytest

import tailrace
from tests.cluster.batch_jobs import put
from tests.cluster.campaign.test_adopting import no_job_is_left  # noqa: F401
from tests.cluster.campaign.test_coverage import count, submit
from tests.reasons import without_parent

ARRAYS = {"u": tailrace.Block((2,), (0,), (2,), "float64")}


def bridge_of(cluster, name, first_step=0):
    return tailrace.Bridge(
        cluster.address, rank=0, size=1, arrays=ARRAYS, first_step=first_step, simulation=name
    )


def results_of(cluster, job, name, steps):
    """Every second step is a checkpoint."""
    with bridge_of(cluster, name, steps[0]) as bridge:
        put(bridge, steps)
    return list(job.latest().results("x", timeout=30))


def test_a_newcomer_without_a_place_gets_its_results_and_is_told_once(cluster, client, caplog):
    job = submit(client, count)
    for name in "ABC":
        assert results_of(cluster, job, name, range(5))[0].reason == ""
    assert "cannot be restarted" not in caplog.text
    with bridge_of(cluster, "D") as bridge:
        put(bridge, range(3))
        bridge.redistribute(ARRAYS)
        put(bridge, range(3, 5))
    first, *others = (result for leg in job.runs()[-2:] for result in leg.results("x", timeout=30))
    assert all(word in first.reason for word in ("cannot be restarted", "--keep", "job.forget(run)"))
    assert [(result.value, result.reason) for result in others] == [(n, "") for n in range(2, 6)]
    assert "cannot be restarted" in caplog.text
    for name, step in ("A", 2), ("B", 4), ("C", 4):
        (result,) = results_of(cluster, job, name, [step])
        assert (result.value, result.since, without_parent(result.reason)) == (step + 1, 0, "")


@pytest.mark.parametrize("release", ["save", "forget"])
def test_a_place_that_comes_free_during_a_run_keeps_its_later_checkpoints(cluster, client, tmp_path, release):
    job = submit(client, count)
    runs = [results_of(cluster, job, name, range(4))[0].run for name in "ABC"]
    with bridge_of(cluster, "D") as bridge:
        put(bridge, range(2))
        job.save(tmp_path) if release == "save" else job.forget(runs[1])
        put(bridge, range(2, 7))
    results_of(cluster, job, "E", range(3))
    for name, step in ("D", 6), ("A", 2):
        (result,) = results_of(cluster, job, name, [step])
        assert (result.value, result.since) == (step + 1, 0)


def test_a_checkpoint_after_the_last_step_that_an_analysis_uses_counts_as_marked(cluster, client):
    job = submit(client, lambda u: count(u[::4]))
    for name in "ABCDEF":
        results_of(cluster, job, name, range(2))
    (result,) = results_of(cluster, job, "A", range(2, 5))
    assert (result.value, result.since) == (2, 0)
