"""`tailrace replay`: plays saved output into a cluster, as a simulation would have put it.

One process reads, and has a bridge for each rank. So a chunk of the file is unpacked once, however many ranks
share it.
"""

import re
import time
from collections import Counter
from collections.abc import Sequence
from contextlib import ExitStack
from itertools import pairwise
from math import prod
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tailrace.bridge import Bridge
from tailrace.bridge.particles.declaration import Particles
from tailrace.cli.text import note
from tailrace.datasets import time_axes
from tailrace.datasets.arrays import SavedArray, SavedRun
from tailrace.datasets.files import open_arrays
from tailrace.datasets.particles import SavedParticles, are_particles
from tailrace.errors import ClusterError
from tailrace.net.loops import raise_file_limit
from tailrace.protocol.arrays.declaration import Block
from tailrace.protocol.arrays.labels import TIME_DIM

PUT_TIMEOUT_S = 60.0
"""No solver waits here, and the timeout also limits how large a rank's block may be."""
PROGRESS_S = 5.0
MOST_NUMBERED = 3
"""So many arrays whose names differ only in numbers may be the components of a vector."""


class Choice(NamedTuple):
    """What the user has said about a file's arrays."""

    names: Sequence[str]
    static: Sequence[str]
    time: str | None
    time_dim: str | int | None


def replay(address: str, path: Path, ranks: int, choice: Choice) -> None:
    raise_file_limit()
    with open_arrays(path) as stored, ExitStack() as stack:
        try:
            run, particles, times = _chosen(stored, choice)
        except (KeyError, ValueError) as error:  # The reader names the arguments of `evaluate`.
            reason = error.args[0].replace("`time_dim`", "--time-dim").replace("in `static`", "with --static")
            raise ValueError(reason.replace("`static`", "--static").replace("`time`", "--time")) from None
        arrays = list(run.opened.values())
        blocks = {array.name: _blocks(array, ranks) for array in arrays}
        owned = [{name: cut[rank] for name, cut in blocks.items() if cut[rank:]} for rank in range(ranks)]
        declared = {species.name: Particles(species.dtypes, species.units) for species in particles}
        if not (owned[-1] or declared):
            raise ValueError(f"the arrays are too small for {ranks} ranks: give fewer with --ranks")
        bridges = [
            stack.enter_context(
                Bridge(address, rank=rank, size=ranks, arrays=own | declared, put_timeout=PUT_TIMEOUT_S)
            )
            for rank, own in enumerate(owned)
        ]
        names = ", ".join([*blocks, *declared])
        note(f"Replaying {len(times)} steps of {names}, from time {times[0]:g} to {times[-1]:g}")
        noted_at = time.monotonic()
        for step, now in enumerate(times):
            for bridge in bridges:
                _wait_for_room(bridge, step)
            _put(
                step,
                now,
                run.shift(step),
                [array for array in arrays if step == 0 or array.time_axis is not None],
                particles,
                bridges,
                owned,
            )
            if time.monotonic() - noted_at > PROGRESS_S:
                note(f"Put {step + 1} of {len(times)} steps")
                noted_at = time.monotonic()
        if undelivered := {step for bridge in bridges for step in bridge.close().undelivered}:
            raise ClusterError(f"the cluster did not take the steps {sorted(undelivered)}")
        note(f"Replayed {len(times)} steps")


