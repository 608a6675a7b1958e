"""A worker's store: it owns sockets, pieces and control, and never runs or unpickles analysts' code."""

from tailrace.worker.process import serve

__all__ = ["serve"]
