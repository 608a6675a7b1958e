"""Directories on file systems that fail, or that have no `flock`."""

import errno
import fcntl
import os
import shutil
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

import filelock  # It tries `flock` as it is imported.
import pytest

from tailrace import storage
from tailrace.campaign import files
from tailrace.errors import CaptureLost, ClusterError
from tailrace.protocol.control.placement import Placement
from tailrace.protocol.state.snapshots import History
from tailrace.recording.captures import CaptureSaver
from tests.unit.campaign.fake_captures import whole_capture

STATES = Path(__file__).parents[1] / "samples" / "states-1"
HOLDER = """import sys, pathlib
from tailrace import storage
storage.LEASE_S, storage.RENEWAL_S = 1.0, 0.1
lock = storage.WriterLock(pathlib.Path(sys.argv[1]), wait=True)
for _ in sys.stdin:
    print(lock.is_held(), flush=True)
"""


def sweep(directory):
    with storage.WriterLock(directory / "lease", wait=False) as lock:
        files.settle_folders(lock)


@pytest.mark.parametrize("number", [errno.EIO, errno.ESTALE, errno.ELOOP, errno.ENOENT])
def test_no_state_is_removed_while_the_manifest_cannot_be_seen(tmp_path, monkeypatch, number):
    directory, stat = shutil.copytree(STATES, tmp_path / "states"), os.stat
    (failed_save := directory / "step-9-0123456789ab").mkdir()
    (directory / "step-9-aaaaaaaaaaaa").mkdir()  # A list that was restored does not know this state.
    with storage.WriterLock(directory / "lease", wait=False) as lock:
        files.note_unsettled(lock, [str(failed_save)])
    before = set(directory.iterdir())

    def failing(path, **options):
        if str(path).endswith(files.MANIFEST):
            raise OSError(number, os.strerror(number))
        return stat(path, **options)

    with monkeypatch.context() as patch:
        patch.setattr(os, "stat", failing)
        with pytest.raises(OSError):
            files.read_history(directory)
        sweep(directory)
    assert set(directory.iterdir()) == before
    sweep(directory)
    assert set(directory.iterdir()) == before - {failed_save, directory / files.UNSETTLED}


