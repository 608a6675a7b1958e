import asyncio
import pickle
import subprocess
import sys

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import tailrace
from tailrace.net.calls import Caller
from tailrace.protocol.wire.messages import Poll
from tests.cluster import playing
from tests.cluster.commands import one_rank, run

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


def test_tables_of_the_results_so_far_wait_for_no_step(cluster, client):
    with one_rank(cluster.address) as put:
        job = client.submit({"top": client.array("phi").max(axis=(1, 2))})
        results, run_id = job.results("top"), client.status().run.id
        assert results.to_pandas(wait=False).empty
        for count in (1, 2):
            assert next(job.results("top", start=put(count))).run == run_id
            assert list(results.to_xarray(wait=False).value.dropna("step")) == [1, 2][:count]
    assert list(results.to_pandas(wait=False).value.dropna()) == [1, 2]


def test_a_value_that_comes_in_slices_is_whole(cluster, client):
    fields = np.random.default_rng(0).random((2, 500, 401))
    with one_rank(cluster.address, fields.shape[1:]) as put:
        job = client.submit({"all": client.array("phi")[::2]})
        steps = [put(fields[0]), put(fields[0] + 1), put(fields[1])]
    expected = [
        field
        for step, field in zip(steps, [fields[0], fields[0] + 1, fields[1]], strict=True)
        if step % 2 == 0
    ]
    assert_array_equal([result.value for result in job.results("all") if result.status == "ok"], expected)


def test_a_reader_that_cannot_reach_the_coordinator_reads_from_the_second(cluster, client, monkeypatch):
    with one_rank(cluster.address) as put:
        job = client.submit({"top": client.array("phi").max(axis=(1, 2))})
        results = (result.value for result in job.results("top", timeout=60) if result.status == "ok")
        ask, asked = Caller.ask, []

        async def cut_off_from_the_first(caller, address, question, *rest, **options):
            if isinstance(question, Poll):
                asked.append(address)
                if address == asked[0]:
                    raise tailrace.ClusterError("no route")
            return await ask(caller, address, question, *rest, **options)

        monkeypatch.setattr(Caller, "ask", cut_off_from_the_first)
        for value in (1.0, 2.0):
            put(value)
            assert next(results) == value
    assert list(results) == []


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
        assert [[result.value for result in job.results(name)] for name in job.analyses] == [[1], [2]]
        code, out, err = run("watch", cluster.address, "doomed")
    assert (code, len(out.splitlines())) == (1, 2)
    assert "rank 0 vanished" in err and job.ending == "aborted"
    assert caplog.messages.count("The run of job 'doomed' was aborted: rank 0 vanished") == 1


def test_a_value_that_comes_in_slices_may_have_nan_as_its_time(cluster, client):
    field = np.arange(200_000.0)
    arrays = {"x": tailrace.Block(field.shape, (0,), field.shape, float)}
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=arrays) as bridge:
        job = client.submit({"all": client.array("x")})
        assert bridge.wait_for_analysis(60)
        bridge.put({"x": field}, time=np.nan).wait(60)
    (result,) = job.results("all", timeout=60)
    assert np.isnan(result.time) and np.array_equal(result.value, field)


def test_a_name_may_be_one_of_numpys_strings(cluster, client):
    (name,) = np.array(["ion"])
    with one_rank(cluster.address) as put:
        top = client.array("phi").max(axis=(1, 2))
        jobs = [
            client.submit({name: tailrace.steer(name, top)}, name=name),
            client.submit(lambda arrays: {name: tailrace.time_average(arrays["phi"][:, 0, 0], version=name)}),
        ]
        client.steer(name, 1.0)
        step = put(3.0)
        assert [next(job.results(name, start=step, timeout=60)).value for job in jobs] == [3, 3]


PHI = np.arange(4.0)[:, None] + np.zeros(6)


@pytest.mark.parametrize("is_recipe", [False, True])
def test_async_for_leaves_the_loop_free_and_a_cancellation_loses_no_result(cluster, client, is_recipe):
    def analyses(simulation):
        return {"peak": simulation["phi"].max(axis=1)}

    async def rest():
        return [result.value async for result in results]

    with playing.run(cluster, {"phi": PHI}, {"phi": (2,)}) as ranks:
        job = client.submit(analyses if is_recipe else analyses({"phi": client.array("phi")}))
        results = job.results("peak")
        with pytest.raises(TimeoutError):
            asyncio.run(asyncio.wait_for(anext(results), 0.2))
        with pytest.raises(TimeoutError):
            asyncio.run(anext(job.results("peak", timeout=0.1)))
        ranks.put(4)
        assert next(results).value == 0
    assert next(job.results("peak", start=3)).value == 3
    job.cancel()
    assert asyncio.run(rest()) == [1, 2, 3]


def test_a_rolled_axis_is_not_described_as_a_range_of_the_simulations_indices(cluster, client):
    with one_rank(cluster.address):
        job = client.submit({"rolled": np.roll(client.array("phi"), 3, axis=2)})
        assert job.schema("rolled").origin == ((0, 0, 8, 1), None)
