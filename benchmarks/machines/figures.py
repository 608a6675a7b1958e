"""The figures of one run: its start, a window of steps without faults, and the recovery from each fault.

The checker then judges every result, and a broken promise exits with 1.
"""

import argparse
import json
import math
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from benchmarks.machines import notes
from benchmarks.rig import milliseconds
from tests.checker import logs, report
from tests.checker.field import COLUMNS, Field
from tests.checker.judge import USED, Violation, judge
from tests.checker.models import models_of
from tests.checker.records import Excuses, Record

FAULTS_HELP = "a JSON list of [kind, Unix time of the fault, Unix time of its undoing], in order"
EARLY_S = 0.5
"""A fault may strike this long before its recorded time."""
ALERT_GOAL_S = 1.0
PACKED_GROUP = 256
"""A packed field has two bytes for each value, and a scale of eight bytes for each group of this many."""
SUMMARY_BYTES = 40
"""What a rank sends for an alert, if no analysis reads the plain elements."""


def step_times(record: Record) -> tuple[np.ndarray, np.ndarray]:
    """By step: when the first rank began its put, and when the last one did."""
    steps = min(len(log.puts) for log in record.ranks)
    began = np.array([[put.started_at for put in log.puts[:steps]] for log in record.ranks])
    return began.min(axis=0), began.max(axis=0)


def delays_s(record: Record, steps: range, last_put_at: np.ndarray) -> dict[str, np.ndarray]:
    return {
        name: np.array(
            [
                got.at - last_put_at[got.step]
                for got in reading.results
                if got.status == "ok" and got.step in steps
            ]
        )
        for name, reading in sorted(report.live(record).items())
    }


def start(directories: list[Path], first_put_at: float) -> Iterator[str]:
    joining = [note["at"] for (note,) in notes.read(directories, "joining-*.notes")]
    for (note,) in notes.read(directories, "submitted.notes"):
        yield f"join: {note['joined_at'] - min(joining):.2f} s (ranks began within {np.ptp(joining):.2f} s)"
        yield f"submit: returned after {note['at'] - note['submitting_at']:.2f} s"
        yield f"  and the first rank could put after {first_put_at - note['submitting_at']:.2f} s"


def window(record: Record, steps: range, last_put_at: np.ndarray) -> Iterator[str]:
    puts = [put for log in record.ranks for put in log.puts[steps.start : steps.stop]]
    yield f"puts at return: {dict(Counter(put.returned for put in puts))}"
    yield f"puts in the end: {dict(Counter(put.final for put in puts))}"
    yield f"stall, ms: {milliseconds(np.array([put.stall_s for put in puts]))}"
    for name, delays in delays_s(record, steps, last_put_at).items():
        yield f"last put to {name}, ms: {milliseconds(delays)}"


def throughput(field: Field, record: Record, steps: range, began_at: float) -> Iterator[str]:
    """Counts the field's own bytes, packed or not, from the first put to an analysis' last result."""
    step_bytes = sum(map(field.nbytes, range(field.size)))
    for name, reading in sorted(report.live(record).items()):
        used_at = [got.at for got in reading.results if got.status in USED and got.step in steps]
        if used_at:
            rate = len(used_at) * step_bytes / (max(used_at) - began_at) / 1e6
            yield f"{name} analysed {len(used_at)} of {len(steps)} steps, at {rate:.0f} MB/s"


def late_alerts(record: Record, steps: range, last_put_at: np.ndarray) -> Iterator[str]:
    """A step without a computed alert is a miss, as a late one is."""
    if reading := report.live(record).get("alert"):
        came_at = {got.step: got.at for got in reading.results if got.status == "ok"}
        delays = {step: came_at.get(step, np.inf) - last_put_at[step] for step in steps}
        late = [f"{step} ({delay_s:.2f} s)" for step, delay_s in delays.items() if delay_s > ALERT_GOAL_S]
        yield f"the alert missed its second on {len(late)} of {len(steps)} steps: {', '.join(late)}"


def violations_of(field: Field, record: Record, is_packed: bool, excuses: Excuses) -> list[Violation]:
    """Packing's errors lie within the models' tolerance for float32, so only the contracted bytes differ."""
    for log in record.ranks if is_packed else ():
        values = int(field.rows[log.rank]) * COLUMNS
        log.contracted_bytes = 2 * values + 8 * math.ceil(values / PACKED_GROUP) + SUMMARY_BYTES
    return judge(record, models_of(field), excuses)


def traffic(directories: list[Path], began_at: float, ended_at: float, period_s: float) -> Iterator[str]:
    for readings in notes.read(directories, "scheduler.notes"):
        yield f"scheduler at the end: {readings[-1]}"
        inside = [note for note in readings if began_at <= note["at"] <= ended_at]
        for unit in ("messages", "bytes") if len(inside) > 1 else ():
            between = np.ptp([note[f"{unit}_in"] + note[f"{unit}_out"] for note in inside])
            steps = (inside[-1]["at"] - inside[0]["at"]) / period_s
            yield f"scheduler: {between / steps:.1f} {unit} a step, in and out, over {steps:.0f} steps"


