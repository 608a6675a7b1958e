"""The fork server, and starting processes from it however long the worker has lived."""

import errno
import multiprocessing
import os
import signal
import socket
import tempfile
import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from multiprocessing import forkserver, util
from multiprocessing.process import BaseProcess
from typing import Any

import psutil

from tailrace.net.system.descriptors import most_files, open_files
from tailrace.preload import environment

SPARE_FILES = 64
"""The file descriptors that executors leave to the store, which needs them to get over a failover."""
OWN_FILES = "/proc/self/fd/"

context = multiprocessing.get_context("forkserver")
_turn = threading.Lock()


def preload(modules: Sequence[str]) -> None:
    os.environ.update(environment())
    context.set_forkserver_preload(["tailrace.worker.execution.forkserver", *modules])


def fork_server_from_here() -> None:
    """Makes the fork server a copy of this process, which must have no thread, and be started as that is.

    The two then share their memory. `multiprocessing` has no public way to do that.
    """
    server: Any = forkserver._forkserver
    with socket.socket(socket.AF_UNIX) as listener, tempfile.TemporaryDirectory() as folder:
        held = os.open(folder, os.O_PATH)
        listener.bind(path := f"{OWN_FILES}{held}/fork-server")
        listener.listen()
        server._forkserver_address = f"{OWN_FILES}{os.open(path, os.O_PATH)}"
        os.close(held)
        alive, server._forkserver_alive_fd = os.pipe()
        options: dict[str, Any] = {}
        if hasattr(server, "_forkserver_authkey"):  # Newer Pythons prove a key, which it reads from a pipe.
            server._forkserver_authkey = os.urandom(32)
            options["authkey_r"], key = os.pipe()
            os.write(key, server._forkserver_authkey)
            os.close(key)
        if not (pid := os.fork()):
            os.close(server._forkserver_alive_fd)
            signal.signal(signal.SIGTERM, signal.SIG_IGN)
            try:
                forkserver.main(listener.detach(), alive, [], **options)
            finally:
                os._exit(0)
        server._forkserver_pid = pid
        for descriptor in alive, *options.values():
            os.close(descriptor)


def check_files() -> None:
    """Raises OSError unless the store can spare the file descriptors for another process."""
    if open_files() + SPARE_FILES > (most := most_files()):
        raise OSError(errno.EMFILE, f"a worker has too few of its {most} open files left. Raise `ulimit -n`")


def start(process: BaseProcess) -> None:
    """Starts the process, even if a site's cleaner has removed the current or the temporary folder."""
    try:
        os.getcwd()
    except OSError:
        os.chdir("/")
    with _turn:
        if not _is_own_folder(util.get_temp_dir()):
            own: Any = multiprocessing.current_process()
            own._config["tempdir"] = tempfile.tempdir = None
        _hold_socket()
        process.start()


def start_unwatched(process: BaseProcess) -> int:
    """Returns the id of a process that nobody here waits for. Each start polls all that are watched."""
    start(process)
    tracking: Any = multiprocessing.process
    tracking._children.discard(process)
    assert process.pid
    return process.pid


def reap() -> None:
    """Closes the pipes to the processes that have ended, which else stay open until the next start."""
    multiprocessing.active_children()


def wake_fork_server() -> None:
    """Resumes the fork server in case a signal has stopped it, since no executor can start without it."""
    with suppress(OSError):  # Looking for it takes a file.
        for child in psutil.Process().children():
            with suppress(psutil.Error):
                child.resume()


def _is_own_folder(path: str) -> bool:
    with suppress(OSError):
        return os.lstat(path).st_uid == os.getuid()
    return False


def _hold_socket() -> None:
    """Has the fork server's socket named by a file descriptor, which goes on working when its path is gone.

    `multiprocessing` has no public way to say where its fork server listens.
    """
    server: Any = forkserver._forkserver
    before = server._forkserver_address
    with _short_temporary_folder():
        server.ensure_running()
        if server._forkserver_address != before:
            server._forkserver_address = f"{OWN_FILES}{os.open(server._forkserver_address, os.O_PATH)}"
            if before and before.startswith(OWN_FILES):
                os.close(int(before.removeprefix(OWN_FILES)))


@contextmanager
def _short_temporary_folder() -> Iterator[None]:
    """Names the folder of `multiprocessing` by a descriptor, since a socket's path has 107 bytes at most."""
    own: Any = multiprocessing.current_process()
    folder = util.get_temp_dir()
    descriptor = os.open(folder, os.O_PATH)
    own._config["tempdir"] = f"{OWN_FILES}{descriptor}"
    try:
        yield
    finally:
        own._config["tempdir"] = folder
        os.close(descriptor)
