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
from tests.cluster.outliving import may_accept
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


@pytest.mark.parametrize("ending", ["the workers retire", "the run is closed", "Ctrl-C"])
def test_a_recorder_that_is_told_first_saves_every_step_until_no_more_can_come(
    cluster, recorder, tmp_path, ending
):
    with bridge_at(cluster.address, 0) as bridge:
        assert bridge.wait_for_analysis(PATIENCE_S)
        recorder.process.terminate()
        for step in range(5):
            assert bridge.wait_for_analysis(PATIENCE_S)
            put(bridge, step)
            eventually(lambda step=step: step in saved_steps(tmp_path), "the step's state")
        recorder.line("After SIGTERM")
        accepted = list(range(5))
        if ending == "the workers retire":
            accepted += retire_and_use_up_the_offers(cluster, bridge, first=5)
        elif ending == "the run is closed":
            bridge.close()
        else:
            eventually(lambda: len(tailrace.open_results(tmp_path / "kept")["sum"].step) == 5)
            eventually(lambda: list(tmp_path.glob("kept/captures/event/*.zarr")))
            recorder.process.send_signal(signal.SIGINT)
        assert recorder.wait() in (128 + signal.SIGINT, *([0] if ending == "the run is closed" else []))
        assert_kept(tmp_path / "kept", accepted)
        if ending == "Ctrl-C":
            assert bridge.wait_for_analysis(PATIENCE_S)
            put(bridge, 5)
            with tailrace.Client(cluster.address) as client:
                assert next(client.job("edge").results("sum", start=5, timeout=PATIENCE_S)).value == 15


def saved_steps(folder):
    return [state.state_version for state in files.read_history(folder / "kept/states").snapshots]


def retire_and_use_up_the_offers(cluster, bridge, first=0):
    """Puts steps before and after the workers' signal. Returns those that were accepted."""
    receipts = []
    for _ in range(5):
        assert bridge.wait_for_analysis(PATIENCE_S)
        receipts.append(put(bridge, first + len(receipts)))
    for worker in cluster.workers:
        os.kill(worker.pids[0], signal.SIGTERM)
    while receipts[-1].wait(PATIENCE_S) == "accepted" or may_accept(cluster.address, first + len(receipts)):
        bridge.wait_for_analysis(0.2)
        receipts.append(put(bridge, first + len(receipts)))
    return [receipt.step for receipt in receipts if receipt.wait(PATIENCE_S) == "accepted"]


def test_a_recorder_outside_the_allocation_saves_while_all_workers_retire(cluster, recorder, tmp_path):
    with bridge_at(cluster.address, 0) as bridge:
        accepted = retire_and_use_up_the_offers(cluster, bridge)
        eventually(lambda: accepted[-1] in saved_steps(tmp_path), "the last state")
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
    assert path.name.endswith(f".unfinished-{len(accepted[2:])}.zarr")


@pytest.mark.parametrize("recorder", [WITH_LONG_CAPTURE], indirect=True, ids=["long capture"])
def test_the_next_recorder_saves_that_capture_whole_if_new_workers_take_the_run_over(
    cluster, recorder, tmp_path
):
    with bridge_at(cluster.address, 0) as bridge:
        accepted = retire_and_use_up_the_offers(cluster, bridge)
        recorder.process.terminate()
        assert recorder.wait() == 128 + signal.SIGINT
        with Command("submit", cluster.address, tmp_path / "edge.py", "--keep", tmp_path / "kept") as heir:
            heir.line("Recording job")
            cluster.add_worker()
            while not bridge.wait_for_analysis(0.2):
                bridge.put({"u": np.zeros(2)})
            assert (last := bridge.put({"u": np.zeros(2)})).wait(PATIENCE_S) == "accepted"
            bridge.close()
            assert heir.wait() == 0
    (path,) = (tmp_path / "kept/captures/event").iterdir()
    steps = tailrace.open_capture(path).step.values.tolist()
    assert "unfinished" not in path.name and {*accepted[2:], last.step} <= {*steps}


@pytest.mark.parametrize("recorder", [WITH_LONG_CAPTURE], indirect=True, ids=["long capture"])
def test_a_growing_capture_is_on_disk_while_steps_are_open_and_the_recorder_has_no_signal(
    cluster, recorder, tmp_path
):
    def saved_captures():
        return [path.name.partition(".")[2] for path in (tmp_path / "kept/captures/event").glob("*.zarr")]

    with bridge_at(cluster.address, 0) as bridge:
        for step in range(5):
            assert bridge.wait_for_analysis(PATIENCE_S)
            put(bridge, step)
        assert bridge.wait_for_analysis(PATIENCE_S)
        for worker in cluster.workers:
            os.kill(worker.pids[0], signal.SIGTERM)
        eventually(lambda: saved_captures() == ["unfinished-3.zarr"])
        assert put(bridge, 5).wait(PATIENCE_S) == "accepted"
        eventually(lambda: saved_captures() == ["unfinished-4.zarr"])
        (path,) = (tmp_path / "kept/captures/event").glob("*.zarr")
        assert tailrace.open_capture(path).value[:, 0].values.tolist() == [2, 3, 4, 5]
    assert recorder.wait() == 0
    assert saved_captures() == ["zarr"]


def test_a_recorder_ends_although_checkpoints_come_faster_than_it_saves_them(cluster, recorder):
    with bridge_at(cluster.address, 0) as bridge:
        deadline, steps = time.monotonic() + PATIENCE_S, 0
        while recorder.process.poll() is None:
            assert time.monotonic() < deadline
            assert bridge.wait_for_analysis(PATIENCE_S if steps < 5 else 0.01) or steps >= 5
            bridge.put({"u": np.full(2, float(steps))}, checkpoint=True).wait(PATIENCE_S)
            if (steps := steps + 1) == 5:
                recorder.process.terminate()
                for worker in cluster.workers:
                    os.kill(worker.pids[0], signal.SIGTERM)
    assert recorder.wait() == 128 + signal.SIGINT
