"""The language on real processes, against NumPy on the assembled arrays."""

import importlib
import itertools
import sys

import cloudpickle
import dask
import dask.array as da
import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal
from sklearn.decomposition import PCA

import tailrace
from tests.cluster.playing import published, run, values

RNG = np.random.default_rng(3)
PHI = RNG.standard_normal((12, 9, 10, 8), np.float32)
UNEVEN = {"phi": ([2, 7], [3], 2)}
SPACE = (1, 2, 3)


def test_numpy_code_gives_numpys_answers(cluster, client):
    def formulas(x):
        return {
            "slices": x[:, -2:0:-3, 4, ..., None, 1::2],
            "ufuncs": np.where(x > 0, np.exp(-x), np.hypot(x, x[:, ::-1]))[:, 3:],
            "reductions": x.std(axis=(1, 3)) / np.ptp(x, axis=(1, 3)),
            "transform": np.fft.fft2(x, axes=(1, 3))[:, :3],
            "border": np.gradient(x, 0.1, axis=2) + np.roll(x, 3, axis=1),
            "order": np.median(x, axis=1),
        }

    with run(cluster, {"phi": PHI}, UNEVEN) as ranks:
        job = client.submit(formulas(client.array("phi")))
        ranks.put(3)
    results = published(job)
    for name, expected in formulas(PHI[:3]).items():
        assert_allclose(values(results[name]), expected, rtol=1e-5, atol=1e-5, err_msg=name)


def test_densities_near_1e19_keep_their_fluctuations(cluster, client):
    density = (1e19 * (2 + 2e-3 * PHI * np.linspace(1, 2, 8))).astype("f4")
    with run(cluster, {"phi": density}, UNEVEN) as ranks:
        n = client.array("phi")
        job = client.submit(
            {
                "std": n.std(axis=SPACE),
                "square": (n * n).mean(axis=SPACE),
                "rate": tailrace.derivative(n),
                "exact": tailrace.incremental_pca(n, 3, 3),
                "pod": tailrace.incremental_pca(n, 3),
            }
        )
        ranks.put(8, times=1e-6 * np.arange(8))
    results, wide = (
        {name: values(results) for name, results in published(job).items()},
        density[:8].astype(float),
    )
    assert_allclose(results["std"], wide.std(axis=SPACE), rtol=1e-9)
    assert_allclose(results["square"], (wide * wide).mean(axis=SPACE), rtol=1e-12)
    assert_allclose(results["rate"], np.diff(wide, axis=0) / 1e-6, rtol=1e-6)
    for name, rows in ("exact", wide.reshape(-1, 8)), ("pod", wide.reshape(8, -1)):
        batch = PCA(3, svd_solver="full").fit(rows)
        assert_allclose(results[name][-1].explained_variance, batch.explained_variance_, rtol=1e-5)
        assert_allclose(results[name][-1].components, batch.components_, atol=1e-4)


def test_time_slices_choose_steps_and_only_those_send(cluster, client):
    with run(cluster, {"phi": PHI}, UNEVEN) as ranks:
        x = client.array("phi")[:, 4, 5, 6]
        job = client.submit({"window": x[3:10:3], "twice": (x - x.lag(1))[::2][1:4], "one": x[7:8]})
        sent = ranks.put(12)
    results, series = published(job), PHI[:, 4, 5, 6]
    assert np.flatnonzero(sent).tolist() == [2, 3, 4, 6, 7, 9]
    assert [(result.step, result.value) for result in results["window"]] == [
        (n, series[n]) for n in (3, 6, 9)
    ]
    assert [(result.step, result.value) for result in results["one"]] == [(7, series[7])]
    assert [result.step for result in results["twice"]] == [2, 4, 6]
    assert values(results["twice"]) == [series[4] - series[2], series[6] - series[4]]


def test_two_jobs_with_overlapping_strides_share_their_bytes(cluster, client):
    keys = np.s_[:, 1:, ::2, ::3], np.s_[:, ::2, ::3, 1::2]
    read = np.zeros(PHI[:1].shape, bool)
    read[keys[0]] = read[keys[1]] = True
    with run(cluster, {"phi": PHI}, UNEVEN) as ranks:
        phi = client.array("phi")
        jobs = [client.submit({"x": (2 * phi)[key]}) for key in keys]
        sent = ranks.put(3)
    assert sent == [4 * read.sum()] * 3
    for job, key in zip(jobs, keys, strict=True):
        assert job.contract.nbytes == PHI[:1][key].nbytes
        assert_array_equal(values(published(job)["x"]), 2 * PHI[:3][key])


def test_a_later_job_reads_a_static_mesh_and_a_sparse_array(cluster, client):
    phi, mesh = np.tile(PHI, (20, 1, 1, 1)), RNG.random((9, 10, 1))
    arrays, splits = {"phi": phi, "n": -phi, "mesh": mesh}, {**UNEVEN, "n": (2,), "mesh": (1, 3)}
    with run(cluster, arrays, splits, static=["mesh"], every={"n": 3}) as ranks:
        ranks.put(4, admitted=False)
        x, n, volume = map(client.array, arrays)
        job = client.submit({"particles": (n * volume).sum(axis=SPACE), "both": (x + n.lag(1))[:, 0]})
        ranks.put(12)
    results = published(job)
    assert [result.step for result in results["particles"]] == [6, 9, 12, 15]
    assert_allclose(values(results["particles"]), -(phi[6:16:3] * mesh).sum(axis=SPACE))
    assert_array_equal(values(results["both"]), np.diff(phi[6:16:3, 0], axis=0))


