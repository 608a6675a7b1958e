"""Imported only by the process that executors are forked from, before anything else.

A batch system sends SIGTERM to all of a job's processes. The store then needs its executors, and this
process, until it has handed its data over. They all end when the store does.
"""

import os
import signal

signal.signal(signal.SIGTERM, signal.SIG_IGN)
# The store set this for us alone. A script that an analysis starts must find the modules beside it.
os.environ.pop("PYTHONSAFEPATH", None)
