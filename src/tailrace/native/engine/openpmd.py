"""The step of a program that writes through openPMD. Its arrays are named as `tailrace replay` names them."""

import re
from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tailrace.bridge.particles.declaration import Particles
from tailrace.datasets import openpmd_standard as standard
from tailrace.native.engine.messages import GLOBAL_ARRAY, GLOBAL_VALUE, Attributes
from tailrace.native.engine.settings import Settings, matches
from tailrace.native.engine.steps import (
    AdiosStep,
    AdiosVariable,
    Chunk,
    SortedStep,
    Species,
    count_rows,
    joined,
    tally_rows,
    without_iteration,
)

_USUAL_PATH = re.compile(r"/data/(\d+/)?(fields|meshes|particles)/")
_NUMBERED_TIME = re.compile(r"/data/(\d+)/time")
_GROUP_TABLE = "__openPMD_groups"
"""Under this path openPMD notes the latest step that had each group. A constant is a group too.

Nothing else tells what a step has left out, since ADIOS2 keeps the variables and attributes of earlier ones.
"""


class _Component(NamedTuple):
    """A scalar record, or one component of a vector."""

    attributes: Attributes
    record: Attributes
    variable: AdiosVariable
    is_constant: bool
    """ADIOS2 has no variable for it, and the attributes `value` and `shape` stand for one."""

    @property
    def is_written(self) -> bool:
        """Whether this rank has put any of it."""
        return bool(self.variable.chunks)

    @property
    def unit_si(self) -> float:
        return float(self.attributes.first("unitSI", 1))

    @property
    def units(self) -> str | None:
        return standard.units_of(self.record["unitDimension"].tolist())

    def constant(self, shape: tuple[int, ...]) -> NDArray[Any]:
        return np.broadcast_to(standard.in_si(self.attributes["value"], self.unit_si), shape)


def is_openpmd(output: AdiosStep) -> bool:
    if "/openPMD" in output.attributes:
        return True
    if not output.attributes and any(map(_USUAL_PATH.match, output.variables)):
        raise ValueError(
            "this rank writes openPMD without its attributes, which the engine needs on every rank: "
            "leave adios2.attribute_writing_ranks out of openPMD's options"
        )
    return False


def read_step(output: AdiosStep, settings: Settings) -> SortedStep | None:
    """Returns None if the step has no iteration."""
    if (found := _find_iteration(output.attributes)) is None:
        return None
    number, base = found
    iteration = output.attributes.under(base)
    step = SortedStep(
        time=float(iteration["time"][0]) * float(iteration.first("timeUnitSI", 1)), iteration=number
    )
    if settings.rank == 0:
        step.fields[standard.ITERATION] = AdiosVariable(
            GLOBAL_VALUE, np.dtype(np.int64), (), [Chunk((), np.array(number, np.int64))]
        )

    meshes_path = f"{base}/{output.attributes.first('/meshesPath', 'meshes/')}"
    for name, component in _components(output, meshes_path, 1).items():
        step.arrays[without_iteration(meshes_path + name)] = name
        if matches(name, settings.ignore):
            continue
        position = component.attributes.get("position", [0.0])
        with step.left_out_on_error(name):
            step.grids[name] = standard.grid_of(component.record, position, component.variable.shape)
            if component.is_written or (component.is_constant and settings.rank == 0):
                step.fields[name] = _mesh(component)

    particles_path = f"{base}/{output.attributes.first('/particlesPath', 'particles/')}"
    by_species: dict[str, dict[str, _Component]] = {}
    for path, component in _components(output, particles_path, 2).items():
        name, _, column = path.partition("/")
        is_column = not (column.startswith("particlePatches/") or matches(path, settings.ignore))
        step.arrays[without_iteration(particles_path + path)] = name if is_column else path
        if is_column:
            by_species.setdefault(name, {})[column] = component
    for name, columns in by_species.items():
        with step.left_out_on_error(name):
            step.particles[name] = _species(name, columns, settings)
    if shared := step.grids.keys() & {standard.ITERATION, *step.particles}:
        raise ValueError(f"the mesh {min(shared)!r} has the name of a species or of the iteration's number")
    return step


