"""`tailrace replay`: plays saved output into a cluster, as a simulation would have put it.

One process reads, and has a bridge for each rank. So a chunk of the file is unpacked once, however many ranks
share it.
"""

import posixpath
import re
import secrets
import time
from collections import Counter
from collections.abc import Sequence
from contextlib import ExitStack
from itertools import pairwise
from math import prod
from pathlib import Path
from types import MappingProxyType
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tailrace.bridge import Bridge
from tailrace.bridge.particles.declaration import Particles
from tailrace.bridge.receipt import Receipt
from tailrace.cli.text import note
from tailrace.datasets import time_axes
from tailrace.datasets.arrays import SavedArray, SavedRun
from tailrace.datasets.files import open_arrays
from tailrace.datasets.particles import SavedParticles, are_particles
from tailrace.datasets.stored import Described, PlainArray
from tailrace.errors import ClusterError
from tailrace.net.loops import raise_file_limit
from tailrace.protocol.arrays.declaration import Block
from tailrace.protocol.arrays.labels import TIME_DIM
from tailrace.protocol.arrays.shifts import column_name

PUT_TIMEOUT_S = 60.0
"""No solver waits here, and the timeout also limits how large a rank's block may be."""
PROGRESS_S = 5.0
MOST_NUMBERED = 3
"""So many arrays whose names differ only in numbers may be the components of a vector."""
STEP_NUMBERS = "step"
"""This value of `--time` asks for the steps' numbers, unless the file has such an array."""
_OPTIONS = {
    "`time_dim`": "--time-dim",
    "in `static`": "with --static",
    "`static`": "--static",
    r"`time=range\(\d+\)`": f"--time {STEP_NUMBERS}",
    "`time`": "--time",
    "use fewer arrays": "choose some with --array",
}


class ArrayChoice(NamedTuple):
    """What the user has said about a file's arrays."""

    names: Sequence[str]
    static: Sequence[str]
    time: str | None
    time_dim: str | int | None


class _PacedBridge(Bridge):
    _engine_terms = MappingProxyType({"is_paced": True})