def test_a_directory_has_one_writer_without_flock_and_a_paused_one_learns_that_it_was_replaced(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(fcntl, "flock", None)
    monkeypatch.setattr(storage, "LEASE_S", 1.0)
    monkeypatch.setattr(storage, "RENEWAL_S", 0.1)
    path, pipe = tmp_path / "lease", subprocess.PIPE
    with subprocess.Popen([sys.executable, "-c", HOLDER, path], stdin=pipe, stdout=pipe, bufsize=0) as holder:

        def holds():
            holder.stdin.write(b"\n")
            return holder.stdout.readline() == b"True\n"

        assert holds()
        with pytest.raises(storage.LockedError):
            storage.WriterLock(path, wait=False)
        holder.send_signal(signal.SIGSTOP)
        try:
            lock = storage.WriterLock(path, wait=True)
        finally:
            holder.send_signal(signal.SIGCONT)
        with lock:
            assert not holds()
            holder.stdin.close()
            holder.wait()
            assert lock.is_held()


@pytest.mark.parametrize("wait", [False, True])
def test_a_holder_that_died_as_it_made_its_lease_gives_way(tmp_path, monkeypatch, wait):
    monkeypatch.setattr(storage, "LEASE_S", 0.2)
    monkeypatch.setattr(storage, "RENEWAL_S", 0.05)
    (tmp_path / "lease").touch()
    with storage.WriterLock(tmp_path / "lease", wait):
        assert (tmp_path / "lease").read_bytes()


def test_a_writer_that_was_taken_for_dead_can_change_nothing(tmp_path):
    (folder := tmp_path / "folder").mkdir()
    with storage.WriterLock(tmp_path / "lease", wait=False) as paused:
        paused.replace_file(file := tmp_path / "file", b"committed")
        with pytest.raises(OSError), paused.editing(file) as still_open:
            (tmp_path / "lease").unlink()  # This is what its expiry leads to.
            storage.WriterLock(tmp_path / "lease", wait=False).release()
            still_open.truncate(0)
        for change in (
            lambda: paused.replace_file(file, b"stale"),
            lambda: paused.remove(file),
            lambda: paused.remove(folder),
            lambda: files.write_history(paused, History()),
        ):
            with pytest.raises(OSError):
                change()
    assert (file.read_bytes(), set(tmp_path.iterdir())) == (b"committed", {file, folder})


def test_a_lease_that_cannot_be_released_yet_holds_up_neither_the_exit_nor_the_next_writer(tmp_path):
    program = """import errno, os, pathlib, sys
from tailrace import storage
storage.RETRY_S, path, is_read_only = 0.01, pathlib.Path(sys.argv[1]), False

def refuse(event, arguments):
    if is_read_only and event in ("os.remove", "os.rename", "os.link"):
        raise OSError(errno.EROFS, "Read-only file system")

sys.addaudithook(refuse)
locks = []
for _ in range(2):
    is_read_only = False
    locks.append(storage.WriterLock(path, wait=True))
    is_read_only = True
    locks[-1].release()
"""
    subprocess.run([sys.executable, "-c", program, tmp_path / "lease"], check=True, timeout=60)


def test_a_state_is_copied_to_the_disk_and_not_only_to_its_cache(tmp_path, monkeypatch):
    source, synced = next(STATES.glob("step-*")), set()
    monkeypatch.setattr(
        os, "fsync", lambda descriptor: synced.add(os.readlink(f"/proc/self/fd/{descriptor}"))
    )
    files.copy_state(source, copy := tmp_path / "copy")
    assert synced == {str(copy), *(str(copy / path.name) for path in source.iterdir())}


@pytest.mark.parametrize("number", [errno.ESHUTDOWN, errno.ETIMEDOUT, errno.ENOTCONN, errno.EREMOTEIO])
def test_a_network_file_system_is_tried_again_whatever_it_calls_its_fault(monkeypatch, number):
    faults, read_bytes = [OSError(number, os.strerror(number))], Path.read_bytes

    def fail_once(path):
        if faults:
            raise faults.pop()
        return read_bytes(path)

    monkeypatch.setattr(storage, "RETRY_S", 0)
    monkeypatch.setattr(Path, "read_bytes", fail_once)
    assert files.await_history(STATES).snapshots and not faults


def test_a_lease_that_cannot_be_read_proves_no_rival(tmp_path, monkeypatch):
    monkeypatch.setattr(filelock.SoftFileLease, "owner", None)  # The library says so after a failed read.
    with storage.WriterLock(tmp_path / "lease", wait=False) as lock:
        assert lock.is_held()


def test_a_writer_does_not_take_its_own_unreleased_lease_for_a_rivals(tmp_path, monkeypatch):
    faults, release = [OSError(errno.EIO, "Input/output error")], filelock.SoftFileLease.release

    def fail_once(lease, force=False):
        if faults and not force:
            raise faults.pop()
        release(lease, force)

    monkeypatch.setattr(storage, "LEASE_S", 1.0)
    monkeypatch.setattr(storage, "RENEWAL_S", 0.1)
    monkeypatch.setattr(storage.WriterLock, "_release_later", lambda lock: None)
    first = storage.WriterLock(tmp_path / "lease", wait=False)
    monkeypatch.setattr(filelock.SoftFileLease, "release", fail_once)
    first.release()
    with storage.WriterLock(tmp_path / "lease", wait=False) as second:
        assert second.is_held()


@pytest.mark.parametrize("number", [errno.ENOSPC, errno.ENOENT, errno.EACCES])
def test_a_capture_waits_for_the_disk_however_long_it_is_full(tmp_path, monkeypatch, number):
    pauses, saved = [], []
    monkeypatch.setattr(storage, "time", SimpleNamespace(sleep=pauses.append, monotonic=lambda: sum(pauses)))

    def save(path):
        if sum(pauses) < 3600:
            raise OSError(number, os.strerror(number))
        saved.append(path.name)

    held = {"event": [whole_capture(3, 8, save)]}
    job = SimpleNamespace(id=1, run="a", captures=lambda: held, results=lambda analysis: iter(()))
    CaptureSaver(tmp_path, 100).follow(job)
    assert saved == ["step-3-a.zarr"]


@pytest.mark.parametrize(
    ("error", "is_listed", "is_saved"),
    [(ClusterError, True, True), (CaptureLost, False, True), (CaptureLost, True, False)],
)
def test_a_capture_is_not_given_up_because_the_cluster_is_away(tmp_path, error, is_listed, is_saved):
    errors, saved = [error()], []

    def save(path):
        if errors:
            raise errors.pop()
        saved.append(path)

    held = {"event": [whole_capture(3, 8, save)]}
    job = SimpleNamespace(id=1, run="a", captures=lambda: held, results=lambda analysis: iter(()))
    job.directory = SimpleNamespace(placement=Placement(jobs=[job] * is_listed))
    saver = CaptureSaver(tmp_path, 8)
    with suppress(ClusterError):
        saver.follow(job)
    assert bool(saver.next_steps) != is_saved
    saver.follow(job)
    assert bool(saved) == is_saved


def test_a_file_system_that_cannot_sync_a_folder_takes_states(tmp_path, monkeypatch):
    def fsync(descriptor):
        if os.path.isdir(descriptor):
            raise OSError(errno.EINVAL, "Invalid argument")

    monkeypatch.setattr(os, "fsync", fsync)
    with storage.WriterLock(tmp_path / "lease", wait=False) as lock:
        files.write_history(lock, History())
    assert files.has_history(tmp_path)
