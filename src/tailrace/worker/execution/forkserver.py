"""Imported only by the process that executors are forked from, before anything else.

A batch system sends SIGTERM to all of a job's processes. The store then needs its executors, and this
process, until it has handed its data over. They all end when the store does.
"""

import signal

from tailrace import preload

signal.signal(signal.SIGTERM, signal.SIG_IGN)
preload.clean_environment()
