"""An analysis that a replacement brings back in the middle of a run."""

import pytest

import tailrace
from tests.cluster.batch_jobs import bridge_at, put


def recipe_of(*names):
    """Only the analysis `c` has no state."""
    return lambda arrays: {
        name: arrays["u"][:, 0] if name == "c" else tailrace.time_average(arrays["u"][:, 0]) for name in names
    }


@pytest.mark.parametrize("between", "ac")
def test_an_analysis_that_was_removed_and_added_again_says_why_it_starts_afresh(cluster, client, between):
    firsts, steps = [], iter(range(10_000))
    with bridge_at(cluster.address, 0) as bridge:
        for names in ("ab", between, "ab"):
            job = client.submit(recipe_of(*names), name="edge", replace=True)
            results = job.results(names[-1], timeout=0.05)
            while True:  # The job before it still takes the steps that were promised to it.
                put(bridge, [next(steps) for _ in range(10)])
                try:
                    firsts.append(next(results))
                    break
                except TimeoutError:
                    continue
    job.cancel()
    assert [each.since for each in firsts] == [0, None if between == "c" else 0, firsts[2].step]
    assert [each.reason for each in firsts] == [
        "",
        "",
        f"the analysis starts afresh, since it has no state from before step {firsts[2].step}",
    ]
