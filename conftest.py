"""Tests run side by side, so BLAS must not start a thread for each core in every one of them."""

import os

from tailrace.protocol.control.placement import ONE_THREAD

os.environ.update(ONE_THREAD)


def pytest_xdist_auto_num_workers():
    """By itself it counts the machine's cores, even those that this process may not use."""
    return len(os.sched_getaffinity(0))
