"""The rank's side. It imports NumPy and little else."""

from tailrace.bridge.api import Bridge, Statistics, Summary
from tailrace.bridge.receipt import Receipt

__all__ = ["Bridge", "Receipt", "Statistics", "Summary"]
