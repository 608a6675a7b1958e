"""Starting the process of a worker's stand-in scheduler."""

import logging
import socket
import subprocess
import sys

import msgspec

from tailrace.protocol.control.placement import Member

logger = logging.getLogger("tailrace")

MODULE = "tailrace.scheduler"
"""It is given by name, since the roles do not import each other."""


def run(link: socket.socket, member: Member, host: str, contact_files: list[str]) -> None:
    """Returns once the process has ended, which it does when the other end of `link` is closed."""
    options = {"link_fd": link.fileno(), "worker": member, "host": host, "contact_files": contact_files}
    command = [
        sys.executable,
        "-P",
        "-m",
        MODULE,
        str(logger.getEffectiveLevel()),
        msgspec.json.encode(options).decode(),
    ]
    try:
        with link:  # In a session of its own, Ctrl-C does not end it before its worker has retired.
            process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, pass_fds=[link.fileno()], start_new_session=True
            )
    except OSError as error:
        logger.warning("no stand-in for the scheduler could be started: %s", error)
    else:
        process.wait()