def use(directories: list[Path], began_at: float, ended_at: float) -> Iterator[str]:
    machines = defaultdict(list)
    for samples in notes.read(directories, "usage-*.notes"):
        inside = [note for note in samples if began_at <= note["at"] <= ended_at]
        if len(inside) < 2:
            continue
        first, last = inside[0], inside[-1]
        elapsed_s, members = last["at"] - first["at"], first["members"]
        machines[first["role"]].append(
            {
                "cores each": (last["cpu_s"] - first["cpu_s"]) / elapsed_s / members,
                "peak MB (PSS) each, in the window": max(n["pss_bytes"] for n in inside) / 1e6 / members,
                "peak MB (PSS) each, in the run": max(n["pss_bytes"] for n in samples) / 1e6 / members,
                "cores of the whole machine": (last["machine_cpu_s"] - first["machine_cpu_s"]) / elapsed_s,
            }
        )
    for role, found in machines.items():
        for measure in found[0]:
            least, median, most = np.percentile([machine[measure] for machine in found], [0, 50, 100])
            yield f"{role}, {measure}: {median:.4g} ({least:.4g} to {most:.4g} on {len(found)} machines)"


def computing(directories: list[Path], began_at: float, ended_at: float) -> Iterator[str]:
    """Add the stall to this for all the time that a bridge takes from a compute-bound rank."""
    steps = [note for rank in notes.read(directories, "computing-*.notes") for note in rank]
    if off_core_s := [note["off_core_s"] for note in steps if began_at < note["at"] <= ended_at]:
        yield f"a computing rank is off its core, ms a step: {milliseconds(np.array(off_core_s))}"


def recoveries(
    record: Record, faults: list, first_put_at: np.ndarray, last_put_at: np.ndarray
) -> Iterator[str]:
    """A gap is any analysis' longest wait between two computed results, so it includes a step's period."""
    gaps = [gap for reading in report.live(record).values() for gap in report.gaps(reading)]

    def longest(began_at: float, ended_at: float) -> float:
        return max((gap.length_s for gap in gaps if began_at <= gap.began_at < ended_at), default=0.0)

    period_s = np.median(np.diff(first_put_at))
    starts = [began_at - EARLY_S - period_s for _, began_at, _ in faults]
    kinds = defaultdict(list)
    for (kind, _, undone_at), began_at, ended_at in zip(faults, starts, [*starts[1:], np.inf], strict=True):
        steps = range(*np.searchsorted(first_put_at, [began_at, ended_at]))
        skipped = sum(record.ranks[0].puts[step].final == "skipped" for step in steps)
        delay_s = max(delays.max(initial=0) for delays in delays_s(record, steps, last_put_at).values())
        undone_at -= EARLY_S
        row = longest(began_at, undone_at), longest(undone_at, ended_at), delay_s, skipped
        kinds[kind].append(row)
        yield "{} at step {}: gap {:.2f} s, on return {:.2f} s, worst delay {:.2f} s, {} skipped".format(
            kind, steps.start, *row
        )
        yield from late_alerts(record, steps, last_put_at)
    yield "| Fault | Times | Median gap (s) | Worst gap (s) | Worst gap on return (s) | Most steps skipped |"
    yield "|---|---|---|---|---|---|"
    for kind, rows in sorted(kinds.items()):
        gap_s, return_s, _, skipped = np.max(rows, axis=0)
        median_s = np.median(rows, axis=0)[0]
        yield f"| {kind} | {len(rows)} | {median_s:.2f} | {gap_s:.2f} | {return_s:.2f} | {skipped:.0f} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+")
    parser.add_argument("--steps", type=int, nargs=2, metavar=("START", "STOP"), help="by default, all")
    parser.add_argument("--faults", type=Path, help=FAULTS_HELP)
    parser.add_argument("--packed", action="store_true", help="the analyst had this option, and an alert")
    parser.add_argument("--allow-queueing", action="store_true", help="waiting for a core is no overrun")
    options = parser.parse_args()
    directories = options.directories
    field, record = logs.load(directories)
    first_put_at, last_put_at = step_times(record)
    steps = range(*options.steps or [len(first_put_at)])
    span = first_put_at[steps.start], first_put_at[steps[-1]]
    lines = [
        *start(directories, first_put_at[0]),
        f"steps {steps.start} to {steps[-1]}:",
        *window(record, steps, last_put_at),
        *throughput(field, record, steps, span[0]),
        *late_alerts(record, steps, last_put_at),
        *traffic(directories, *span, np.median(np.diff(first_put_at))),
        *use(directories, *span),
        *computing(directories, *span),
    ]
    if options.faults:
        lines += recoveries(record, json.loads(options.faults.read_text()), first_put_at, last_put_at)
    violations = violations_of(field, record, options.packed, Excuses(queueing=options.allow_queueing))
    print(*lines, "the whole run:", *report.figures(record, np.inf), *report.verdicts(violations), sep="\n")
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
