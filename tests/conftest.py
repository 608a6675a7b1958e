"""Tests run side by side, so BLAS must not start a thread for each core in every one of them."""

import os

from tailrace.protocol.placement import ONE_THREAD

os.environ.update(ONE_THREAD)
