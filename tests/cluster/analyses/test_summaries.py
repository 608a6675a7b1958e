"""Ranks that send summaries and narrower floats, on a cluster of real processes."""

import numpy as np
from numpy.testing import assert_array_equal

import tailrace
from tailrace.bridge.arrays import cutting
from tailrace.protocol.arrays.summaries import SUMMARY
from tests.cluster.playing import published, run, values
from tests.system import PATIENCE_S

PHI = np.random.default_rng(0).normal(size=(9, 40, 30, 20)).round(1)
PHI[4, 17, 3, 2] = np.nan
ALL = (1, 2, 3)


def assert_alerts(results, fields, level):
    for result in results:
        alert, sizes = result.value, abs(fields[result.step])
        assert alert.count == np.count_nonzero(~(sizes <= level))
        assert alert.index == np.unravel_index(sizes.argmax(), sizes.shape)
        assert_array_equal(alert.peak, sizes.max())


def test_what_is_sent_follows_the_jobs_and_the_results_do_not(cluster, client):
    with run(cluster, {"phi": PHI}, {"phi": ([7, 30], 2)}) as ranks:
        x = client.array("phi")
        watch = client.submit(
            {"alert": tailrace.alert(abs(x), above=3), "low": x.min(axis=ALL)}, name="watch"
        )
        assert ranks.put(2) == [6 * 2 * SUMMARY.size] * 2 == [watch.contract.nbytes] * 2
        assert all(bridge.statistics().sent_bytes == 2 * 2 * SUMMARY.size for bridge in ranks.bridges)
        narrow = client.submit({"x": x.astype("float32")}, name="narrow", priority=-1)
        assert ranks.put(3)[-1] == PHI[0].nbytes // 2 + watch.contract.nbytes
        many = client.submit({str(n): tailrace.alert(abs(x), above=n) for n in range(5)}, name="many")
        assert ranks.put(4)[-1] == PHI[0].nbytes
    results = published(watch)
    assert_array_equal(values(results["low"]), PHI.min(axis=ALL))
    assert_alerts(results["alert"], PHI, 3)
    narrowed = published(narrow)["x"]
    assert_array_equal(values(narrowed), PHI[narrowed[0].step :].astype("float32"), strict=True)
    for level, found in published(many).items():
        assert found[-1].step == len(PHI) - 1
        assert_alerts(found, PHI, int(level))


def test_put_makes_no_pass_over_a_lent_block_for_a_summary(cluster, client, monkeypatch):
    in_put, gather = [], cutting._native.gather
    monkeypatch.setattr(cutting._native, "gather", lambda *given: in_put.append(given[2]) or gather(*given))
    block = tailrace.Block(PHI.shape[1:], (0, 0, 0), PHI.shape[1:], "float64")
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays={"phi": block}) as bridge:
        job = client.submit({"alert": tailrace.alert(abs(client.array("phi")[:, :30]), above=3)})
        for step, field in enumerate(PHI):
            assert bridge.wait_for_analysis(PATIENCE_S)
            lent = bridge.buffer("phi", "CF"[step % 2])
            lent[...] = field
            assert bridge.put({"phi": lent}).wait(PATIENCE_S) == "accepted"
    assert in_put == [False] * len(PHI)
    alerts = published(job)["alert"]
    assert len(alerts) == len(PHI)
    assert_alerts(alerts, PHI[:, :30], 3)


def test_a_contract_counts_a_lagging_analysis_own_copy(cluster, client):
    with run(cluster, {"phi": np.ones((1, 1000, 500, 2))}, {"phi": (1, 1)}) as ranks:
        x = client.array("phi")
        job = client.submit({"sum": x.sum(axis=ALL), "change": (x - x.lag(3))[:, :500].sum(axis=ALL)})
        ranks.put(1)
        assert sum(bridge.statistics().sent_bytes for bridge in ranks.bridges) == job.contract.nbytes


def test_a_contract_shows_the_elements_that_an_alert_needs_because_of_other_jobs(cluster, client):
    with run(cluster, {"phi": PHI}, {"phi": (1,)}) as ranks:
        x, (bridge,) = client.array("phi"), ranks.bridges
        first = client.submit({"alert": tailrace.alert(x, above=0)})
        assert first.contract.nbytes == SUMMARY.size
        higher = [client.submit({"alert": tailrace.alert(x, above=level)}, priority=1) for level in (1, 2, 3)]
        assert bridge.wait_for_analysis(PATIENCE_S)
        receipt = bridge.put({"phi": PHI[0]})
        assert receipt.wait(PATIENCE_S) == "accepted"
        assert receipt.nbytes == sum(job.contract.nbytes for job in (first, *higher))
        assert receipt.distinct_bytes == first.contract.nbytes == PHI[0].nbytes


def test_packed_values_depend_on_no_other_job_and_on_nothing_that_is_sliced_off(cluster, client):
    phi = np.repeat(PHI[4:5], 4, axis=0)
    phi[..., 0] = 1e30
    inner = phi[0, ..., 1:]
    with run(cluster, {"phi": phi}, {"phi": ([7, 30], 2)}) as ranks:
        x = client.array("phi")
        packed = x.packed()[..., 1:]
        job = client.submit({"x": packed, "change": packed - packed.lag(1)})
        assert ranks.put(2) == [job.contract.nbytes] * 2
        assert inner.nbytes / 4 < job.contract.nbytes < inner.nbytes / 3.9
        assert "packed" in str(job.contract)
        error = (packed - x[..., 1:]).astype("float32")
        others = client.submit(
            {"whole": x.packed(), "error": error, "slope": np.diff(packed, axis=1)}, priority=1
        )
        ranks.put(2)
    results = published(job)
    first, *later = values(results["x"])
    assert_array_equal(later, [first] * 3)
    assert_array_equal(np.isnan(first), np.isnan(inner))
    assert 0 < np.nanmax(abs(first - inner)) <= 2**-15 * np.nanmax(abs(inner))
    assert_array_equal(results["change"][-1].value, 0 * first)
    of_others = published(others)
    assert_array_equal(of_others["error"][-1].value, (first - inner).astype("float32"))
    # A difference reads two slices, and each is packed by itself.
    slope, bound = of_others["slope"][-1].value, 2 * 2**-15 * np.nanmax(abs(inner))
    np.testing.assert_allclose(slope, np.diff(inner, axis=0), rtol=0, atol=bound)


def test_evaluate_shows_what_packing_does():
    found = tailrace.evaluate(lambda arrays: {"x": arrays["phi"].packed()}, {"phi": PHI[:2]})
    errors = abs(np.array([result.value for result in found["x"]]) - PHI[:2])
    assert 0 < errors.max() <= 2**-15 * abs(PHI[:2]).max()
