"""All the measurements of one size."""

import argparse
import gc
from typing import Any

from threadpoolctl import threadpool_limits

from benchmarks.scale import events, fan_in, resuming, staggering, status
from benchmarks.scale.workload import RANKS_PER_WORKER
from tailrace.net import loops

PARTS = ("events", "status", "resuming", "staggering", "fan-in")


def measure(ranks: int, options: argparse.Namespace) -> dict[str, Any]:
    figures = {}
    threadpool_limits(1)
    loops.raise_file_limit()
    if "events" in options.parts or "status" in options.parts:
        figures["events"], script = events.measure(ranks, options)
    if "status" in options.parts:
        gc.freeze()  # An analyst's process would not hold a scheduler and a worker.
        figures["status"] = status.measure(script, options.watch)
    if "resuming" in options.parts:
        figures["resuming"] = resuming.measure(ranks, options.layout)
    if "staggering" in options.parts:
        figures["staggering"] = staggering.measure(ranks)
    if "fan-in" in options.parts:
        figures["fan-in"] = fan_in.measure(ranks // RANKS_PER_WORKER)
    return figures
