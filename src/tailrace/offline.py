"""Runs a recipe on recorded arrays, in this process, with the cluster's own compiler and runner."""

import pickle
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import ArrayLike, NDArray

from tailrace.client import Result
from tailrace.client.captures.handle import HeldShards
from tailrace.executor.packing import PackedState
from tailrace.executor.runner import Emitted, Runner
from tailrace.graph import Analysis, VirtualArray, compile_job, source
from tailrace.graph.rules import labelling
from tailrace.graph.rules.own_code import settings
from tailrace.protocol.arrays import dlpack, index_lists
from tailrace.protocol.arrays.declaration import Block, assemble
from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.control import clocks
from tailrace.protocol.control.jobs import AnalysisSpec, Part, Timestamp
from tailrace.protocol.control.placement import Watermark
from tailrace.protocol.state.snapshots import Times
from tailrace.protocol.state_machine import Payload
from tailrace.protocol.wire import blobs, pushdown, tasks

Recipe = Callable[[Mapping[str, VirtualArray]], Mapping[str, Analysis]]

_STATIC_STEP = -1
_TIME_NAMES = ("time", "t", "step")


def evaluate(
    recipe: Recipe,
    arrays: Mapping[Any, Any],
    time: ArrayLike | None = None,
    *,
    static: Collection[str] = (),
) -> dict[str, list[Result]]:
    """Each analysis' results, as a cluster would publish them if one rank put these arrays step by step.

    `arrays` maps names to NumPy arrays with time first, or to xarray arrays. It can be an xarray Dataset.
    `time` has each step's simulation time. By default that is xarray's coordinate, or the step's number.
    `static` names arrays that have no time axis. With xarray, those that lack the time dimension do too.
    """
    if not callable(recipe):
        raise TypeError('evaluate takes a function such as lambda arrays: {"low": arrays["phi"].min(axis=1)}')
    recording = _Recording(arrays, time, static)
    layouts = assemble([{name: recording.block(name) for name in recording.arrays}])
    sources = {name: source("", layout).labelled(recording.labels(name)) for name, layout in layouts.items()}
    with settings.staying_here():
        analyses = recipe(_VirtualArrays(sources))
    job = compile_job("evaluate", analyses, deadline_s=None, share=False)
    return {spec.name: list(_results(pushdown.unreduced(spec), recording)) for spec in job.analyses}


class _VirtualArrays(dict[str, VirtualArray]):
    def __missing__(self, name: str) -> VirtualArray:
        raise KeyError(f"the recipe asks for the array {name!r}, but evaluate was given only {list(self)}")


