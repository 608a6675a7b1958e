"""What the recorder says and writes while an analysis is behind, replaced, or refused for one leg."""

import itertools
import shutil
import signal
import subprocess
import time
from contextlib import ExitStack, contextmanager

import numpy as np
import pytest

import tailrace
from tailrace.campaign import files
from tailrace.client.feed.shell import POLL_S
from tailrace.recording import keeper, manifest
from tests.cluster.batch_jobs import RECIPE, bridge_at, put
from tests.cluster.commands import Command
from tests.system import PATIENCE_S, eventually

GATED = """
import os, time

def gated(u):
    def wait(u):
        while u[0] == 1 and not os.path.exists({gate!r}):
            time.sleep(0.05)
        return u[0]

    return u.apply(wait, shape=(), dtype=float)
"""
SAVED = "Saved the states after step 1"


@pytest.fixture
def cluster():
    with tailrace.LocalCluster(workers=2) as cluster:
        yield cluster


@pytest.fixture
def keeping(cluster, tmp_path):
    """Runs the command. In its recipe, `gated(u)` holds step 1 back until the file `gate` is there."""

    @contextmanager
    def keeping(recipe, *options):
        (path := tmp_path / "edge.py").write_text(recipe + GATED.format(gate=str(tmp_path / "gate")))
        with Command("submit", cluster.address, path, "--keep", tmp_path / "kept", *options) as command:
            command.line("Recording job")
            yield command

    return keeping


def statuses(folder, analysis):
    return tailrace.open_results(folder / "kept")[analysis].status.to_series().to_dict()


def placement(client):
    return client.job("edge").directory.placement


def saved(folder):
    return files.read_history(folder / "kept/states")


@pytest.mark.slow
def test_a_checkpoint_is_not_called_saved_before_its_rows_however_long_they_take(cluster, keeping, tmp_path):
    with (
        keeping(RECIPE.replace("u[:, 0] > 100", "gated(u)")) as command,
        bridge_at(cluster.address, 0) as bridge,
    ):
        put(bridge, range(2))
        eventually(lambda: any(state.is_checkpoint for state in saved(tmp_path).snapshots))
        time.sleep(1.3 * keeper.STALLED_POLLS * POLL_S)  # No length of the wait may count as the row.
        assert SAVED not in "".join(command.err)
        (tmp_path / "gate").touch()
        command.line(SAVED)
        assert statuses(tmp_path, "high") == {0: "ok", 1: "ok"}


@pytest.mark.parametrize("is_alert_served", [False, True])
def test_a_checkpoint_is_not_called_saved_while_the_leg_before_is_behind(
    cluster, client, keeping, tmp_path, is_alert_served
):
    """Only a step that the next leg accepts tells the recorder of the checkpoint again."""
    client.submit(lambda arrays: {"hot": tailrace.alert(arrays["u"], above=1e6)}, name="alert", priority=1)
    with (
        keeping(RECIPE.replace("0.0, u[:, 0]", "0.0, gated(u)")) as command,
        bridge_at(cluster.address, 0) as bridge,
    ):
        eventually(lambda: [job.state for job in client.status().jobs] == ["running"] * 2)
        put(bridge, range(2))
        bridge.redistribute({"u": tailrace.Block((2,), (0,), (2,), "float64")})
        bridge.put({"u": np.zeros(2)}, time=2.0).wait(PATIENCE_S)
        if is_alert_served:
            eventually(lambda: bridge.put({"u": np.zeros(2)}).wait(PATIENCE_S) == "accepted")
        eventually(lambda: [leg.first_step for leg in saved(tmp_path).segments[-1:]] == [2])
        time.sleep(10 * POLL_S)
        assert SAVED not in "".join(command.err)
        (tmp_path / "gate").touch()
        command.line(SAVED)
        assert any(state.is_exact_for(2) for state in saved(tmp_path).snapshots)
        assert statuses(tmp_path, "sum")[1] == "ok"


