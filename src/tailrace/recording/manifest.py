"""A recording's directory: `recording.json`, and a Zarr store for each analysis."""

from collections.abc import Iterable, Mapping, Sequence
from importlib.util import find_spec
from pathlib import Path
from typing import Any, cast

import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from tailrace import storage
from tailrace.formats import versioned
from tailrace.formats.recordings import FORMAT
from tailrace.protocol.control.jobs import ResultStatus
from tailrace.protocol.state import lineage, shown, snapshots
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state.snapshots import Segment

FILE_NAME = "recording.json"
LOCK = "recording.lease"
RECIPES = "recipes"
"""The folder with the text of each recipe that has been recorded."""
STATES = "states"
"""The folder that has the analyses' states."""
ROW = "row"
"""The dimension that results are appended along."""
SUPERSEDED = "superseded"
"""The flag of each row that a later run has gone back over."""
SIMULATION = "simulation"
"""The name of the simulation that each row belongs to. A dataset has it only if it shows several."""
MISSED = cast(ResultStatus, "missed")
"""The status of a step whose result the cluster had dropped before the recorder came for it."""
DEFINITION = "definition"
"""The digest of the analysis that made each row. It is empty where that is not known."""
REDEFINED = "the analysis has another definition than in the rows before"
SHIFT = "tailrace_shift"
"""The attribute of a variable that has the shifts of a moving window. It names the axis."""
ORDER = "tailrace_order"
"""The attribute that has a variable's place among the fields of its first value, unless that is 0."""
LARGE = "tailrace_large"
"""The attribute of a variable that has integers which a float64 would round."""
BLANK_ROWS = "tailrace_blank_rows"
"""The attribute of a field's later variable that has the ranges of rows whose value is in that variable,
although it is all NaN or False, as a missing one is.
"""
ITEMS = "tailrace_items"
"""The attribute of a variable that came from a tuple of numbers. It has their names."""
CHECKSUM = "tailrace_checksum"
"""The attribute that has the checksum of a store's description, or of an axis' coordinates."""
DAMAGED_ROWS = "tailrace_damaged_rows"
"""The attribute of a store that has, by an array's key, the ranges of rows that a recorder found damaged."""


class RecordedRun(Struct, frozen=True):
    id: str
    first_step: int
    """The run supersedes the results of its simulation's earlier runs from this step on."""
    follows: str = ""
    """The run that it restarted from, if that is known. Any runs in between are superseded whole.

    An orphan has its own id here, so that no earlier row passes for one of its simulation.
    """
    simulation: str | None = None
    """In older recordings all runs had one history. Such a run has None here, and counts with the next."""
    is_idle: bool = False
    """As in `shown.idle_runs`."""


class Contents(versioned.Versioned, frozen=True):
    runs: list[RecordedRun] = []
    """Oldest first."""
    job: str = ""
    """The name of the job that was last submitted for this directory."""
    recipe: str = ""
    """A digest of that job's source file. It is empty if another command submitted the job."""
    job_id: int = 0
    replaced_id: int = 0
    """A job before that one whose results may not all be recorded yet."""
    states: str = ""
    """Where the states lay when the job was last recorded. That tells a renamed directory from a copy."""
    definitions: dict[str, snapshots.Named] = {}
    """By analysis: the definition that was last recorded, with its marks."""
    recipe_marks: tuple[str, ...] = ()
    """Digests of what the job's source file had read, and of the values that it made."""


def histories(runs: Sequence[RecordedRun], simulation: str | None = None) -> dict[str, dict[str, int]]:
    """As `shown.histories`. Given a name, it has only that one's, even if another has taken it over."""
    segments = _as_segments(runs)
    others = {run.run for run in segments if simulation not in (None, run.simulation)}
    found = shown.histories(segments, others | {Leg.named(run.id) for run in runs if run.is_idle})
    return {name: _by_id(stops) for name, stops in found.items()}


def places_of(stops: Iterable[Mapping[str, int]], ids: NDArray[Any], steps: NDArray[Any]) -> NDArray[np.intp]:
    """As `shown.place_of`, for each row. One that lacks its run or its step is superseded."""
    places, runs = np.full(len(ids), -1, np.intp), ids.tolist()
    for place, history in enumerate(stops):
        places[(steps >= 0) & (steps < np.array([history.get(run, 0) for run in runs], np.int64))] = place
    return places


def with_idle_runs(runs: Sequence[RecordedRun], result_ends: Mapping[str, int]) -> list[RecordedRun]:
    idle = set(map(str, shown.idle_runs(_as_segments(runs), result_ends)))
    return [replace(run, is_idle=run.id in idle) for run in runs]


