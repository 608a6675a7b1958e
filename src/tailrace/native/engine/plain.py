"""The step of a program that calls ADIOS2 itself. Its arrays have the names of its variables."""

from dataclasses import replace
from itertools import islice

from tailrace.bridge.particles.declaration import Particles
from tailrace.native.engine.messages import GLOBAL_ARRAY, GLOBAL_VALUE, LOCAL_VALUE
from tailrace.native.engine.settings import Settings, listed, matches
from tailrace.native.engine.steps import (
    AdiosStep,
    AdiosVariable,
    Chunk,
    SortedStep,
    Species,
    count_rows,
    joined,
    tally_rows,
)


def read_step(output: AdiosStep, settings: Settings) -> SortedStep:
    if (settings.interval or 1) > 1:
        raise ValueError("without openPMD each step is an iteration, so leave the parameter Interval out")
    step = SortedStep(time=_time(output, settings) if settings.rank == 0 else None)
    step.arrays = {name: name for name in output.variables}
    for name in _species_names(output, settings):
        step.arrays |= {path: name for path in output.variables if path.startswith(f"{name}/")}
        with step.left_out_on_error(name):
            step.particles[name] = _species(name, output, settings)
    for name, variable in output.variables.items():
        # Many programs put a single value on every rank. As in a file, rank 0's is the one that counts.
        if not variable.chunks or (variable.kind == GLOBAL_VALUE and settings.rank != 0):
            continue
        if matches(name, settings.ignore) or step.arrays[name] != name or name in step.particles:
            continue
        if variable.kind == GLOBAL_VALUE:
            variable = replace(variable, chunks=variable.chunks[-1:])
        elif variable.kind == LOCAL_VALUE:
            cell = Chunk((settings.rank,), variable.chunks[-1].values.reshape(1))
            variable = AdiosVariable(GLOBAL_ARRAY, variable.dtype, (settings.ranks,), [cell])
        elif variable.kind != GLOBAL_ARRAY:
            step.leave_out(
                name,
                f"{name!r} has no global shape and start, so its blocks have no place: "
                "name it in the parameter Ignore, or its group in Particles",
            )
            continue
        step.fields[name] = replace(variable, units=_units(name, output))
    return step


def _species_names(output: AdiosStep, settings: Settings) -> list[str]:
    """A pattern stands for the outermost groups that fit it. A plain name counts even without variables."""
    names = [name for name in listed(settings.particles) if "*" not in name]
    patterns = ",".join(name for name in listed(settings.particles) if "*" in name)
    for path in output.variables if patterns else ():
        groups = (path[:end] for end, letter in enumerate(path) if letter == "/")
        names += islice((group for group in groups if group and matches(group, patterns)), 1)
    return [*dict.fromkeys(names)]


def _time(output: AdiosStep, settings: Settings) -> float | None:
    clock = output.variables.get(settings.time or "time")
    if clock and clock.chunks and clock.chunks[-1].values.size == 1:
        return float(clock.chunks[-1].values.item())
    if settings.time:
        raise ValueError(f"the parameter Time is {settings.time!r}, but rank 0 has put no such single value")
    return None


def _units(name: str, output: AdiosStep) -> str | None:
    attributes = output.attributes.under(name)
    units = attributes.first("units", attributes.first("unit"))
    return units if isinstance(units, str) else None


def _species(name: str, output: AdiosStep, settings: Settings) -> Species:
    columns = {
        path.removeprefix(f"{name}/"): variable
        for path, variable in output.variables.items()
        if path.startswith(f"{name}/") and not matches(path, settings.ignore)
    }
    if not columns:
        raise ValueError(f"the parameter Particles names {name!r}, but no variable begins with '{name}/'")
    count_rows(name, columns)
    dtypes = {column: variable.dtype for column, variable in columns.items()}
    units = {column: unit for column in columns if (unit := _units(f"{name}/{column}", output))}
    return Species(
        Particles(dtypes, units),
        lambda: {column: joined(columns[column]) for column in columns},
        tally_rows(columns.values()),
    )