def test_an_alert_names_the_global_place_through_reversals_and_transposes(cluster, client):
    phi = PHI.copy()
    phi[1, 6, 2, 5], phi[2, 0, 8, 1], phi[3, 8, 4, 7] = 50, -60, np.nan
    with run(cluster, {"phi": phi}, UNEVEN) as ranks:
        x = client.array("phi")[:, ::-2, ::2, :0:-1].transpose(0, 3, 1, 2)
        job = client.submit(
            {"levels": tailrace.alert(x, 9, -9), "rate": tailrace.alert(tailrace.derivative(x), below=-55)}
        )
        ranks.put(4)
    levels, rates = map(values, published(job).values())
    assert [level.count for level in levels] == [0, 1, 1, 1]
    assert [level.index for level in levels[1:]] == [(6, 2, 5), (0, 8, 1), (8, 4, 7)]
    assert [rate.index for rate in rates if rate.fired] == [(0, 8, 1), (8, 4, 7)]


def test_a_failed_step_counts_for_a_lag_and_not_for_a_scan(cluster, client):
    def fragile(step):
        if step == 2:
            raise ArithmeticError("two")
        return step

    def add(total, step):
        return total + step, total + step

    arrays = {"count": np.arange(5), "large": np.arange(5)[:, None].repeat(1 << 18, axis=1)}
    with run(cluster, arrays, {"count": (), "large": (1,)}) as ranks:
        checked = client.array("count").map(fragile, elementwise=True)
        job = client.submit(
            {
                "leased": (10 * checked[:, None] + client.array("large").lag(1)).max(axis=1),
                "carried": 10 * checked + client.array("count").lag(1),
                "scan": tailrace.scan(add, 0, checked),
            }
        )
        ranks.put(5)
    results = published(job)
    assert [result.value for result in results["leased"]] == [None, 10, None, 32, 43]
    assert [result.value for result in results["carried"]] == [None, 10, None, None, 43]
    assert [result.status for result in results["carried"]] == ["warmup", "ok", "failed", "warmup", "ok"]
    assert [result.value for result in results["scan"]] == [0, 1, None, 4, 8]
    assert results["scan"][2].reason.startswith("ArithmeticError: two (")


def test_large_state_can_be_updated_in_place(cluster, client):
    def absorb(state, step):
        state["sum"] += step.sum()
        return state

    def update(state, step):
        state = dask.delayed(absorb)(dask.delayed(dict)(sum=state), step)["sum"]
        return da.from_delayed(state, (300_000,), float), state[-1]

    with run(cluster, {"phi": PHI}, UNEVEN) as ranks:
        job = client.submit({"x": tailrace.scan(update, np.zeros(300_000), client.array("phi"))})
        ranks.put(4)
    assert_allclose(values(published(job)["x"]), PHI[:4].sum(axis=SPACE).cumsum(), rtol=1e-5)


def test_what_cannot_work_is_refused_and_the_run_goes_on(cluster, client, tmp_path, monkeypatch):
    (installed := tmp_path / "site-packages").mkdir()
    (installed / "my_physics.py").write_text("def double(x):\n    return 2 * x\n")
    monkeypatch.syspath_prepend(installed)
    module = importlib.import_module("my_physics")
    monkeypatch.setitem(sys.modules, "my_physics", module)
    with run(cluster, {"phi": PHI}, UNEVEN) as ranks:
        phi = client.array("phi")
        with pytest.raises(KeyError, match=r"no array 'psi'; it has \['phi'\]"):
            client.array("psi")
        with pytest.raises(ValueError, match=r"'outer'.*at most 64 MiB.*reduce it"):
            client.submit({"outer": phi[..., None] * np.ones(20_000)})
        with pytest.raises(tailrace.JobRefused, match="module 'my_physics' is missing on the workers"):
            client.submit({"x": phi.map_blocks(module.double)}, name="mine")
        cloudpickle.register_pickle_by_value(module)
        swelling = phi.map(dask.delayed(lambda step: np.zeros(9 << 20)))
        job = client.submit({"x": phi.map_blocks(module.double), "swelling": swelling}, name="mine")
        ranks.put(1)
    results = published(job)
    assert_array_equal(values(results["x"]), 2 * PHI[:1])
    assert results["swelling"][0].status == "failed"
    assert "72.0 MiB" in results["swelling"][0].reason