class _Recording:
    """The given arrays. They are read one step at a time, so they may be files larger than memory."""

    def __init__(self, arrays: Mapping[Any, Any], time: ArrayLike | None, static: Collection[str]) -> None:
        if not isinstance(arrays, Mapping):
            raise TypeError('evaluate takes its arrays by name, as in {"phi": history}')
        arrays = {name: dlpack.readable(x) for name, x in arrays.items()}
        self.arrays: dict[str, Any] = {
            str(name): x if hasattr(x, "dtype") else np.asarray(x) for name, x in arrays.items()
        }
        self._dtypes: dict[str, np.dtype[Any]] = {}
        self.static = {static} if isinstance(static, str) else set(static)
        if unknown := self.static - self.arrays.keys():
            raise KeyError(f"`static` names {sorted(unknown)}, but the arrays are {list(self.arrays)}")
        self.static |= {name for name, x in self.arrays.items() if not x.shape}
        coordinate = self._put_time_first()
        lengths = {name: x.shape[0] for name, x in self.arrays.items() if name not in self.static}
        if len(set(lengths.values())) != 1:
            raise ValueError(
                f"the arrays must have one number of steps on their first axes, but have {lengths}: "
                "name those that have no time axis in `static`"
            )
        self.times = _times(coordinate if time is None else time, max(lengths.values()))

    def _put_time_first(self) -> Any:
        """Finds the time dimension of the xarray arrays, and returns its coordinate, if there is one."""
        labelled = {
            name: x for name, x in self.arrays.items() if hasattr(x, "dims") and name not in self.static
        }
        if not labelled:
            return None
        dims = [dim for x in sorted(labelled.values(), key=lambda x: -x.ndim) for dim in x.dims]
        dim = next((name for name in _TIME_NAMES if name in dims), dims[0])
        coordinate = None
        for name, x in labelled.items():
            if dim not in x.dims:
                self.static.add(name)
                continue
            self.arrays[name] = x = x.transpose(dim, ...)
            # A table of results has a `time` for each `step`.
            if found := [x.coords[n] for n in ("time", dim) if n in x.coords and x.coords[n].dims == (dim,)]:
                if coordinate is not None and not np.array_equal(coordinate, found[0]):
                    raise ValueError(f"{name!r} has other times than the arrays before it: use xarray.align")
                coordinate = found[0]
        return coordinate

    def block(self, name: str) -> Block:
        x, static = self.arrays[name], name in self.static
        shape = x.shape if static else x.shape[1:]
        return Block(shape, (0,) * len(shape), shape, self._dtype(name), static=static)

    def labels(self, name: str) -> Labels | None:
        """Those of an xarray array, as a simulation would declare them."""
        if not hasattr(x := self.arrays[name], "dims"):
            return None
        dims = x.dims if name in self.static else x.dims[1:]
        return labelling.to_plain([labelling.of_constant(x, dim) for dim in dims], x.attrs.get("units"))

    def piece(self, spec: AnalysisSpec, step: int) -> Iterator[tuple[tasks.Arrived, Payload]]:
        """What an analysis reads of one step, with a tile for each box."""
        reads = [r for r in spec.reads.get(0, ()) if (r.array in self.static) == (step == _STATIC_STEP)]
        for tile, read in enumerate(reads):
            # A file is read by slices, and NumPy then picks from those.
            extent = index_lists.extent(read.box, read.lists, spec.index_lists)
            key = [slice(*span) for span in extent]
            values = self.arrays[read.array][(*key, ...) if step == _STATIC_STEP else (step, *key, ...)]
            values = np.asanyarray(values)[index_lists.locate(read.box, read.lists, spec.index_lists, extent)]
            if np.ma.is_masked(values):
                raise ValueError(f"{read.array!r} has masked elements: pass its filled(np.nan)")
            payload = np.asarray(values, self._dtype(read.array)).tobytes()
            part = Part(read.array, read.box, 0, "C", lists=read.lists)
            yield tasks.Arrived(step, 0, [part], tile, len(reads)), payload

    def _dtype(self, name: str) -> np.dtype[Any]:
        """That of the values which are read. A packed netCDF variable declares the type that it stores."""
        if name not in self._dtypes:
            x = self.arrays[name]
            key: list[int | slice] = [slice(1)] * len(x.shape)
            if name not in self.static and len(self.times):  # Some readers can give only one step at a time.
                key[0] = 0
            corner = x if hasattr(x, "dims") else np.asanyarray(x[*key, ...])
            self._dtypes[name] = np.dtype(corner.dtype).newbyteorder("=")
        return self._dtypes[name]


def _times(given: Any, steps: int) -> NDArray[np.float64]:
    """Dates become the seconds since the first, and durations become seconds."""
    times: NDArray[Any] = np.arange(steps) if given is None else np.asarray(dlpack.readable(given))
    if times.dtype.kind in "Mm":
        times = (times - times[:1] if times.dtype.kind == "M" else times) / np.timedelta64(1, "s")
    if times.shape != (steps,) or times.dtype.kind not in "iuf":
        raise ValueError(
            f"`time` must have one real number for each of the {steps} steps, "
            f"but has the shape {times.shape} and the type {times.dtype}"
        )
    return times.astype(np.float64)


