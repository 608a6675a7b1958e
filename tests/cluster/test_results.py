import pickle
import subprocess
import sys

import pytest

import tailrace
from tests.cluster.commands import one_rank
from tests.cluster.test_benchmarks import benchmark

CRASHES = """import os, sys, tailrace
bridge = tailrace.Bridge(sys.argv[1], rank=0, size=1, arrays={"x": tailrace.Block((2,), (0,), (2,), "f8")})
assert bridge.wait_for_analysis()
bridge.put({"x": [1.0, 2.0]}).wait()
os._exit(1)
"""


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


@pytest.mark.parametrize(("error", "kept"), [(KeyboardInterrupt, [1, 2, 3]), (ImportError, [1, 3])])
def test_an_interrupt_loses_no_result_and_an_error_only_its_own(cluster, client, monkeypatch, error, kept):
    with one_rank(cluster.address) as put:
        job = client.submit({"top": client.array("phi").max(axis=(1, 2))})
        for value in (1.0, 2.0, 3.0):
            put(value)

    def load(value):
        if (loaded := pickle._loads(value)) == 2:
            raise error
        return loaded

    results = job.results("top")
    with monkeypatch.context() as patch, pytest.raises(error):
        patch.setattr(pickle, "loads", load)
        results.to_pandas()
    assert list(results.to_pandas().value.dropna()) == kept


def test_the_analyst_hears_once_that_the_simulation_crashed(caplog):
    with (
        tailrace.LocalCluster(1, rank_timeout=0.5) as cluster,
        tailrace.Client(cluster.address) as client,
        subprocess.Popen([sys.executable, "-c", CRASHES, cluster.address]),
    ):
        x = client.array("x")
        job = client.submit({"low": x.min(axis=1), "high": x.max(axis=1)}, name="doomed")
        assert [[each.value for each in job.results(name)] for name in job.analyses] == [[1], [2]]
    assert caplog.messages.count("The run of job 'doomed' was aborted: rank 0 vanished") == 1


def test_the_benchmark_of_the_interfaces_checks_its_answers():
    assert "to_xarray" in benchmark("interfaces pictures --small --repeats 1")
