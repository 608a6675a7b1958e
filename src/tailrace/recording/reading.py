"""A recording as xarray datasets."""

import logging
import os
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import NDArray

from tailrace.recording import manifest, stores
from tailrace.recording.manifest import BLANK_ROWS, DEFINITION, LARGE, ROW, SUPERSEDED

if TYPE_CHECKING:
    import xarray as xr

logger = logging.getLogger("tailrace")


def open_results(directory: str | os.PathLike[str], superseded: bool = False) -> dict[str, "xr.Dataset"]:
    """Each analysis' recorded results so far, along `step`. Values are read from disk when they are used.

    With `superseded=True` the datasets also have the results that a later run went back over. A step can then
    occur twice, so they lie along `row`, in the order in which they were recorded.
    """
    from tailrace.recording import gaps, widths  # They import xarray.

    datasets = read_datasets(Path(directory).expanduser(), gaps_as_nan=True)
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


def read_datasets(directory: Path, *, gaps_as_nan: bool) -> dict[str, "xr.Dataset"]:
    """All stored rows. `gaps_as_nan` makes floats of the integers, which otherwise have a `_FillValue`."""
    from tailrace.recording.datasets import dataset_of
    from tailrace.recording.store.checked import CheckedStore  # They import Zarr and xarray.

    manifest.read(directory)
    opened = {}
    for analysis, path in stores.by_analysis(directory).items():
        try:
            opened[analysis] = CheckedStore(path)
        except ValueError as error:
            logger.warning("%s is damaged, and is left out: %s", path, error)
    runs = manifest.read(directory).runs  # A recorder notes a run before its rows, so this has them all.
    return {analysis: dataset_of(store, runs, gaps_as_nan) for analysis, store in opened.items()}


def surviving_rows(data: "xr.Dataset") -> NDArray[np.intp]:
    """The rows that no later run has superseded, in the order of their steps."""
    rows = np.flatnonzero(~data[SUPERSEDED].values)
    return rows[np.argsort(data["step"].values[rows], kind="stable")]


def _surviving(data: "xr.Dataset") -> "xr.Dataset":
    return data.isel({ROW: surviving_rows(data)}).drop_vars(SUPERSEDED).swap_dims({ROW: "step"})


def _with_steps(data: "xr.Dataset") -> "xr.Dataset":
    """Leaves out the rows that are so damaged that not even their step is known."""
    return data.isel({ROW: data["step"].values >= 0})