def _chosen(stored: Any, choice: Choice) -> tuple[SavedRun, list[SavedParticles], NDArray[np.float64]]:
    numbered = Counter(
        re.sub(r"[0-9]+", "N", str(name))
        for name in stored
        if not (time_axes.axis_names(stored[name]) or are_particles(stored[name]))
    )
    if choice.time_dim is None and (
        series := [name for name, count in numbered.items() if count > MOST_NUMBERED]
    ):
        raise ValueError(
            f"the arrays {series[0]!r} may be one step each, which replay cannot play: "
            "stack them along a time axis, or give --time-dim if each has one"
        )
    run = SavedRun(stored, choice.static, choice.time_dim)
    clock = choice.time
    if clock is not None and clock not in stored:
        clock_values = next(
            (x.coords[clock] for x in stored.values() if clock in getattr(x, "coords", ())), None
        )
        if clock_values is None:
            raise ValueError(f"--time is {clock!r}, but the arrays are {list(stored)}")
    else:
        clock_values = stored.get(clock)
    fields = [
        name for name in run.names if name != clock and not time_axes.could_be_times(name, stored[name])
    ]
    particles = {name: run.particles(name) for name in choice.names or fields}
    for name in (name for name, species in particles.items() if not species):
        run.open(name)
    if not len(times := run.times(clock_values)):
        raise ValueError("the file has no steps")
    return run, [*filter(None, particles.values())], times


def _blocks(array: SavedArray, ranks: int) -> list[Block]:
    """Slabs along the first axis that is long enough, or else the longest. A small array gives fewer."""
    shape, options = array.shape, dict[str, Any](static=array.time_axis is None)
    if (labels := array.labels) and TIME_DIM not in labels.dims:
        units = {**labels.coord_units, **({"": labels.units} if labels.units else {})}
        options |= {"dims": labels.dims, "coords": labels.coords, "units": units}
        options["moving"] = tuple(array.shifts) or None
    if not shape:
        return [Block((), (), (), array.dtype, **options)]
    axis = int(np.argmax(np.minimum(shape, ranks)))
    edges = np.linspace(0, shape[axis], min(ranks, shape[axis]) + 1).round().astype(int).tolist()
    before, after = shape[:axis], shape[axis + 1 :]
    return [
        Block(
            shape,
            (*[0] * axis, start, *[0] * len(after)),
            (*before, stop - start, *after),
            array.dtype,
            **options,
        )
        for start, stop in pairwise(edges)
        if prod(shape)
    ]


def _wait_for_room(bridge: Bridge, step: int) -> None:
    noted = ""
    while True:
        began = time.monotonic()
        if bridge.wait_for_analysis(PROGRESS_S):
            return
        if time.monotonic() - began < PROGRESS_S / 2:  # It returns early only if the step can never come.
            raise ClusterError(f"the cluster will not take step {step}, so the replay ends there")
        if (awaited := bridge.statistics().waiting_for or "a job to take the next step") != noted:
            note(f"Waiting for {(noted := awaited)}")


def _put(
    step: int,
    now: float,
    shift: dict[str, float],
    arrays: list[SavedArray],
    particles: list[SavedParticles],
    bridges: list[Bridge],
    owned: list[dict[str, Block]],
) -> None:
    """Reads only the arrays that some job wants."""
    ranks = list(zip(bridges, owned, strict=True))
    wanted = {name for bridge, own in ranks for name in own if bridge.wants(name)}
    values = {array.name: _read(array, step) for array in arrays if array.name in wanted}
    tables = {
        species.name: species.read(step, species.dtypes)
        for species in particles
        if any(bridge.wants(species.name) for bridge in bridges)
    }
    for bridge, own in ranks:
        pieces: dict[str, Any] = {name: values[name][_slices(own[name])] for name in own if name in values}
        for name, table in tables.items():
            pieces[name] = {key: np.array_split(table[key], bridge.size)[bridge.rank] for key in table}
        if bridge.put(pieces, time=now, wait=False, shift=shift).status == "skipped":
            raise ClusterError(f"step {step} was skipped, so the replay ends there")


def _slices(block: Block) -> Any:
    return *(slice(start, start + n) for start, n in zip(block.start, block.shape, strict=True)), ...


def _read(array: SavedArray, step: int) -> NDArray[Any]:
    try:
        return array.read(step, tuple((0, length, 1) for length in array.shape)).astype(
            array.dtype, copy=False
        )
    except Exception as error:  # Each library has errors of its own for a damaged chunk.
        raise ValueError(f"step {step} of {array.name!r} cannot be read: {error}") from error
