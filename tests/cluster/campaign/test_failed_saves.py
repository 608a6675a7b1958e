"""Saves that are interrupted, or that meet damaged files."""

import asyncio
import errno
import os
import shutil
import threading
from itertools import count
from pathlib import Path

import pytest

import tailrace
from tailrace.campaign import files
from tailrace.client import saving
from tailrace.net import loops
from tests.cluster.batch_jobs import simulate
from tests.system import PATIENCE_S, eventually


def total(arrays):
    return {"sum": tailrace.scan(lambda total, now: (total + now,) * 2, 0.0, arrays["u"][:, 0])}


@pytest.fixture
def job(client):
    yield client.submit(total, name="edge")
    client.job("edge").cancel()


def last_sum(cluster, job, steps):
    simulate(cluster.address, steps)
    *_, last = job.latest().results("sum", timeout=PATIENCE_S)
    eventually(lambda: any(state.step == steps.stop for state in job.present_listing().history.snapshots))
    return last.value


def resumed_sum(cluster, client, path, step):
    client.job("edge").cancel()
    return last_sum(cluster, client.submit(total, name="edge", resume=path), range(step, step + 1))


def whole_states(path):
    """The steps of the listed states, all of which must be readable."""
    states = files.read_history(path).snapshots
    assert not any(files.why_damaged(path / state.folder) for state in states)
    return {state.state_version for state in states}


def test_an_interrupt_as_the_list_is_written_leaves_a_whole_save(cluster, client, job, tmp_path, monkeypatch):
    write_history, has_written = files.write_history, threading.Event()
    has_cleaned_up, release = threading.Event(), saving.WriterLock.release

    def interrupted(lock, history):
        if len(history.snapshots) == len(files.read_history(tmp_path).snapshots):
            return write_history(lock, history)
        eventually(lambda: saves)
        saves[0].cancel()  # This is what Ctrl-C does.
        has_cleaned_up.wait(1)  # It must not happen, and this gives it the time to.
        write_history(lock, history)
        return has_written.set()

    def release_after_the_write(lock):
        has_cleaned_up.set()
        has_written.wait(PATIENCE_S)
        release(lock)

    last_sum(cluster, job, range(2))
    job.save(tmp_path)
    last_sum(cluster, job, range(2, 4))
    monkeypatch.setattr(files, "write_history", interrupted)
    monkeypatch.setattr(saving.WriterLock, "release", release_after_the_write)
    saves, work = [], saving.save(job.directory, job.id, job.name, tmp_path, None)
    saves.append(asyncio.run_coroutine_threadsafe(work, loops.background()))
    assert has_written.wait(PATIENCE_S) and has_cleaned_up.wait(PATIENCE_S)
    assert resumed_sum(cluster, client, tmp_path, 4) == 10


@pytest.mark.parametrize("call", ["fsync", "replace", "rename", "mkdir"])
def test_an_error_at_any_change_leaves_the_old_save_or_the_new(cluster, job, tmp_path, monkeypatch, call):
    real = getattr(os, call)

    def failing(*arguments, **options):
        if next(calls) == doomed:
            raise OSError(errno.EIO, "Input/output error")
        return real(*arguments, **options)

    last_sum(cluster, job, range(2))
    job.save(first := tmp_path / "first")
    last_sum(cluster, job, range(2, 6))
    for doomed in count():
        path, calls = shutil.copytree(first, tmp_path / str(doomed)), count()
        with monkeypatch.context() as patch:
            patch.setattr(os, call, failing)
            try:
                job.save(path, keep_bytes=1)
            except OSError:
                assert whole_states(path) in ({1}, {3, 5})
            else:
                assert whole_states(path) == {3, 5}
        job.save(path, keep_bytes=1)
        assert (whole_states(path), len(list(path.glob("step-*")))) == ({3, 5}, 2)
        if next(calls) <= doomed:
            break


@pytest.mark.parametrize(
    "damage", [lambda data: b"", lambda data: data.replace(b"NUMPY", b"NUMPX")], ids=["emptied", "flipped"]
)
def test_a_save_writes_a_damaged_state_again(cluster, client, job, tmp_path, damage):
    last_sum(cluster, job, range(4))
    job.save(tmp_path)
    for path in tmp_path.glob("*/*.npz"):
        path.write_bytes(damage(path.read_bytes()))
    job.save(tmp_path)
    assert resumed_sum(cluster, client, tmp_path, 4) == 10


@pytest.mark.parametrize("damage", [os.unlink, lambda path: os.truncate(path, 100)], ids=["purged", "cut"])
def test_a_damaged_backup_stops_neither_the_next_run_nor_the_next_save(
    cluster, client, job, tmp_path, damage
):
    last_sum(cluster, job, range(2))
    job.save(tmp_path / "monday")
    damage(tmp_path / "monday" / files.MANIFEST)
    job.save(tmp_path / "tuesday")
    damage(tmp_path / "tuesday" / files.MANIFEST)
    assert last_sum(cluster, job, range(2, 4)) == 6
    job.save(tmp_path / "wednesday")
    assert resumed_sum(cluster, client, tmp_path / "wednesday", 4) == 10


def resumed_without_a_run(cluster, client, job, path):
    """The job, with states that are only in this directory."""
    last_sum(cluster, job, range(4))
    job.save(path)
    job.cancel()
    return client.submit(total, name="edge", resume=path)


@pytest.mark.parametrize("name", [files.MANIFEST, files.PARTS])
def test_a_save_outlasts_a_disk_error_in_the_directory_before(
    cluster, client, job, tmp_path, monkeypatch, name
):
    def failing(path):
        if path.is_relative_to(tmp_path / "monday") and path.name == name and next(reads) < 2:
            raise OSError(errno.EIO, "Input/output error")
        return read_bytes(path)

    resumed = resumed_without_a_run(cluster, client, job, tmp_path / "monday")
    read_bytes, reads = Path.read_bytes, count()
    monkeypatch.setattr(Path, "read_bytes", failing)
    resumed.save(tmp_path / "tuesday")
    assert whole_states(tmp_path / "tuesday") == {1, 3}


def test_a_save_that_can_get_no_state_does_not_pass_for_one(cluster, client, job, tmp_path):
    resumed = resumed_without_a_run(cluster, client, job, tmp_path / "monday")
    os.truncate(tmp_path / "monday" / files.MANIFEST, 100)
    with pytest.raises(tailrace.ClusterError, match="hold none of its states"):
        resumed.save(tmp_path / "tuesday")


def test_a_save_fills_a_purged_backup_from_the_jobs_own_directory(cluster, client, job, tmp_path):
    resumed = resumed_without_a_run(cluster, client, job, tmp_path / "own")
    for path in shutil.copytree(tmp_path / "own", tmp_path / "backup").glob("*/*"):
        path.unlink()
    resumed.save(tmp_path / "backup")
    assert whole_states(tmp_path / "backup") == {1, 3}
