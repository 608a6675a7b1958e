"""Steering values, from an analysis or a client to rank 0, on real processes."""

import ctypes
import os
import shlex
import sys

import numpy as np
import pytest

import tailrace
from tailrace.protocol.control.steering import MAX_NAMES
from tests.cluster.playing import published, run
from tests.promises.harness.company import gated
from tests.system import PATIENCE_S, eventually

FIELD = {"phi": np.arange(40.0)[:, None] * np.ones(6)}
SPLITS = {"phi": (3,)}
LETS_STEP_2_COMMIT = """import os, sys, time, tailrace
os.remove(sys.argv[2])
with tailrace.Client(sys.argv[1]) as client:
    while client.status().jobs[-1].analyses[0].committed < 3:
        time.sleep(0.05)
time.sleep(1)  # Only the rank could tell when its worker has passed the value on.
"""


def test_values_reach_rank_0_outlive_failures_and_end_with_their_run():
    with tailrace.LocalCluster(workers=3) as cluster, tailrace.Client(cluster.address) as client:
        with pytest.raises(tailrace.ClusterError, match="no simulation is running"):
            client.steer("dt", 0.5)
        with run(cluster, FIELD, SPLITS) as ranks:
            first, phi = ranks.bridges[0], client.array("phi")
            analyses = {
                "stop": tailrace.steer("stop", tailrace.alert(phi, above=4.5)["fired"]),
                "edge": tailrace.steer("edge", phi[:3, :2]),
            }
            job = client.submit(analyses)
            client.steer("dt", 0.5)
            ranks.put(4)
            eventually(lambda: np.array_equal(first.steering().get("edge"), [2, 2]))
            eventually(lambda: first.steering().get("stop") is False)
            assert ranks.bridges[1].steering() == {}

            cluster.workers[0].kill()
            cluster.restart_scheduler()
            ranks.put(2)
            eventually(lambda: first.steering()["stop"] is True)
            job.cancel()
            client.steer("modes", np.eye(2, dtype=">i4"))
            values = eventually(lambda: "modes" in first.steering() and first.steering())
            np.testing.assert_equal(values, {"stop": True, "edge": [2, 2], "dt": 0.5, "modes": np.eye(2)})
            assert [result.value for result in published(job)["stop"]] == [False] * 5 + [True]
        with run(cluster, FIELD, SPLITS) as ranks:
            client.array("phi")
            client.steer("fresh", 1)
            assert eventually(ranks.bridges[0].steering) == {"fresh": 1}


@pytest.mark.usefixtures("patient_bridges")
@pytest.mark.parametrize("asks_before_put", [False, True])
def test_a_solver_that_holds_the_gil_has_the_value_one_step_later(cluster, client, tmp_path, asks_before_put):
    with run(cluster, FIELD, {"phi": (1,)}) as ranks:
        (bridge,) = ranks.bridges
        bridge.put_timeout = 10
        gate = tmp_path / "gate"
        job = client.submit({"level": tailrace.steer("level", gated(client.array("phi"), gate).max(axis=1))})
        ranks.put(2)
        next(job.results("level", start=1, timeout=PATIENCE_S))
        gate.touch()
        assert bridge.wait_for_analysis()
        assert bridge.put({"phi": FIELD["phi"][7]}).wait(PATIENCE_S) == "accepted"
        assert bridge.steering().get("level") != 7
        command = shlex.join([sys.executable, "-c", LETS_STEP_2_COMMIT, cluster.address, str(gate)])
        assert ctypes.PyDLL(None).system(os.fsencode(command)) == 0  # This call holds the GIL.
        if not asks_before_put:
            bridge.put({"phi": FIELD["phi"][7]})
        assert bridge.steering() == {"level": 7}


def test_only_numbers_and_small_arrays_steer(cluster, client):
    with run(cluster, {"phi": np.ones((2, 2000))}, SPLITS) as ranks:
        phi = client.array("phi")
        for value in ("fast", None, {"a": 1}, 1 << 70, phi):
            with pytest.raises(TypeError):
                client.steer("dt", value)
        with pytest.raises(ValueError, match="8,192 bytes"):
            client.steer("dt", np.ones(2000))
        with pytest.raises(ValueError, match="8,192 bytes"):
            tailrace.steer("dt", phi)
        with pytest.raises(TypeError, match="fired"):
            tailrace.steer("stop", tailrace.alert(phi))
        with pytest.raises(TypeError, match="name first"):
            tailrace.steer(phi, "dt")
        with pytest.raises(tailrace.JobRefused, match="steering names"):
            client.submit({f"a{n}": tailrace.steer(f"n{n}", phi[:, n]) for n in range(MAX_NAMES + 1)})
        job = client.submit({"place": tailrace.steer("place", tailrace.alert(phi)["coords"])})
        ranks.put()
        result = next(job.results("place", timeout=60))
        assert result.status == "failed"
        assert "must be a number" in result.reason
        assert ranks.bridges[0].steering() == {}
