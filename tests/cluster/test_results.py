import pytest

from tests.cluster.commands import one_rank
from tests.cluster.test_benchmarks import benchmark


def test_a_table_that_was_cut_short_loses_no_row(cluster, client):
    with one_rank(cluster.address) as put:
        job = client.submit({"top": client.array("phi").max(axis=(1, 2))})
        put(1.0)
        next(job.results("top"))
        results = job.results("top", timeout=1)
        with pytest.raises(TimeoutError):
            results.to_pandas()
        put(2.0)
    list(job.results("top"))
    assert list(results.to_pandas().value.dropna()) == [1, 2]
    assert list(results.to_xarray().value.dropna("step")) == [1, 2]


def test_the_benchmark_of_the_interfaces_checks_its_answers():
    assert "to_xarray" in benchmark("interfaces pictures --small --repeats 1")