def test_a_job_outlives_its_client_and_can_be_resumed_and_cancelled(cluster, client):
    with run(cluster, {"phi": PHI}, UNEVEN) as ranks:
        with tailrace.Client(cluster.address) as first:
            first.submit({"peak": first.array("phi").max(axis=SPACE)}, name="night")
        ranks.put(5)
        job = client.job("night")
        resumed = job.results("peak", start=3, timeout=60)
        assert values(list(itertools.islice(resumed, 2))) == list(PHI[3:5].max(axis=SPACE))
        job.cancel()
        assert values(list(resumed)) == []
        assert values(published(job)["peak"]) == list(PHI[:5].max(axis=SPACE))


def test_ten_jobs_come_and_go_without_a_skip(cluster, client):
    phi = np.tile(PHI, (10, 1, 1, 1))
    with run(cluster, {"phi": phi}, {"phi": (2,)}) as ranks:
        x, jobs = client.array("phi"), []
        for n in range(10):
            jobs.append(client.submit({"x": x[:, n % 9, n]}))
            ranks.put(2)
        ranks.put(40)
        for job in jobs[1:]:
            job.cancel()
            ranks.put(2)
    results = [published(job)["x"] for job in jobs]
    assert [result.step for result in results[0]] == list(range(78))
    for n, own in enumerate(results):
        assert_array_equal(values(own), phi[own[0].step : own[-1].step + 1, n % 9, n])


def test_analyses_of_one_transform_publish_apart_and_outlive_a_worker():
    phi = np.random.default_rng(0).standard_normal((6, 12, 8, 8), np.float32)
    phi[2, 0, 0, 0] = 1e4

    def checked(peak):
        if peak > 1e6:
            raise ValueError("too high")
        return peak

    def power(x):
        return abs(np.fft.rfft(x, axis=1)) ** 2

    with tailrace.LocalCluster(workers=3) as cluster, tailrace.Client(cluster.address) as client:
        with run(cluster, {"phi": phi}, {"phi": ([2, 7], 2)}) as ranks:
            x = client.array("phi")
            analyses = {
                "spectrum": power(x).mean(axis=(2, 3)),
                "fussy": power(x).max(axis=SPACE).apply(checked, shape=(), dtype=float),
                "plain": x.max(axis=SPACE),
                "alert": tailrace.alert(power(x), above=1e6),
                "calm": power(x).min(axis=SPACE).apply(lambda least: least, shape=(), dtype=float),
                "growth": tailrace.derivative(power(x).sum(axis=SPACE)),
            }
            job = client.submit(analyses)
            ranks.put(3)
            cluster.workers[0].kill()
            ranks.put(3)
        results = published(job)
        assert (
            [analysis.name for analysis in client.status().jobs[0].analyses] == job.analyses == list(analyses)
        )
        assert len(job.spec.analyses) == 4  # The lag of "growth" is state, so that runs apart.
    exact = power(phi.astype(float))
    assert all([result.step for result in series] == list(range(6)) for series in results.values())
    assert_allclose(values(results["spectrum"]), exact.mean(axis=(2, 3)), rtol=1e-4)
    assert_allclose(values(results["growth"]), np.diff(exact.sum(axis=SPACE)), rtol=1e-2)
    assert_allclose(values(results["calm"]), exact.min(axis=SPACE), atol=1e-3)
    assert [alert.fired for alert in values(results["alert"])] == [step == 2 for step in range(6)]
    assert [result.status for result in results["fussy"]] == ["ok", "ok", "failed", "ok", "ok", "ok"]
    assert "too high" in results["fussy"][2].reason


def test_a_large_lag_shares_its_transform_and_outlives_a_worker():
    phi = np.random.default_rng(0).standard_normal((6, 12, 160, 160))

    def power(x):
        return abs(np.fft.rfft(x, axis=1)) ** 2

    with tailrace.LocalCluster(workers=3) as cluster, tailrace.Client(cluster.address) as client:
        with run(cluster, {"phi": phi}, {"phi": ([2, 7], 2)}) as ranks:
            x = client.array("phi")
            growth = tailrace.derivative(power(x)).max(axis=SPACE)
            job = client.submit({"spectrum": power(x).mean(axis=(2, 3)), "growth": growth})
            ranks.put(3)
            cluster.workers[0].kill()
            ranks.put(3)
        assert len(job.spec.analyses) == 1
        assert_allclose(values(published(job)["growth"]), np.diff(power(phi), axis=0).max(axis=SPACE))


def test_results_become_tables(cluster, client):
    with run(cluster, {"phi": PHI}, UNEVEN) as ranks:
        phi = client.array("phi")
        job = client.submit(
            {"rate": tailrace.derivative(phi)[:, 0, 0], "blobs": tailrace.alert(phi, above=2)}, name="<a>"
        )
        ranks.put(4, times=[0, 2, 4, 6])
    frame, dataset = job.results("blobs").to_pandas(), job.results("rate").to_xarray()
    assert frame["count"].tolist() == (PHI[:4] > 2).sum(axis=SPACE).tolist()
    assert dataset.time.values.tolist() == [0, 2, 4, 6]
    assert_array_equal(dataset.value, np.diff(PHI[:4, 0, 0], axis=0, prepend=np.float32("nan")) / 2)
    assert "&lt;a&gt;" in job.contract._repr_html_()