def _find_iteration(attributes: Attributes) -> tuple[int, str] | None:
    """The number and the path of the step's iteration."""
    encoding = attributes.first("/iterationEncoding")
    if encoding == "variableBased":
        found = [(int(number), "/data") for number in attributes.get("/data/snapshot", ())]
    else:
        numbered = filter(None, map(_NUMBERED_TIME.fullmatch, attributes))
        found = [(int(match[1]), f"/data/{match[1]}") for match in numbered]
    if encoding == "groupBased" or len(found) > 1:
        raise ValueError(
            "the engine needs each openPMD iteration in a step of its own: choose the variable-based or "
            "file-based encoding, and close each iteration before the next"
        )
    return found[0] if found else None


def _components(output: AdiosStep, group: str, record_depth: int) -> dict[str, _Component]:
    """By their paths within the group. The first `record_depth` parts of such a path name the record."""
    attributes = output.attributes
    values = (name.removesuffix("/value") for name in attributes if name.endswith("/value"))
    constants = {path for path in values if f"{path}/shape" in attributes}
    components = {}
    for path in sorted(constants | output.variables.keys()):
        if not path.startswith(group):
            continue
        name, own, variable = path.removeprefix(group), attributes.under(path), output.variables.get(path)
        if not (variable and variable.chunks) and _GROUP_TABLE + "/data" in attributes:
            if path in constants and _is_in_step(path, attributes):
                variable = None
            elif variable is None or not _is_in_step(path.rpartition("/")[0], attributes):
                continue
        record = attributes.under(group + "/".join(name.split("/")[:record_depth]))
        stored = variable or AdiosVariable(GLOBAL_ARRAY, own["value"].dtype, tuple(own["shape"].tolist()), [])
        components[name] = _Component(own, record, stored, is_constant=variable is None)
    return components


def _is_in_step(group: str, attributes: Attributes) -> bool:
    return bool(attributes.first(_GROUP_TABLE + group) == attributes.first(_GROUP_TABLE + "/data"))


def _mesh(component: _Component) -> AdiosVariable:
    stored, chunks, unit_si = component.variable, component.variable.chunks, component.unit_si
    if component.is_constant:
        chunks = [
            Chunk((0,) * len(stored.shape), np.broadcast_to(component.attributes["value"], stored.shape))
        ]
    return AdiosVariable(
        GLOBAL_ARRAY,
        standard.dtype_in_si(stored.dtype, unit_si),
        stored.shape,
        chunks,
        component.units,
        unit_si,
    )


def _species(name: str, components: Mapping[str, _Component], settings: Settings) -> Species:
    rows = count_rows(name, {column: part.variable for column, part in components.items() if part.is_written})
    constant_rows = min(int(component.attributes.first("shape", 0)) for component in components.values())
    variables = [component.variable for component in components.values() if not component.is_constant]
    if settings.rank == 0 and not variables:
        rows = constant_rows
    dtypes = {
        column: standard.column_dtype(record, component.variable.dtype, component.unit_si)
        for column, component in components.items()
        if (record := column.partition("/")[0]) != standard.OFFSET
    }
    units = {column: unit for column in dtypes if (unit := components[column].units)}
    for column, component in components.items():
        if rows and not (component.is_written or (component.is_constant and component.variable.shape[0])):
            raise ValueError(f"this rank has put {rows} rows of {name!r}, but not their column {column!r}")

    def load(column: str) -> NDArray[Any]:
        if (component := components[column]).is_written:
            return standard.in_si(joined(component.variable), component.unit_si)
        return component.constant((rows,)) if rows else np.empty(0, component.variable.dtype)

    def table() -> dict[str, NDArray[Any]]:
        columns = {column: load(column).astype(dtype, copy=False) for column, dtype in dtypes.items()}
        for path, offset in components.items():
            record, _, axis = path.partition("/")
            position = f"{standard.POSITION}/{axis}"
            if (
                record == standard.OFFSET
                and position in columns
                and (offset.is_written or offset.attributes.first("value"))
            ):
                columns[position] = columns[position] + load(path)
        return columns

    return Species(Particles(dtypes, units), table, tally_rows(variables))
