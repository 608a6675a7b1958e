"""The analyst's side."""

from tailrace.client.captures.handle import Capture
from tailrace.client.captures.stream import Stream
from tailrace.client.client import Client
from tailrace.client.job import Job, Results
from tailrace.client.result import Result

__all__ = ["Capture", "Client", "Job", "Result", "Results", "Stream"]
