"""Settings that keep the tests' outcome from depending on the machine, or on chance."""

import os

import hypothesis

from tailrace.protocol.control.placement import ONE_THREAD

# Tests run side by side, so BLAS must not start a thread for each core in every one of them.
os.environ.update(ONE_THREAD)
# This profile draws the same examples every time, and does not time them.
hypothesis.settings.load_profile("ci")


def pytest_xdist_auto_num_workers():
    """By itself it counts the machine's cores, even those that this process may not use."""
    return len(os.sched_getaffinity(0))