def test_a_recorder_that_is_killed_after_a_replacement_still_records_the_old_job(
    cluster, client, keeping, tmp_path
):
    with keeping(RECIPE) as first, bridge_at(cluster.address, 0) as bridge:
        put(bridge, range(2))
        replaced = client.job("edge").id
        with Command("submit", cluster.address, tmp_path / "edge.py", "--replace") as replacing:
            assert replacing.wait() == 0
        eventually(lambda: manifest.read(tmp_path / "kept").job_id != replaced)
        first.process.kill()
        first.wait()
        steps = itertools.count(2)
        while any(job.version == replaced and not job.is_over for job in placement(client).jobs):
            put(bridge, [next(steps)])
        last = next(steps)
        assert last > 2, "the old job has no backlog"
        with keeping(RECIPE) as second:
            put(bridge, [last])
            bridge.close()
            assert second.wait() == 0
    assert statuses(tmp_path, "high") == dict.fromkeys(range(last + 1), "ok")


@pytest.mark.slow
def test_the_recording_outlasts_a_leg_for_which_its_job_is_refused(cluster, client, keeping, tmp_path):
    """In the second leg, one rank holds more than it can copy within its `put_timeout`."""
    length, recipe = (
        4_000_000,
        'def analyses(arrays):\n    return {"cube": (arrays["u"] ** 3).mean(axis=1)}\n',
    )
    even, uneven = length // 2, length * 9 // 10

    def blocks(cut):
        spans = (0, cut), (cut, length - cut)
        return [{"u": tailrace.Block((length,), (start,), (size,), "f8")} for start, size in spans]

    def step(cut):
        data = [{"u": np.ones(own["u"].shape)} for own in blocks(cut)]
        receipts = [rank.put(own) for rank, own in zip(ranks, data, strict=True)]
        return receipts[0].wait(PATIENCE_S) == "accepted" and receipts[0].step

    def redistribute(cut):
        for rank, own in zip(ranks, blocks(cut), strict=True):
            rank.redistribute(own)

    with keeping(recipe, "--timeout", 10) as command, ExitStack() as stack:
        ranks = [
            stack.enter_context(
                tailrace.Bridge(cluster.address, rank=rank, size=2, arrays=own, put_timeout=0.02)
            )
            for rank, own in enumerate(blocks(even))
        ]
        assert all(rank.wait_for_analysis(PATIENCE_S) for rank in ranks)
        step(even)
        redistribute(uneven)
        step(uneven)
        command.line("is refused")
        with pytest.raises(subprocess.TimeoutExpired):
            command.process.wait(12)
        redistribute(even)
        assert all(rank.wait_for_analysis(PATIENCE_S) for rank in ranks)
        accepted = eventually(lambda: step(even))
        stack.close()
        assert command.wait() == 0
    assert statuses(tmp_path, "cube")[accepted] == "ok"


RARE = """import tailrace

def analyses(arrays):
    u = arrays["u"]
    return {"rare": u[::3, 0], "early": u[:3, 0], "event": tailrace.capture(u, when=u[:, 0] > 1)}
"""


@pytest.mark.parametrize("has_legs", [False, True])
def test_rare_rows_and_captures_that_an_older_copy_lacks_are_fetched_again(
    cluster, keeping, tmp_path, has_legs
):
    kept = tmp_path / "kept"
    with keeping(RARE) as command:
        with bridge_at(cluster.address, 0) as bridge:
            put(bridge, range(2))
            command.line(SAVED)
            shutil.copytree(kept, tmp_path / "large")
            put(bridge, range(2, 4))
            eventually(lambda: all(news in "".join(command.err) for news in ("after step 3", "is saved in")))
            if has_legs:
                bridge.redistribute({"u": tailrace.Block((2,), (0,), (2,), "float64")})
            put(bridge, range(4, 6))
            eventually(lambda: "after step 5" in "".join(command.err))
            command.process.send_signal(signal.SIGSTOP)  # It would make a new directory between these two.
            kept.rename(tmp_path / "old")
            kept.symlink_to("large")
            command.process.send_signal(signal.SIGCONT)
            put(bridge, range(6, 8))
        assert command.wait() == 0
    assert statuses(tmp_path, "rare") == {0: "ok", 3: "ok", 6: "ok"}
    assert statuses(tmp_path, "event") == dict.fromkeys(range(8), "ok")
    assert statuses(tmp_path, "early") == {0: "ok", 1: "ok", 2: "ok"}
    (capture,) = kept.glob("captures/event/step-2-*.zarr")
    assert tailrace.open_capture(capture).to_dataarray().values.ravel().tolist() == [2, 2]
