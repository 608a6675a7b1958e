"""Runs `benchmarks.live`, and prints when each hop of a step happened, in ms after its last put.

    python journal/worker-timeline.py --pin --shape S --steps 30 --warm 3 --period 0.3

Every process notes each frame that it encodes (>) or decodes (<), which slows it a little.
A line has the medians, over the steps, of the first and the last such frame in any process of that role.
"""

import os
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

import numpy as np

TRACER = """
import os, sys, time
from tailrace.net import frames
notes, last = [], [0, 0]
def note(way, message):
    if last[0] != os.getpid():
        notes.clear()
        last[:] = os.getpid(), time.monotonic()
    name = type(message).__name__ + "Summary" * getattr(message, "is_summary", False)
    notes.append((now := time.monotonic(), way + name))
    if now - last[1] > 1 and name in ("Beat", "Retain", "Records"):
        words = " ".join(sys.orig_argv)
        role = "store" if "local worker" in words else "engine" if "tailrace.worker" in words else "other"
        with open(f"{os.environ['TRACE']}/{role}-{os.getpid()}.log", "a") as file:
            file.writelines(f"{at} {what}\\n" for at, what in notes)
        notes.clear()
        last[1] = now
    return message
head, decode = frames.head, frames.decode
frames.head = lambda message, *rest: head(note(">", message), *rest)
frames.decode = lambda encoded: note("<", decode(encoded))
"""
HOPS = {
    "TileCopySummary",
    "TileCopy",
    "Arrived",
    "Value",
    "Routed",
    "Outcome",
    "ResultCopy",
    "Records",
    "Proceed",
}

if __name__ == "__main__":
    sys.path.insert(0, ".")
    from benchmarks import live

    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "sitecustomize.py").write_text(TRACER)
        os.environ["TRACE"] = folder
        sys.path.insert(0, folder)  # A local cluster passes this path on to its processes.
        phases, delays = [], live._delays
        live._delays = lambda phase, pace: phases.append(phase) or delays(phase, pace)
        figures = live.measure(live.parse())
        puts = phases[0].played.slowest("put")[:-5]
        by_hop = defaultdict(lambda: defaultdict(list))
        for path in Path(folder).glob("[se]*.log"):
            for at, what in map(str.split, path.read_text().splitlines()):
                step = np.searchsorted(puts, float(at) + 0.005) - 1
                delay_ms = 1e3 * (float(at) - puts[step])
                if what[1:] in HOPS and step >= 0 and delay_ms < 2 * figures["results_ms"]["median"]:
                    by_hop[path.name.split("-")[0], what][step].append(delay_ms)
    lines = [
        (*np.median([(min(own), max(own)) for own in steps.values()], axis=0), *hop)
        for hop, steps in by_hop.items()
    ]
    for first_ms, last_ms, role, what in sorted(lines, key=lambda line: line[1]):
        print(f"{first_ms:.1f} {last_ms:.1f} {role} {what}")
    print("alert", figures["alert_ms"]["median"], "last result", figures["results_ms"]["median"])