def carry(
    step: int, partition: int, state: PackedState, afresh: Sequence[int] = ()
) -> list[tuple[tasks.Input, Payload]]:
    """The messages, in order, that give a runner the state that a partition starts from."""
    return [
        *blobs.messages(state.blobs),
        (tasks.Carry(step, partition, blobs=[*state.blobs], afresh=[*afresh]), state.packed),
    ]


def saved_states(emitted: Emitted, before: dict[int, PackedState]) -> dict[int, PackedState]:
    """By partition: copies of the states in what a runner has emitted."""
    incoming, states = blobs.Incoming(), {}
    for message, payload in emitted:
        if isinstance(message, blobs.Blob):
            incoming.add(message, bytes(payload))
        elif isinstance(message, tasks.Carried):
            parts = incoming.claim(message.blobs, [before[message.partition].blobs])
            assert parts is not None
            states[message.partition] = PackedState(bytes(payload), parts)
    return states


def _results(spec: AnalysisSpec, recording: _Recording) -> Iterator[Result]:
    """Plays the store of a cluster that has one worker and one rank."""
    runner = Runner()
    runner.receive(tasks.Load(0, 0, [0, 0], _STATIC_STEP), spec.program.pack())
    ((loaded, _),) = runner.take()
    if isinstance(loaded, tasks.Loaded) and loaded.error:
        raise ValueError(f"analysis {spec.name!r} cannot be loaded: {loaded.error}")
    for arrived, payload in recording.piece(spec, _STATIC_STEP):
        runner.receive(arrived, payload)
    versions: dict[int | None, dict[int, PackedState]] = {
        None: dict.fromkeys(spec.state_bytes, PackedState(b"", {}))
    }
    earlier: list[int] = []
    watermark = Watermark()
    held = spec.shards and HeldShards(spec.shards)
    for step in spec.steps.between(0, len(recording.times)):
        time = float(recording.times[step])
        runner.receive(tasks.Retain(step, earlier))
        runner.receive(tasks.Begin(step, earlier))
        runner.receive(Timestamp(step, time))
        for arrived, payload in recording.piece(spec, step):
            runner.receive(arrived, payload)
        is_behind = spec.states.follows_clock and clocks.is_behind(watermark, None, time)
        version, afresh = clocks.starting_state(watermark, None, spec.states, time)
        states = versions[version]
        for partition, state in states.items():
            for message, payload in carry(step, partition, state, afresh):
                runner.receive(message, payload)
        emitted = []
        while runner.next_step() is not None:
            emitted += runner.work()
        outcome, value = next((each, load) for each, load in emitted if isinstance(each, tasks.Outcome))
        if outcome.state_time is not None:
            watermark = clocks.after_refusal(watermark, outcome.state_time)
        elif outcome.status != "failed":
            versions[step] = saved_states(emitted, states)
            if is_behind:
                watermark, failure = clocks.after_step_behind(
                    watermark, None, spec.states, step, time, keep=True
                )
                if failure:
                    outcome, value = tasks.Outcome(0, step, "failed", failure), b""
            else:
                since = step if watermark.since is None else watermark.since
                watermark = replace(
                    watermark, state_version=step, since=since, times=Times(None, time), new_clock=None
                )
        versions = {each: versions[each] for each in (None, *watermark.state_versions)}
        reason = outcome.reason
        if outcome.status == "ok":
            watermark, reason = watermark.after_value(reason)
        published = pickle.loads(value) if value else None
        if held and outcome.numbers:  # A step has shards only if its outcome has numbers.
            shards = [(each, bytes(load)) for each, load in emitted if isinstance(each, tasks.ShardMade)]
            published = held.add(step, bool(published) if outcome.status == "ok" else None, shards)
        covers = watermark.since if outcome.status == "ok" and spec.states.slots else None
        yield Result(step, time, outcome.status, published, reason, since=covers)
        earlier = [step, *earlier][: spec.depth]
