"""A recording as xarray datasets."""

import logging
import os
from collections import defaultdict
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import NDArray

from tailrace.bridge.pool_member import Description
from tailrace.recording import manifest, stores
from tailrace.recording.manifest import (
    BLANK_ROWS,
    DEFINITION,
    LARGE,
    ROW,
    SIMULATION,
    SUPERSEDED,
    RecordedRun,
)
from tailrace.recording.members import DESCRIPTIONS, MemberRecordings, joined

if TYPE_CHECKING:
    import xarray as xr

logger = logging.getLogger("tailrace")

NAMED_MEMBERS = 20


def open_results(
    directory: str | os.PathLike[str], superseded: bool = False, simulation: str | None = None
) -> dict[str, "xr.Dataset"]:
    """Each analysis' recorded results so far, along `step`. Values are read from disk when they are used.

    With `superseded=True` the datasets also have the results that a later run went back over. A step can then
    occur twice, so they lie along `row`, in the order in which they were recorded.

    If simulations of several names have results, these come one after the other, the latest last, and the
    coordinate `simulation` tells them apart. Give a name to get only that simulation's.

    The directory of a pool's job gives datasets along `member` and `step`, unless a member is named.
    """
    if not (recordings := MemberRecordings(directory)).exists():
        return _of_one(recordings.directory, superseded, simulation)
    if simulation is not None:
        if simulation not in (names := [member.name for member in recordings.members()]):
            raise KeyError(f"the directory has no member {simulation!r}; it has {names[:NAMED_MEMBERS]}")
        return _of_one(recordings.recording(simulation), superseded, None)
    if superseded:
        raise ValueError("superseded results are read for one member at a time: name it as `simulation`")
    return {analysis: joined(analysis, members) for analysis, members in of_members(directory).items()}


def of_members(
    directory: str | os.PathLike[str], only: str | None = None
) -> defaultdict[str, list[tuple[Description, "xr.Dataset"]]]:
    """By analysis: each member's results in the directory of a pool's job.

    A member has the parameters of its last row's run, so a run that adds no row relabels none.
    """
    recordings, found = MemberRecordings(directory), defaultdict(list)
    for folder in recordings.left_out(members := recordings.members()):
        logger.warning(
            "The table lacks the results in %s, whose %s or description in %s is missing.",
            *(folder, manifest.FILE_NAME, DESCRIPTIONS),
        )
    for member in members:
        for analysis, data in _of_one(recordings.recording(member.name), False, None, only).items():
            last_run = str(data["run"].values[-1]) if data["run"].size else ""
            found[analysis].append((member.in_run(last_run), data))
    return found


def _of_one(
    directory: Path, superseded: bool, simulation: str | None, only: str | None = None
) -> dict[str, "xr.Dataset"]:
    from tailrace.recording import gaps, widths  # They import xarray.

    choose = partial(_histories_of, simulation)
    datasets = read_datasets(directory, gaps_as_nan=True, choose=choose, only=only)
    for analysis, stored in datasets.items():
        for variable in stored.values():
            variable.attrs.pop(BLANK_ROWS, None)
            variable.attrs.pop(LARGE, None)
        stored.update(widths.completed(stored))
        data = datasets[analysis] = _with_steps(stored) if superseded else _surviving(stored)
        data.update(gaps.flags_with_gaps(data))
        # xarray cannot mask NumPy's own strings, so one text would make `where` fail for the whole dataset.
        data.update(
            {name: variable.astype(object) for name, variable in data.items() if variable.dtype.kind == "T"}
        )
        known = (data[DEFINITION].values != "") & (data["status"].values == "ok")
        definitions, steps = data[DEFINITION].values[known], data["step"].values[known]
        if changes := steps[1:][definitions[1:] != definitions[:-1]].tolist():
            logger.warning(
                "The definition of %r changed at step %s. Its rows are told apart by `definition`.",
                analysis,
                ", ".join(map(str, changes)),
            )
    return datasets


def _histories_of(simulation: str | None, runs: Sequence[RecordedRun]) -> dict[str, dict[str, int]]:
    names = {run.simulation or "" for run in runs}
    if simulation is not None and simulation not in names:
        raise KeyError(f"the recording has no simulation {simulation!r}; it has {sorted(names)}")
    return manifest.histories(runs, simulation)


def _latest_history(runs: Sequence[RecordedRun]) -> dict[str, dict[str, int]]:
    return dict([*manifest.histories(runs).items()][-1:])


def read_datasets(
    directory: Path,
    *,
    gaps_as_nan: bool,
    choose: Callable[[Sequence[RecordedRun]], dict[str, dict[str, int]]] = _latest_history,
    only: str | None = None,
) -> dict[str, "xr.Dataset"]:
    """All stored rows. `gaps_as_nan` makes floats of the integers, which otherwise have a `_FillValue`.

    Rows count as superseded unless they are in one of the histories that `choose` gives for the runs.
    """
    from tailrace.recording.datasets import dataset_of
    from tailrace.recording.store.checked import CheckedStore  # They import Zarr and xarray.

    manifest.read(directory)
    opened = {}
    for analysis, path in stores.by_analysis(directory).items():
        try:
            if only in (None, analysis):
                opened[analysis] = CheckedStore(path)
        except ValueError as error:
            logger.warning("%s is damaged, and is left out: %s", path, error)
    runs = manifest.read(directory).runs  # A recorder notes a run before its rows, so this has them all.
    histories = choose(runs)
    return {analysis: dataset_of(store, runs, histories, gaps_as_nan) for analysis, store in opened.items()}


def surviving_rows(data: "xr.Dataset") -> NDArray[np.intp]:
    """The rows that no later run has superseded, by simulation and then by step."""
    rows = np.flatnonzero(~data[SUPERSEDED].values)
    names = data[SIMULATION].values[rows].tolist() if SIMULATION in data.coords else [""] * len(rows)
    last_rows = dict(zip(names, rows.tolist(), strict=True))
    return rows[np.lexsort((data["step"].values[rows], np.array([last_rows[name] for name in names], int)))]


def _surviving(data: "xr.Dataset") -> "xr.Dataset":
    return data.isel({ROW: surviving_rows(data)}).drop_vars(SUPERSEDED).swap_dims({ROW: "step"})


def _with_steps(data: "xr.Dataset") -> "xr.Dataset":
    """Leaves out the rows that are so damaged that not even their step is known."""
    return data.isel({ROW: data["step"].values >= 0})
