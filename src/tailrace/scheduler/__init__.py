"""Placement, credit and membership. The scheduler sees no piece, no task and no result."""

from tailrace.scheduler.process import serve

__all__ = ["serve"]
