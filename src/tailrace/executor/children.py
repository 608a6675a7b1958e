"""The processes that an analysis starts: they behave as a script's do, and end with their executor."""

import fcntl
import multiprocessing
import os
import signal
import sys
import threading
import traceback
from contextlib import suppress

STOP_SIGNALS = (signal.SIGTERM, signal.SIGINT)

_executor_pid: int | None = None
_forking = threading.local()


def adopt() -> None:
    """Makes this process the leader of a process group, which is killed when the store ends."""
    global _executor_pid
    _executor_pid = os.getpid()
    os.setpgid(0, 0)
    parent = multiprocessing.parent_process()
    assert parent
    # The kernel sends the signal when the store's end of the pipe closes, even if a task holds the GIL.
    fcntl.fcntl(parent.sentinel, fcntl.F_SETOWN, -_executor_pid)
    fcntl.fcntl(parent.sentinel, fcntl.F_SETSIG, signal.SIGKILL)
    fcntl.fcntl(parent.sentinel, fcntl.F_SETFL, os.O_ASYNC)
    for number in STOP_SIGNALS:
        # It must outlast these until the store has handed over. A program would inherit an ignored signal.
        signal.signal(number, lambda *_: None)
        signal.siginterrupt(number, False)
    os.register_at_fork(before=_hold_signals, after_in_parent=_release_signals, after_in_child=_reset_signals)


def end_if_forked(error: BaseException | None = None) -> None:
    """Ends a forked child that has left the analyst's function, so that it never speaks for its executor."""
    if _executor_pid in (None, os.getpid()):
        return
    status = 0 if error is None else 1
    with suppress(Exception):
        if isinstance(error, SystemExit) and isinstance(error.code, int | None):
            status = (error.code or 0) % 256
        elif error is not None:
            traceback.print_exception(error)
        sys.stdout.flush()
    os._exit(status)


def _hold_signals() -> None:
    """A signal that reached a new child before its handlers were reset would be lost."""
    _forking.mask = signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS)


def _release_signals() -> None:
    signal.pthread_sigmask(signal.SIG_SETMASK, _forking.mask)


def _reset_signals() -> None:
    if os.getppid() == _executor_pid:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        signal.signal(signal.SIGINT, signal.default_int_handler)
    _release_signals()
