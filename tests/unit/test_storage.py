"""Directories on file systems that fail, or that have no `flock`."""

import errno
import fcntl
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import filelock  # noqa: F401  # It tries `flock` as it is imported.
import pytest

from tailrace import storage
from tailrace.campaign import files

STATES = Path(__file__).parent / "samples" / "states-1"
HOLDER = """import sys, pathlib
from tailrace import storage
storage.LEASE_S, storage.RENEWAL_S = 1.0, 0.1
lock = storage.WriterLock(pathlib.Path(sys.argv[1]), wait=True)
for _ in sys.stdin:
    print(lock.is_held(), flush=True)
"""


@pytest.mark.parametrize("number", [errno.EIO, errno.ESTALE, errno.ELOOP, errno.ENOENT])
def test_no_state_is_removed_while_the_manifest_cannot_be_seen(tmp_path, monkeypatch, number):
    directory, stat = shutil.copytree(STATES, tmp_path / "states"), os.stat
    (failed_save := directory / "step-9-0123456789ab").mkdir()
    before = set(directory.iterdir())

    def failing(path, **options):
        if str(path).endswith(files.MANIFEST):
            raise OSError(number, os.strerror(number))
        return stat(path, **options)

    with monkeypatch.context() as patch:
        patch.setattr(os, "stat", failing)
        with pytest.raises(OSError):
            files.read_history(directory)
        files.remove_unnamed_folders(directory)
    assert set(directory.iterdir()) == before
    files.remove_unnamed_folders(directory)
    assert set(directory.iterdir()) == before - {failed_save}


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
