"""The directory of a pool's job: an ordinary recording for each member, and all of them as one dataset."""

import logging
import os
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec
import numpy as np

from tailrace import storage
from tailrace.bridge.pool_member import Description, Parameters
from tailrace.client import tables
from tailrace.client.columns import EXACT_IN_FLOATS, exceeds_floats
from tailrace.protocol.control.endings import NO_REASON, EndReason
from tailrace.protocol.state import legs
from tailrace.recording import manifest, stores

if TYPE_CHECKING:
    import xarray as xr

logger = logging.getLogger("tailrace")

DESCRIPTIONS = ".members"
"""The folder with each member's name and parameters. No member's own folder begins with a dot."""
JSON_FILES = "[!.]*.json"
"""The pattern leaves out hidden files, such as those that macOS puts beside others."""
MEMBER, STEP = "member", "step"


class RecordedMember(Description, frozen=True):
    """Its `parameters` are those of any run that is not listed."""

    runs: dict[str, Parameters] = {}
    """The parameters of each whole run, in the order of the runs."""
    ending: EndReason = NO_REASON
    """Why the last of them counts as aborted, if it does."""

    def in_run(self, run: str) -> Description:
        return Description(self.name, self.runs.get(legs.whole_run(run), self.parameters))


class MemberRecordings:
    def __init__(self, directory: str | os.PathLike[str]) -> None:
        self.directory = Path(directory).expanduser()

    def exists(self) -> bool:
        return storage.exists(self.directory / DESCRIPTIONS)

    def make(self) -> None:
        if storage.exists(self.directory / manifest.FILE_NAME) and not self.exists():
            raise ValueError(f"{self.directory} is the recording of one simulation: name another directory")
        storage.make_folders(self.directory / DESCRIPTIONS)
        storage.check_guarded(self.directory)

    def recording(self, member: str) -> Path:
        return self.directory / storage.file_name(member)

    def describe(self, member: Description, run: str, ending: EndReason = NO_REASON) -> None:
        """Notes the latest whole run. The directory may have been moved away since the submit."""
        self.make()
        path = self.directory / DESCRIPTIONS / f"{storage.file_name(member.name)}.json"
        known = _read(path) if storage.exists(path) else RecordedMember(member.name, member.parameters)
        runs = known.runs | {run: member.parameters}
        storage.write_whole(
            path, msgspec.json.encode(RecordedMember(known.name, known.parameters, runs, ending))
        )

    def members(self) -> list[RecordedMember]:
        """The members that have a recording, sorted by name."""
        found = map(_read, (self.directory / DESCRIPTIONS).glob(JSON_FILES))
        recorded = (own for own in found if storage.exists(self.recording(own.name) / manifest.FILE_NAME))
        return sorted(recorded, key=lambda member: member.name)

    def left_out(self, members: Sequence[Description]) -> list[Path]:
        """The folders that have results, and belong to none of these members."""
        folders = {store.parent for store in self.directory.glob(f"[!.]*/*{stores.ENDING}")}
        return sorted(folders - {self.recording(member.name) for member in members})


def _read(path: Path) -> RecordedMember:
    return msgspec.json.decode(path.read_bytes(), type=RecordedMember)


def joined(analysis: str, members: Sequence[tuple[Description, "xr.Dataset"]]) -> "xr.Dataset":
    """One dataset along `member` and `step`. A step that a member lacks has an empty status and no value.

    A field whose axes differ from member to member goes on as `value#2`, as it does from run to run.
    """
    import xarray as xr

    steps = np.unique(np.concatenate([data[STEP].values for _, data in members]))
    axes: dict[str, xr.DataArray] = {}
    fields: dict[str, dict[int, tuple[np.ndarray[Any, Any], xr.Variable]]] = {}
    labels = {str(name) for _, data in members for name in data.coords if data[name].dims == (STEP,)} - {STEP}
    for number, (member, data) in enumerate(members):
        rows = np.searchsorted(steps, data[STEP].values)
        names = {dim: _axis_name(axes, str(dim), data[dim]) for dim in data.sizes if dim != STEP}
        for name, stored in data.variables.items():
            if name != STEP and STEP in stored.dims:
                dims = [names.get(dim, dim) for dim in stored.dims]
                variable = xr.Variable(dims, stored.values, stored.attrs)
                if (field := _field_name(fields, str(name), variable)) != name and field not in fields:
                    logger.warning(
                        "%r of %r has other axes in %r than in the members before, so it goes on as %r.",
                        *(name, analysis, member.name, field),
                    )
                fields.setdefault(field, {})[number] = rows, variable
    variables = {name: _stacked(parts, len(members), len(steps)) for name, parts in fields.items()}
    coords: dict[str, Any] = {MEMBER: np.array([member.name for member, _ in members], object), STEP: steps}
    coords |= {name: (name, axis.values, axis.attrs) for name, axis in axes.items() if axis.coords}
    coords |= {name: variables.pop(name) for name in labels}
    for name, values in _parameters([member for member, _ in members]).items():
        is_taken = name in coords or name in variables or name in axes
        coords[f"parameters.{name}" if is_taken else name] = MEMBER, values
    return xr.Dataset(variables, coords)


