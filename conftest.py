"""Settings that keep the tests' outcome from depending on the machine, or on chance."""

import os
import sys

import hypothesis

from tailrace.preload import ONE_THREAD

# Tests run side by side, so BLAS must not start a thread for each core in every one of them.
os.environ.update(ONE_THREAD)
# Bytecode is cached, as for most users. Otherwise each of thousands of processes would compile Dask anew.
os.environ.pop("PYTHONDONTWRITEBYTECODE", None)
sys.dont_write_bytecode = False
# This profile draws the same examples every time, and does not time them.
hypothesis.settings.load_profile("ci")


def pytest_xdist_auto_num_workers():
    """By itself it counts the machine's cores, even those that this process may not use."""
    return len(os.sched_getaffinity(0))
