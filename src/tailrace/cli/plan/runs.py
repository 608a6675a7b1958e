"""The run that a plan is for, as the command's options and a kept directory describe it."""

import os
import re
from collections.abc import Sequence
from itertools import pairwise, product, zip_longest
from math import prod
from pathlib import Path

import numpy as np
from click import BadParameter, UsageError
from msgspec.structs import replace

from tailrace.bridge.arrays.statics import check_static_bytes
from tailrace.bridge.particles.declaration import Particles
from tailrace.campaign import files
from tailrace.formats.recordings import ARRAYS_FORMAT
from tailrace.protocol.arrays.assembly import assemble
from tailrace.protocol.arrays.declaration import Block, Layout
from tailrace.protocol.arrays.decomposition import Decomposition
from tailrace.protocol.state import lineage
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.wire.documents import Run
from tailrace.protocol.wire.messages.bounds import FOLLOWS_VARIABLE, MAX_RANKS, SIMULATION_VARIABLE
from tailrace.recording import declarations
from tailrace.recording.manifest import STATES

_LENGTHS = r"[1-9]\d*(?:x[1-9]\d*)*"
_ARRAY = re.compile(
    rf"(?P<name>[^=]+)=(?P<dtype>\w+):(?P<shape>{_LENGTHS}|)"
    r"(?::(?P<static>static)|:every=(?P<every>\d+)|:dims=(?P<dims>[^:]+))*"
)
_PARTICLES = re.compile(r"([^=]+)=particles:([^:=,]+=\w+(?:,[^:=,]+=\w+)*)(?::every=(\d+))?")


def imagined_run(
    arrays: Sequence[str],
    ranks: str | None,
    kept: Path | None,
    first_step: int | None,
    put_timeout_s: float | None,
) -> Run:
    """What the options leave open is as in the directory's latest run."""
    before = declarations.read(kept.expanduser()) if kept else declarations.Declared(ARRAYS_FORMAT)
    layouts, buffer_bytes = dict(before.arrays), before.buffer_bytes
    for layout in map(_parse_array, arrays):
        old = layouts.get(layout.name)
        keeps_labels = old and old.labels and old.shape == layout.shape
        layouts[layout.name] = replace(layout, labels=old.labels) if old and keeps_labels else layout
    if not layouts:
        known = f"{kept} has no {declarations.FILE_NAME} yet, so " if kept else ""
        raise UsageError(f"{known}describe the simulation, as in --array phi=float32:800x600 --ranks 4x4")
    if ranks is not None:
        layouts, size = _divided(layouts, ranks)
        buffer_bytes = buffer_bytes if size == len(buffer_bytes) else [None] * size
    elif arrays:
        raise UsageError("--array needs --ranks, which says how the arrays are divided")
    name = os.environ.get(SIMULATION_VARIABLE, "")
    run = Run(
        Leg("planned"),
        layouts,
        [""] * len(buffer_bytes),
        buffer_bytes,
        put_timeout_s or before.put_timeout_s,
        first_step=_restart_step(kept, name) if kept and first_step is None else first_step or 0,
        simulation=name,
        follows=os.environ.get(FOLLOWS_VARIABLE, "").strip(),
    )
    _check_static_arrays(run)
    return run


def _check_static_arrays(run: Run) -> None:
    """Refuses a run whose bridges would not open."""
    held_bytes = np.zeros(run.size)
    for layout in run.layouts.values():
        if layout.static:
            sizes = (layout.blocks.stops - layout.blocks.starts).prod(axis=1)
            held_bytes += np.bincount(layout.blocks.ranks, sizes, run.size) * np.dtype(layout.dtype).itemsize
    try:
        check_static_bytes(int(held_bytes.max()), run.put_timeout_s)
    except ValueError as error:
        raise UsageError(f"the bridge of rank {held_bytes.argmax()} would not open: {error}") from None


def _lengths(text: str) -> tuple[int, ...]:
    return tuple(int(length) for length in text.split("x") if length)


def _parse_array(text: str) -> Layout:
    """The array as a single rank would declare it."""
    try:
        name, block = _parse_block(text)
        return assemble([{name: block}])[name]
    except (TypeError, ValueError) as error:
        raise BadParameter(f"{text!r}: {error}", param_hint="'--array'") from None


def _parse_block(text: str) -> tuple[str, Block]:
    if match := _PARTICLES.fullmatch(text):
        name, columns, every = match.groups()
        dtypes = dict(column.split("=") for column in columns.split(","))
        return name, Particles(dtypes, every=int(every or 1)).cell(0, 1)
    if not (match := _ARRAY.fullmatch(text)):
        raise BadParameter(
            f"{text!r} is not like phi=float32:800x600 or e=particles:x=f8,id=u8", param_hint="'--array'"
        )
    name, dtype, lengths, static, every, dims = match.groups()
    shape, names = _lengths(lengths), dims and dims.split(",")
    return name, Block(shape, (0,) * len(shape), shape, dtype, int(every or 1), bool(static), names)


def _divided(layouts: dict[str, Layout], ranks: str) -> tuple[dict[str, Layout], int]:
    """The arrays in nearly equal blocks on a grid of ranks, and the number of ranks."""
    if not re.fullmatch(_LENGTHS, ranks) or prod(grid := _lengths(ranks)) > MAX_RANKS:
        raise BadParameter(
            f"{ranks!r} is not a grid like 16x16, of up to {MAX_RANKS:,} ranks", param_hint="'--ranks'"
        )
    divided = {name: _on_grid(layout, grid) for name, layout in layouts.items()}
    if all(len(layout.blocks) < prod(grid) for layout in divided.values()):
        raise BadParameter(
            f"no array can be cut into {ranks} blocks: give the ranks along each axis", param_hint="'--ranks'"
        )
    return divided, prod(grid)


def _on_grid(layout: Layout, grid: tuple[int, ...]) -> Layout:
    """The grid's axes are the array's first. If one is too short or missing, some ranks hold nothing."""
    if layout.columns:  # Particles have one cell for each rank.
        grid = (prod(grid),)
        layout = replace(layout, shape=grid)
    spans = []
    for length, parts in zip_longest(layout.shape, grid, fillvalue=1):
        edges = ((length * part + parts - 1) // parts for part in range(parts + 1))
        spans.append([(start, stop, 1) for start, stop in pairwise(edges)])
    blocks = {
        rank: box[: len(layout.shape)]
        for rank, box in enumerate(product(*spans))
        if all(start < stop for start, stop, _ in box)
    }
    return replace(layout, blocks=Decomposition.of(blocks.items()))


def _restart_step(kept: Path, simulation: str) -> int:
    """The step after the last checkpoint of the simulation's latest run, or else after that run's end."""
    segments = lineage.without_strangers(files.read_history(kept.expanduser() / STATES).segments)
    segments = [run for run in segments if run.end > run.first_step and not run.is_forgotten]
    segments = [run for run in segments if run.simulation == simulation] or segments
    if not (own := [leg for leg in segments if leg.run.is_same_run(segments[-1].run)]):
        return 0
    marked = (step for leg in own for step in leg.clock.checkpoints if step > own[0].first_step)
    return max(marked, default=own[-1].end)
