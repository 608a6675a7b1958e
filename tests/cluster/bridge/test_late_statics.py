"""Jobs that read static arrays, and begin well after the run has."""

import ctypes

import numpy as np
import pytest

import tailrace

LENGTH, JOBS, FIRST_STEP = 1_000_000, 8, 14


@pytest.mark.usefixtures("patient_bridges")
def test_jobs_that_begin_late_skip_no_step_while_the_solver_holds_the_gil(cluster, client):
    field = np.ones(LENGTH)
    blocks = {
        name: tailrace.Block([LENGTH], [0], [LENGTH], "float64", static=name == "mesh")
        for name in ("x", "mesh")
    }
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=blocks) as bridge:
        x, mesh = client.array("x", timeout=30), client.array("mesh")
        client.submit({"sum": x.sum(axis=1)}, name="top", priority=1)
        late = x[FIRST_STEP:] * mesh
        jobs = [client.submit({"sum": late[:, n * 1000 :].sum(axis=1)}, name=f"job{n}") for n in range(JOBS)]
        assert bridge.wait_for_analysis(30)
        for step in range(FIRST_STEP + JOBS):
            bridge.put({"x": field} if step else {"x": field, "mesh": field})
            ctypes.PyDLL(None).usleep(300_000)
    assert [result.status for result in jobs[-1].results("sum", timeout=30)] == ["ok"] * JOBS
