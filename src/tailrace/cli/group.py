"""Several workers under one command, which stop when it does."""

import multiprocessing
import os
import signal
import sys
import threading
import time
from collections.abc import Callable, Sequence

_REQUESTS = {signal.SIGINT, signal.SIGTERM}


def run_group(commands: Sequence[Callable[[], int]]) -> int:
    """Runs each command in a process of its own. One that fails leaves the others running."""
    read_end, write_end = os.pipe()
    fork = multiprocessing.get_context("fork")
    members = [fork.Process(target=_member, args=(command, read_end, write_end)) for command in commands]

    def pass_on(*_: object) -> None:
        for member in members:
            member.terminate()

    signal.pthread_sigmask(signal.SIG_BLOCK, _REQUESTS)  # Until there are members to pass them on to.
    for member in members:
        member.start()
    for request in _REQUESTS:
        signal.signal(request, pass_on)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, _REQUESTS)
    for member in members:
        member.join()
    return int(any(member.exitcode not in (0, -signal.SIGTERM) for member in members))


def _member(command: Callable[[], int], read_end: int, write_end: int) -> None:
    def leave_with_parent() -> None:
        os.read(read_end, 1)  # Returns only once the parent is gone, even if it was killed outright.
        while True:  # Nobody is left to send the second signal, which ends a worker that finds no taker.
            os.kill(os.getpid(), signal.SIGTERM)
            time.sleep(1)

    os.close(write_end)
    os.setsid()  # Ctrl-C then arrives once, through the parent.
    threading.Thread(target=leave_with_parent, daemon=True).start()
    signal.pthread_sigmask(signal.SIG_UNBLOCK, _REQUESTS)
    sys.exit(command())
