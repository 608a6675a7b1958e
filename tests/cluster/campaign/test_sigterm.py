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
WITH_LONG_CAPTURE = WITH_CAPTURE.replace("== 2)", "== 2, after=1000)")


@pytest.fixture
def cluster():
    with tailrace.LocalCluster(workers=2) as cluster:
        yield cluster


@pytest.fixture
def recorder(cluster, tmp_path, request):
    (path := tmp_path / "edge.py").write_text(getattr(request, "param", WITH_CAPTURE))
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


def retire_and_use_up_the_offers(cluster, bridge):
    """Puts steps before and after the workers' signal. Returns those that were accepted."""
    receipts = []
    for _ in range(5):
        assert bridge.wait_for_analysis(PATIENCE_S)
        receipts.append(put(bridge, len(receipts)))
    for worker in cluster.workers:
        os.kill(worker.pids[0], signal.SIGTERM)
    while receipts[-1].wait(PATIENCE_S) == "accepted":
        bridge.wait_for_analysis(0.2)
        receipts.append(put(bridge, len(receipts)))
    return [receipt.step for receipt in receipts if receipt.wait(PATIENCE_S) == "accepted"]


def test_a_recorder_outside_the_allocation_saves_while_all_workers_retire(cluster, recorder, tmp_path):
    def saved_steps():
        return [state.state_version for state in files.read_history(tmp_path / "kept/states").snapshots]

    with bridge_at(cluster.address, 0) as bridge:
        accepted = retire_and_use_up_the_offers(cluster, bridge)
        eventually(lambda: accepted[-1] in saved_steps(), "the last state")
        assert recorder.process.poll() is None


@pytest.mark.parametrize("recorder", [WITH_LONG_CAPTURE], indirect=True, ids=["long capture"])
def test_a_capture_that_can_get_no_further_step_is_saved_with_those_it_has(cluster, recorder, tmp_path):
    with bridge_at(cluster.address, 0) as bridge:
        accepted = retire_and_use_up_the_offers(cluster, bridge)
        recorder.process.terminate()
        assert recorder.wait() == 128 + signal.SIGINT
        assert_kept(tmp_path / "kept", accepted)
    (path,) = (tmp_path / "kept/captures/event").iterdir()
    assert tailrace.open_capture(path).step.values.tolist() == accepted[2:]


def test_a_recorder_ends_although_checkpoints_come_faster_than_it_saves_them(cluster, recorder):
    with bridge_at(cluster.address, 0) as bridge:
        deadline, steps = time.monotonic() + PATIENCE_S, 0
        while recorder.process.poll() is None:
            assert time.monotonic() < deadline and bridge.wait_for_analysis(PATIENCE_S)
            bridge.put({"u": np.full(2, float(steps))}, checkpoint=True).wait(PATIENCE_S)
            if (steps := steps + 1) == 5:
                recorder.process.terminate()
    assert recorder.wait() == 128 + signal.SIGINT