def _axis_name(axes: dict[str, "xr.DataArray"], name: str, axis: "xr.DataArray") -> str:
    """Axes share a name only if their lengths, coordinates and units agree."""
    unique, number = name, 1
    while unique == MEMBER or not axes.setdefault(unique, axis).identical(axis):
        number += 1
        unique = f"{name}#{number}"
    return unique


def _field_name(
    fields: Mapping[str, Mapping[int, tuple[Any, "xr.Variable"]]], name: str, own: "xr.Variable"
) -> str:
    def form(variable: "xr.Variable") -> object:
        return variable.dims, variable.attrs.get("units")

    unique, number = name, 1
    while unique == MEMBER or (
        unique in fields and form(next(iter(fields[unique].values()))[1]) != form(own)
    ):
        number += 1
        unique = f"{name}#{number}"
    return unique


def _stacked(parts: Mapping[int, tuple[Any, "xr.Variable"]], members: int, steps: int) -> "xr.Variable":
    import xarray as xr

    first, arrays = next(iter(parts.values()))[1], [variable.values for _, variable in parts.values()]
    shape = (members, steps, *first.shape[1:])
    has_gaps = sum(len(rows) for rows, _ in parts.values()) < members * steps
    blank: object
    if all(map(_has_flags, arrays)):
        dtype, blank = np.dtype(object), None
    elif any(array.dtype.kind in "OUT" for array in arrays):
        is_text = all(isinstance(value, str) for array in arrays for value in array.flat[:1])
        dtype, blank = np.dtype(object), "" if is_text else None
    else:
        dtype, blank = (
            np.result_type(*arrays, *[np.float64] * (has_gaps and arrays[0].dtype.kind in "iu")),
            np.nan,
        )
        if dtype.kind in "fc" and any(map(exceeds_floats, arrays)):
            dtype = np.dtype(object)
    stack = np.full(shape, blank, dtype) if has_gaps else np.empty(shape, dtype)
    for (number, (rows, _)), array in zip(parts.items(), arrays, strict=True):
        stack[number, rows] = array
    if all(map(_has_flags, arrays)):
        is_missing = np.equal(stack, None)  # type: ignore[call-overload]
        encoding = tables.FLAG_ENCODING if is_missing.any() else {}
        flags = xr.Variable((MEMBER, *first.dims), is_missing, first.attrs, encoding)
        return flags.copy(data=tables.with_gaps(np.equal(stack, True), is_missing))
    return xr.Variable((MEMBER, *first.dims), stack, first.attrs)


def _has_flags(array: np.ndarray[Any, Any]) -> bool:
    if array.dtype != object:
        return bool(array.dtype == bool)
    return all(value is None or isinstance(value, tables.Flag) for value in np.asarray(array).flat)


def _parameters(members: Sequence[Description]) -> dict[str, np.ndarray[Any, Any]]:
    """A missing number is NaN. Texts are objects, with None for a missing one."""
    columns = {}
    for name in dict.fromkeys(name for member in members for name in member.parameters):
        values = [member.parameters.get(name) for member in members]
        kinds = set(map(type, values))
        is_exact = all(not isinstance(value, int) or abs(value) <= EXACT_IN_FLOATS for value in values)
        if len(kinds) == 1 and str not in kinds:
            columns[name] = np.array(values)
        else:
            columns[name] = np.array(
                values, float if kinds <= {int, float, type(None)} and is_exact else object
            )
    return columns
