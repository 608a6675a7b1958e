"""A batch system ends the analysis allocation with SIGTERM, while the simulation goes on."""

import os
import signal
import time

import numpy as np
import pytest

import tailrace
from tailrace.campaign import files
from tests.cluster.batch_jobs import RECIPE, bridge_at
from tests.cluster.commands import Command
from tests.system import PATIENCE_S, eventually

WITH_CAPTURE = RECIPE.replace('"high": u[:, 0] > 100', '"event": tailrace.capture(u, when=u[:, 0] == 2)')


@pytest.fixture
def cluster():
    with tailrace.LocalCluster(workers=2) as cluster:
        yield cluster


@pytest.fixture
def recorder(cluster, tmp_path):
    (path := tmp_path / "edge.py").write_text(WITH_CAPTURE)
    with Command("submit", cluster.address, path, "--keep", tmp_path / "kept") as command:
        command.line("Recording job")
        yield command


def put(bridge, step):
    """No step is a checkpoint, so the recorder has no other cause to save."""
    return bridge.put({"u": np.full(2, float(step))}, time=float(step))


def assert_kept(directory, accepted):
    assert (
        max(state.state_version for state in files.read_history(directory / "states").snapshots)
        == accepted[-1]
    )
    totals = tailrace.open_results(directory)["sum"].value.dropna("step").to_series().to_dict()
    assert totals == dict(zip(accepted, np.cumsum(accepted), strict=True))
    assert len(list((directory / "captures/event").glob("step-2-*.zarr"))) == 1


def test_every_accepted_step_is_saved_when_the_whole_allocation_is_told_to_end(cluster, recorder, tmp_path):
    with bridge_at(cluster.address, 0) as bridge:
        receipts = []
        for _ in range(5):
            assert bridge.wait_for_analysis(PATIENCE_S)
            receipts.append(put(bridge, len(receipts)))
        for process in (cluster.scheduler, *cluster.workers):
            os.kill(process.pids[0], signal.SIGTERM)
        recorder.process.terminate()
        deadline = time.monotonic() + PATIENCE_S
        while recorder.process.poll() is None:
            assert time.monotonic() < deadline
            bridge.wait_for_analysis(0.2)
            receipts.append(put(bridge, len(receipts)))
        assert put(bridge, len(receipts)).wait(PATIENCE_S) == "skipped"
        accepted = [receipt.step for receipt in receipts if receipt.wait(PATIENCE_S) == "accepted"]
        assert accepted[-1] > 4
        assert_kept(tmp_path / "kept", accepted)


def test_a_recorder_that_alone_is_told_to_end_saves_and_the_job_goes_on(cluster, recorder, tmp_path):
    with bridge_at(cluster.address, 0) as bridge, tailrace.Client(cluster.address) as client:
        for step in range(5):
            assert bridge.wait_for_analysis(PATIENCE_S)
            put(bridge, step)
        eventually(lambda: len(tailrace.open_results(tmp_path / "kept").get("sum", {}).get("step", ())) == 5)
        recorder.process.terminate()
        assert recorder.wait() == 128 + signal.SIGINT
        assert_kept(tmp_path / "kept", list(range(5)))
        assert bridge.wait_for_analysis(PATIENCE_S)
        put(bridge, 5)
        assert next(client.job("edge").results("sum", start=5, timeout=PATIENCE_S)).value == 15
