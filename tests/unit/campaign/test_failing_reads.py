"""A disk that fails for a moment, just as a batch job reads its directory."""

import errno
import io
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

import tailrace
from tailrace import Block, storage
from tailrace.campaign import files, recipes
from tailrace.campaign.helper_tasks import HelperTask
from tailrace.cli import submit
from tailrace.protocol.arrays.assembly import assemble
from tailrace.protocol.state import snapshots
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.wire import campaign_messages, documents
from tailrace.protocol.wire.documents import Run
from tailrace.recording.captures import CaptureSaver
from tests.unit.campaign.chain import Chain, answered
from tests.unit.campaign.fake_captures import whole_capture
from tests.unit.campaign.test_campaign_states import SAMPLE, average, compiled
from tests.unit.harness import Simulation


@pytest.fixture
def fail(monkeypatch):
    """Has the next reads of the files with some ending fail. Pauses take no time."""
    pauses, real_open = [], io.open
    monkeypatch.setattr(storage, "time", SimpleNamespace(sleep=pauses.append, monotonic=lambda: sum(pauses)))

    def fail(ending, count, at_open=True):
        def read(*_):
            raise OSError(errno.EIO, "Input/output error")

        def failing_open(path, *arguments, **options):
            if not str(path).endswith(ending) or len(pauses) >= count:
                return real_open(path, *arguments, **options)
            return read() if at_open else type("Unreadable", (io.FileIO,), {"read": read})(path)

        monkeypatch.setattr(io, "open", failing_open)

    return fail


@pytest.mark.parametrize(("ending", "at_open"), [(files.PARTS, True), (".npz", True), (".npz", False)])
@pytest.mark.parametrize("count", [3, 1000])
def test_a_state_is_given_up_only_if_it_stays_unreadable(fail, ending, at_open, count):
    (origin,) = snapshots.usable(files.read_history(SAMPLE), "x")[-1:]
    job = compiled(average, (3, 1), shape=(6, 4))
    fail(ending, count, at_open)
    helper, partitions = HelperTask(), list(job.analyses[0].state_bytes)
    ((said, _),) = helper.receive(campaign_messages.Resume(7, 7, partitions, origin), b"")
    if not isinstance(said, campaign_messages.Done):
        *_, (said, _) = helper.receive(said, documents.pack(job))
    assert bool(said.error) == (count == 1000)


def test_a_recipe_waits_for_the_list_of_states_however_long_that_fails(fail):
    fail(files.MANIFEST, 1000)
    blocks = [{"phi": Block((6, 4), (0, 0), (6, 4), "float64")}]
    run, helper = documents.Run(Leg("run"), assemble(blocks), [""], [None], 0.2), HelperTask()
    (ask,) = helper.receive(campaign_messages.Compile(1, "job", run.id, None, str(SAMPLE), 1 << 30, 1), b"")
    (ask,) = helper.receive(ask[0], recipes.pack(lambda arrays: {"x": arrays["phi"]}))
    ((answer, _),) = helper.receive(ask[0], documents.pack(run))
    assert (answer.error, answer.saved.segments) == ("", files.read_history(SAMPLE).segments)


@pytest.fixture
def fail_stat(monkeypatch, tmp_path):
    """Has every look at a path in the test's folder fail until the third pause. Pauses take no time."""
    pauses, real_stat = [], Path.stat
    monkeypatch.setattr(storage, "time", SimpleNamespace(sleep=pauses.append, monotonic=lambda: sum(pauses)))

    def stat(path, **options):
        if len(pauses) < 3 and path.is_relative_to(tmp_path):
            raise OSError(errno.EIO, "Input/output error")
        return real_stat(path, **options)

    return lambda: monkeypatch.setattr(Path, "stat", stat)


def test_a_capture_outlasts_a_disk_that_cannot_be_read(tmp_path, fail_stat):
    saved, saver = [], CaptureSaver(tmp_path, 100)
    held = {"event": [whole_capture(3, 8, saved.append)]}
    fail_stat()
    saver.follow(SimpleNamespace(id=1, run="a", captures=lambda: held, results=lambda analysis: iter(())))
    assert [path.name for path in saved] == ["step-3-a.zarr"]


def test_saved_captures_count_against_the_quota_after_a_failed_read(tmp_path, fail_stat):
    (earlier := tmp_path / "captures" / "event" / "step-1-a.zarr").mkdir(parents=True)
    (earlier / "value").write_bytes(bytes(95))
    saved = []
    held = {"event": [whole_capture(n, 4, saved.append) for n in (2, 3)]}
    fail_stat()
    job = SimpleNamespace(id=1, run="a", captures=lambda: held, results=lambda analysis: iter(()))
    CaptureSaver(tmp_path, 100).follow(job)
    assert [path.name for path in saved] == ["step-2-a.zarr"]


def test_a_batch_job_waits_to_see_whether_the_last_recorder_was_killed(tmp_path, fail_stat):
    fail_stat()
    assert not submit.is_left_running(None, tmp_path)


def test_a_state_that_a_save_has_just_dropped_hides_no_other_from_the_compiler(tmp_path, monkeypatch):
    def one_element(u):
        return tailrace.time_average(u)[:, 0, 0]

    chain = Chain(tmp_path)
    chain.run(one_element, (4,))
    sim, history = Simulation({"u": np.zeros((1, 36, 6))}, (2,)), files.read_history(tmp_path)
    run = Run(Leg("next"), sim.layouts, [""] * sim.ranks, [None] * sim.ranks, 0.2, first_step=3)
    (state,) = history.snapshots
    chain._write(replace(history, snapshots=[replace(state, folder=str(tmp_path / f"step-1-{0:012}"))]))
    running = replace(state, state_version=0)  # The cluster knows a running analysis by its first step.
    monkeypatch.setattr(
        "tests.unit.campaign.chain.answered",
        lambda order, documents: answered(replace(order, earlier=[running]), documents),
    )
    job, _ = chain._compiled(one_element, run)
    assert job.analyses[0].states.signature.kept == state.signature.kept
