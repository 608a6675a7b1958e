"""Starting the process of a worker's stand-in scheduler."""

import json
import logging
import signal
import socket
import subprocess
import sys
from collections.abc import Callable
from typing import TypeAlias

import msgspec

from tailrace.protocol.control.placement import Member

logger = logging.getLogger("tailrace")

MODULE = "tailrace.scheduler"
"""It is given by name, since the roles do not import each other."""
Runner: TypeAlias = Callable[[socket.socket, Member, str, list[str]], None]


def run(link: socket.socket, member: Member, host: str, contact_files: list[str]) -> None:
    """Runs the process, from a thread of its own. It ends when the other end of `link` is closed."""
    options = {"link_fd": link.fileno(), "worker": member, "host": host, "contact_files": contact_files}
    command = [
        sys.executable,
        "-P",
        "-m",
        MODULE,
        str(logger.getEffectiveLevel()),
        json.dumps(options, default=msgspec.to_builtins),
    ]
    # The process inherits this thread's mask, and so outlasts the signal that has its worker retire.
    signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGINT, signal.SIGTERM})
    try:
        with link:
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, pass_fds=[link.fileno()])
    except OSError as error:
        logger.warning("no stand-in for the scheduler could be started: %s", error)
    else:
        process.wait()
