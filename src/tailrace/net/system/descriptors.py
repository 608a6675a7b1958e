"""How many files this process has open, and may have."""

import resource
from contextlib import suppress

import psutil


def most_files() -> int:
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0]


def open_files() -> int:
    with suppress(OSError):  # Counting them takes one.
        return psutil.Process().num_fds()
    return most_files()
