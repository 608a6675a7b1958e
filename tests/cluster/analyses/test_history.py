"""The page on time, on real processes."""

import numpy as np
from numpy.testing import assert_allclose

import tailrace
from tests.cluster.manual.test_docs import example
from tests.cluster.playing import published, run, values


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
        results = {name: values(each) for name, each in published(job).items()}
    spectra = [abs(np.fft.rfft(phi[n - 8 : n, 3, 0, 0])) for n in (8, 10, 12)]
    assert_allclose(results["spectrum"], spectra, rtol=1e-5)
    peaks = abs(phi).max(axis=(1, 2, 3))
    assert_allclose(results["rise"], peaks[5:] - peaks[:-5])
    assert_allclose(
        results["fluctuation"][-1], (phi[-1] - np.trapezoid(phi, times, axis=0) / times[-1]).std()
    )
    assert_allclose(results["leased"], [phi[n - 8 : n].mean(0).max() for n in range(8, 13)], rtol=1e-5)
