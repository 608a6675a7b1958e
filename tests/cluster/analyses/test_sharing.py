"""Analyses that share a pipeline, on real processes."""

import numpy as np
from numpy.testing import assert_allclose

import tailrace
from tests.cluster.playing import published, run, values

SPACE = (1, 2, 3)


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
        assert [each.name for each in client.status().jobs[0].analyses] == job.analyses == list(analyses)
        assert len(job.spec.analyses) == 3
    exact = power(phi.astype(float))
    assert all([result.step for result in each] == list(range(6)) for each in results.values())
    assert_allclose(values(results["spectrum"]), exact.mean(axis=(2, 3)), rtol=1e-4)
    assert_allclose(values(results["growth"]), np.diff(exact.sum(axis=SPACE)), rtol=1e-2)
    assert_allclose(values(results["calm"]), exact.min(axis=SPACE), atol=1e-3)
    assert [alert.fired for alert in values(results["alert"])] == [step == 2 for step in range(6)]
    assert [result.status for result in results["fussy"]] == ["ok", "ok", "failed", "ok", "ok", "ok"]
    assert "too high" in results["fussy"][2].reason
