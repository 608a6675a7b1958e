"""The page on time, on real processes."""

import time
from itertools import groupby

import numpy as np
from numpy.testing import assert_allclose

import tailrace
from tests.cluster.manual.test_docs import example
from tests.cluster.playing import published, run, values
from tests.system import PATIENCE_S


def test_lags_windows_and_averages_outlive_a_worker():
    phi = np.random.default_rng(0).standard_normal((12, 40, 32, 32), np.float32)
    times = np.arange(12.0) ** 1.5
    with tailrace.LocalCluster(workers=3) as cluster, tailrace.Client(cluster.address) as client:
        with run(cluster, {"phi": phi}, {"phi": ([2, 17], 2)}) as ranks:
            names = {"np": np, "tailrace": tailrace, "phi": client.array("phi")}
            exec(example("docs/language.md", '"fluctuation"'), names)
            leased = names["phi"].window(8).mean(axis=1).max(axis=(1, 2, 3))
            job = client.submit(names["analyses"] | {"leased": leased})
            ranks.put(6, times)
            cluster.workers[0].kill()
            ranks.put(6, times)
        results = {name: values(results) for name, results in published(job).items()}
    spectra = [abs(np.fft.rfft(phi[n - 8 : n, 3, 0, 0])) for n in (8, 10, 12)]
    assert_allclose(results["spectrum"], spectra, rtol=1e-5)
    peaks = abs(phi).max(axis=(1, 2, 3))
    assert_allclose(results["rise"], peaks[5:] - peaks[:-5])
    assert_allclose(
        results["fluctuation"][-1], (phi[-1] - np.trapezoid(phi, times, axis=0) / times[-1]).std()
    )
    assert_allclose(results["leased"], [phi[n - 8 : n].mean(0).max() for n in range(8, 13)], rtol=1e-5)


def test_states_of_several_megabytes_a_rank_outlive_a_worker():
    phi = np.random.default_rng(0).standard_normal((8, 3, 600_000), np.float32)
    times = np.arange(8.0) ** 1.5
    with tailrace.LocalCluster(workers=3) as cluster, tailrace.Client(cluster.address) as client:
        with run(cluster, {"phi": phi}, {"phi": (3,)}) as ranks:
            x = client.array("phi")
            total = tailrace.scan(lambda total, step: (total + step,) * 2, np.zeros_like, x)
            job = client.submit({"mean": tailrace.time_average(x), "total": total})
            ranks.put(4, times)
            cluster.workers[0].kill()
            ranks.put(4, times)
        results = {name: values(rows) for name, rows in published(job).items()}
    assert_allclose(
        results["mean"][-1], np.trapezoid(phi.astype(float), times, axis=0) / times[-1], atol=1e-12
    )
    np.testing.assert_array_equal(results["total"], phi.cumsum(axis=0))


def test_a_large_average_keeps_every_bit_through_a_crash_at_each_length_of_its_logs():
    """The logs of the lost worker's four ranks all differ in length."""
    phi = np.random.default_rng(0).standard_normal((14, 8, 270_000), np.float32)
    times = np.arange(14.0) ** 1.5
    with tailrace.LocalCluster(workers=2) as cluster, tailrace.Client(cluster.address) as client:
        with run(cluster, {"phi": phi}, {"phi": (8,)}) as ranks:
            job = client.submit({"mean": tailrace.time_average(client.array("phi"))})
            ranks.put(7, times)
            cluster.workers[0].kill()
            ranks.put(7, times)
        means = values(published(job)["mean"])
    undisturbed = tailrace.evaluate(lambda x: {"mean": tailrace.time_average(x["phi"])}, {"phi": phi}, times)
    np.testing.assert_array_equal(means, values(undisturbed["mean"]))


PERIOD_S, LENGTH, STEPS = 0.03, 6, 200


def test_a_window_fills_again_and_again_beside_a_slow_analysis_of_its_job(cluster, client):
    def slow(block):
        time.sleep(2 * PERIOD_S * (block.size > 1))
        return block

    block = tailrace.Block((8,), (0,), (8,), "int64")
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays={"x": block}, buffer_bytes=256) as bridge:
        x = client.array("x")
        window, dawdler = x[:, 0].window(LENGTH), x.map_blocks(slow, dtype="int64").sum(axis=1)
        job = client.submit({"window": window, "slow": dawdler})
        assert bridge.wait_for_analysis(PATIENCE_S)
        for step in range(STEPS):
            bridge.put({"x": np.full(8, step)}, wait=False)
            time.sleep(PERIOD_S)
    results = published(job)["window"]
    for result in (result for result in results if result.status == "ok"):
        assert list(result.value) == list(range(result.step + 1 - LENGTH, result.step + 1))
    stretches = [status for status, _ in groupby(result.status for result in results)]
    assert stretches[stretches.index("skipped") :].count("ok") >= 3