def replay(address: str, path: Path, ranks: int, choice: ArrayChoice) -> None:
    raise_file_limit()
    with open_arrays(path) as stored, ExitStack() as stack:
        try:
            run, particles = _opened(stored, choice)
            times, source = _times(run, choice.time)
            shifts = [run.shift(step) for step in range(len(times))]
        except (KeyError, ValueError) as error:
            raise ValueError(_in_options(error.args[0])) from None
        arrays = list(run.opened.values())
        blocks = {array.name: _blocks(array, ranks) for array in arrays}
        owned = [{name: cut[rank] for name, cut in blocks.items() if cut[rank:]} for rank in range(ranks)]
        declared = {species.name: Particles(species.dtypes, species.units) for species in particles}
        if not (owned[-1] or declared):
            raise ValueError(f"the arrays are too small for {ranks} ranks: give fewer with --ranks")
        launch = secrets.token_hex(8)
        bridges = [
            stack.enter_context(
                _PacedBridge(
                    address,
                    rank=rank,
                    size=ranks,
                    arrays=own | declared,
                    put_timeout=PUT_TIMEOUT_S,
                    launch=launch,
                )
            )
            for rank, own in enumerate(owned)
        ]
        names = ", ".join([*blocks, *declared])
        note(f"Replaying {len(times)} steps of {names}, from time {times[0]:g} to {times[-1]:g}")
        static = ", ".join(array.name for array in arrays if array.time_axis is None)
        note(f"The times are {source}. " + (f"Static arrays: {static}" if static else "No array is static."))
        noted_at, receipts = time.monotonic(), list[Receipt]()
        for step, now in enumerate(times):
            for bridge in bridges:
                _wait_for_room(bridge, step)
            receipts = [receipt for receipt in receipts if receipt.status != "accepted"]
            receipts += _put(
                step,
                now,
                shifts[step],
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
        # A step with particles may be skipped after its put, if the workers have no room for them.
        if skipped := sorted({receipt.step for receipt in receipts if receipt.status == "skipped"}):
            raise ClusterError(f"the steps {skipped} were skipped: the jobs' results say why")
        note(f"Replayed {len(times)} steps")


def _in_options(reason: str) -> str:
    """The reader's errors name the arguments of `evaluate`."""
    for argument, option in _OPTIONS.items():
        reason = re.sub(argument, option, reason)
    return reason


def _opened(stored: dict[str, Any], choice: ArrayChoice) -> tuple[SavedRun, list[SavedParticles]]:
    run = SavedRun(stored, choice.static, choice.time_dim)
    names = choice.names or [name for name in run.names if name != choice.time and _is_data(run, name)]
    numbered = Counter(
        re.sub(r"[0-9]+", "N", name)
        for name, array in run.stored.items()
        if not (any(array.dims) or are_particles(stored[name]))
    )
    series = [name for name in names if numbered[re.sub(r"[0-9]+", "N", name)] > MOST_NUMBERED]
    if choice.time_dim is None and series:
        raise ValueError(
            f"the arrays such as {series[0]!r} may be one step each, which replay cannot play: "
            "stack them along a time axis, or give --time-dim if each has one"
        )
    particles = {name: run.particles(name) for name in names}
    for name in (name for name, species in particles.items() if not species):
        run.open(name)
    return run, [*filter(None, particles.values())]


def _is_data(run: SavedRun, path: str) -> bool:
    """The times, the shifts and each axis' coordinates are labels. No bridge takes a `long double`."""
    array, name = run.stored[path], posixpath.basename(path)
    if isinstance(array, Described) and array.stored_dtype.char in "gG":
        return False
    if isinstance(array, Described) and not array.shape:
        try:
            array.load()
        except ValueError:  # It was never written, and only holds attributes, as a CF grid mapping does.
            return False
    if not array.is_series:
        return True
    is_shift = any(
        name == column_name(dim) and name in other.coords
        for other in run.stored.values()
        for dim in filter(None, other.dims)
    )
    is_axis = array.dims == (name,) or getattr(array.array, "is_scale", False)
    return not (is_axis or is_shift or time_axes.are_times(path, array))


def _times(run: SavedRun, clock: str | None) -> tuple[NDArray[np.float64], str]:
    """Each step's time, and the words for where it is from."""
    given = None if clock is None else run.find(clock)
    if clock == STEP_NUMBERS and not given:
        given, clock = PlainArray(np.arange(run.steps)), None
    elif clock is not None and not given:
        raise ValueError(f"--time is {clock!r}, but the arrays are {list(run.stored)}")
    if not run.steps:
        raise ValueError("the file has no steps")
    times, found = run.times(given)
    return times, repr(clock or found) if clock or found else "the steps' numbers"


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
    bridges: Sequence[Bridge],
    owned: list[dict[str, Block]],
) -> list[Receipt]:
    """Reads only the arrays that some job wants."""
    ranks = list(zip(bridges, owned, strict=True))
    wanted = {name for bridge, own in ranks for name in own if bridge.wants(name)}
    values = {array.name: _read(array, step) for array in arrays if array.name in wanted}
    tables = {
        species.name: species.read(step, species.dtypes)
        for species in particles
        if any(bridge.wants(species.name) for bridge in bridges)
    }
    receipts = []
    for bridge, own in ranks:
        pieces: dict[str, Any] = {name: values[name][_slices(own[name])] for name in own if name in values}
        for name, table in tables.items():
            pieces[name] = {key: np.array_split(table[key], bridge.size)[bridge.rank] for key in table}
        receipts.append(bridge.put(pieces, time=now, wait=False, shift=shift))
        if receipts[-1].status == "skipped":
            raise ClusterError(f"step {step} was skipped, so the replay ends there")
    return receipts


def _slices(block: Block) -> Any:
    return *(slice(start, start + n) for start, n in zip(block.start, block.shape, strict=True)), ...


def _read(array: SavedArray, step: int) -> NDArray[Any]:
    return array.read(step, tuple((0, length, 1) for length in array.shape)).astype(array.dtype, copy=False)