def surviving(runs: Sequence[RecordedRun]) -> dict[str, int]:
    """For the latest run and then each that it follows: the step from which a later run supersedes it."""
    return _by_id(snapshots.surviving(_as_segments(runs)))


def _by_id(stops: Mapping[Leg, int]) -> dict[str, int]:
    """Rows and the manifest name their legs by texts."""
    return {str(leg): stop for leg, stop in stops.items()}


def _as_segments(runs: Sequence[RecordedRun]) -> list[Segment]:
    """A run whose parent is not listed follows the one before it of the same name."""
    names, name = {}, ""
    for run in reversed(runs):
        names[run.id] = name = name if run.simulation is None else run.simulation
    segments, latest = [], dict[str, str]()
    for run in runs:
        name = names[run.id]
        follows = Leg.named(run.follows if run.follows in names else latest.get(name, ""))
        segments.append(Segment(Leg.named(run.id), run.first_step, run.first_step, follows, simulation=name))
        latest[name] = run.id
    return segments


def with_segments(runs: Sequence[RecordedRun], segments: Sequence[Segment]) -> list[RecordedRun]:
    """The runs, with what a campaign's history says of them and of others."""
    ends = {str(segment.run): segment.end for segment in segments}
    lacking = [run for run in runs if run.id not in ends]
    followed = {run.follows for run in lacking}
    by_id, segments = {run.id: run for run in runs}, lineage.without_strangers(segments)
    order = lineage.interleaved([*map(Leg.named, by_id)], [segment.run for segment in segments])
    for segment in segments:
        noted = by_id.get(run_id := str(segment.run))
        follows = str(segment.follows) or (noted.follows if noted else "")
        # States that were put back from a backup lack the later runs, whose rows must not be hidden for that.
        earlier = (
            [run for run in lacking if run.first_step < segment.first_step] if follows in followed else []
        )
        line = _line_from(follows, earlier)
        if follows and noted and noted.follows in line:
            follows = noted.follows
        elif follows in ends and ends[follows] < segment.first_step:
            follows = line[-1]
        if segment.is_orphan and not segment.follows:
            follows = run_id
        # Of an earlier format's runs only the last gets its name, so that what they have superseded stays so.
        is_older = noted is not None and noted.simulation is None and noted is not runs[-1]
        name, is_idle = None if is_older else segment.simulation, noted is not None and noted.is_idle
        by_id[run_id] = RecordedRun(run_id, segment.first_step, follows, name, is_idle)
    return [by_id[str(run)] for run in order]


def with_lost_rollbacks(
    segments: Sequence[Segment], runs: Sequence[RecordedRun], ends: Mapping[str, int]
) -> list[Segment]:
    """The runs of a list of states, and the recording's later ones if those went back over their steps.

    A list that was restored from a backup lacks them, and would lead a restart to the run that was abandoned.
    `ends` has the step after each run's last row, where that is known.
    """
    listed, stops = {str(segment.run) for segment in segments}, snapshots.surviving(segments)
    count = max((place + 1 for place, run in enumerate(runs) if run.id in listed), default=len(runs))
    now = snapshots.surviving(_as_segments(runs))
    if all(now.get(s.run, s.first_step) >= min(s.end, stops.get(s.run, 0)) for s in segments):
        return list(segments)
    later = [
        Segment(
            as_segment.run,
            run.first_step,
            ends.get(run.id, run.first_step),
            Leg.named("" if run.follows == run.id else run.follows),
            simulation=as_segment.simulation,
            is_orphan=run.follows == run.id,
        )
        for run, as_segment in zip(runs[count:], _as_segments(runs)[count:], strict=True)
    ]
    return [*segments, *later]


def _line_from(ancestor: str, runs: Sequence[RecordedRun]) -> list[str]:
    """The ancestor, and those of the runs that descend from it."""
    line = {ancestor: None}
    for run in runs:
        if run.follows in line:
            line[run.id] = None
    return list(line)


def require_tables(purpose: str) -> None:
    if not (find_spec("xarray") and find_spec("zarr")):
        raise ValueError(f"{purpose} needs xarray and zarr: install tailrace[tables]")


def read(directory: Path) -> Contents:
    path = directory / FILE_NAME
    if not storage.exists(path):
        raise FileNotFoundError(
            f"{directory} has no {FILE_NAME}: name a directory that was given to `tailrace submit --keep`"
        )
    return versioned.decode_checked(path.read_bytes(), Contents, FORMAT, path)


def write(lock: storage.WriterLock, manifest: Contents) -> None:
    lock.replace_file(lock.directory / FILE_NAME, versioned.with_checksum(versioned.encode(manifest)))
    lock.sync()
