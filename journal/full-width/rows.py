"""Prints one row for each fault of a run whose logs lie in FOLDER/MACHINE/TAG.

Usage: rows.py FOLDER TAG BEGAN NAME:SECONDS..., where BEGAN is a Unix time, and SECONDS count from it.
"""

import json
import re
import sys
import time
from collections import Counter
from pathlib import Path

root, tag, began = Path(sys.argv[1]), sys.argv[2], float(sys.argv[3])


def lines(pattern):
    return [line for path in root.glob(f"*/{tag}/{pattern}") for line in path.read_text().split("\n")]


def load(pattern):
    return [json.loads(line) for line in lines(pattern) if line.endswith("}")]


put_at = {}
for note in load("sim-*.notes"):
    if note["k"] == "put":
        put_at[note["step"]] = max(put_at.get(note["step"], 0), note["at"])
results = [note for note in load("submit.notes") if note.get("step") in put_at]
statuses = [note for note in load("status.notes") if "epoch" in note]
evictions = [line for line in lines("*.log") if "no longer serves" in line and "retiring" not in line]


def epoch_at(moment):
    return max((status["epoch"] for status in statuses if status["at"] < moment), default=0)


def clock(moment):
    return time.strftime("%T", time.gmtime(moment))


def delays_and_skips(notes):
    delays = [note["at"] - put_at[note["step"]] for note in notes if note["status"] in ("ok", "warmup")]
    return delays or [0], len({note["step"] for note in notes if note["status"] == "skipped"})


def row(start, end):
    # A step that was put just before a fault still suffers from it.
    own = [note for note in results if start - 0.5 <= put_at[note["step"]] < end - 0.5]
    alerts, alert_skips = delays_and_skips([note for note in own if note["a"] == "alert"])
    lower, lower_skips = delays_and_skips([note for note in own if note["a"] != "alert"])
    benched = Counter(
        re.search(r"worker (\w+)", line)[1]
        for line in evictions
        if clock(start) <= re.search(r"\d\d:\d\d:\d\d", line)[0] < clock(end)
    )
    return {
        "Worst alert (s)": f"{max(alerts):.1f}",
        "Alerts over 1 s": f"{sum(delay > 1 for delay in alerts)} of {len(alerts)}",
        "Skips: alert, lower": f"{alert_skips}, {lower_skips}",
        "Worst lower (s)": f"{max(lower):.1f}",
        "Epochs": str(epoch_at(end) - epoch_at(start)),
        "Benched, by machine": " ".join(f"{name}:{count}" for name, count in sorted(benched.items())),
        "Most stolen (%)": str(max(n["steal"] for n in load("load.notes") if start <= n["at"] < end)),
    }


names, offsets = zip(*(argument.split(":") for argument in sys.argv[4:]), strict=True)
starts = [began + float(offset) for offset in offsets]
rows = list(map(row, starts, [*starts[1:], max(put_at.values()) + 1]))
print("| |", " | ".join(rows[0]), "|")
print("|" + "---|" * (1 + len(rows[0])))
for name, cells in zip(names, rows, strict=True):
    print(f"| {name} |", " | ".join(cells.values()), "|")
