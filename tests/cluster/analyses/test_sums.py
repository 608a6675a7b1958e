"""Ranks that send partial sums, on a cluster of real processes."""

import numpy as np
from numpy.testing import assert_allclose, assert_array_equal

import tailrace
from tests.cluster.playing import published, run, values
from tests.system import eventually

RNG = np.random.default_rng(0)
ONE_STEP = RNG.normal(size=(32, 36, 32, 32))
F = np.broadcast_to(ONE_STEP, (9, *ONE_STEP.shape))
"""Every step is the same, so the results must be the same to the bit, whoever has summed."""
JACOBIAN, SPEED = RNG.uniform(1, 2, (32, 1, 32, 1)), np.linspace(-3, 3, 32)[:, None]
ARRAYS = {"f": F, "jacobian": JACOBIAN}
SPLITS = {"f": (2, 1, 2, 1), "jacobian": (2, 1, 2, 1)}


def bytes_in_status(client):
    return sum(analysis.step_bytes for job in client.status().jobs for analysis in job.analyses)


def test_sums_count_once_through_a_kill_and_no_other_job_changes_a_bit():
    with tailrace.LocalCluster(workers=3) as cluster, tailrace.Client(cluster.address) as client:
        with run(cluster, ARRAYS, SPLITS, static=["jacobian"]) as ranks:
            f = client.array("f")
            flow = (f * client.array("jacobian") * SPEED).sum(axis=(3, 4))
            total = tailrace.scan(
                lambda total, x: (total + x,) * 2, lambda step: 0 * step, f.sum(axis=(3, 4))
            )
            job = client.submit({"flow": flow, "total": total})
            assert job.contract.arrays["f"].sent == "sums"
            assert ranks.put(2) == [job.contract.arrays["f"].nbytes] * 2 == [2 * 2 * 32 * 36 * 8] * 2
            change = client.submit({"change": abs(f - f.lag(1)).max(axis=(1, 2, 3, 4))}, name="change")
            assert ranks.put(3)[-1] == ONE_STEP.nbytes
            change.cancel()
            sums_bytes = ranks.put(2)[-1]
            eventually(lambda: bytes_in_status(client) == sums_bytes)
            cluster.workers[0].kill()
            assert ranks.put(2)[-1] == sums_bytes == job.contract.arrays["f"].nbytes
        results = published(job)
    flows = values(results["flow"])
    assert_allclose(flows[0], (ONE_STEP * JACOBIAN * SPEED).sum(axis=(2, 3)), rtol=1e-11)
    assert_array_equal(flows, [flows[0]] * len(F))
    assert_allclose(values(results["total"]), F.sum(axis=(3, 4)).cumsum(axis=0), rtol=1e-11)
