"""The analyst's side."""

from tailrace.client.client import Client
from tailrace.client.job import Job, Result, Results

__all__ = ["Client", "Job", "Result", "Results"]
