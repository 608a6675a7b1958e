"""The calls that built a dict of analyses, so that they can be made again on other blocks.

A virtual array has its run's blocks built in, so after a redistribution it must be built anew. A recipe can
simply be run again, but the analyst who submitted a dict may be gone. So a client notes each public call on
its arrays, with a copy of the other arguments as they are on that line. A job takes the calls behind it along
as its *transcript*, which then serves as its recipe.
"""

import pickle
import zlib
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from importlib import import_module
from inspect import BoundArguments
from itertools import count
from operator import attrgetter
from typing import Any, TypeAlias
from weakref import finalize

import numpy as np
from msgspec.structs import replace

from tailrace.executor import nested
from tailrace.executor.copies.taking import Copy
from tailrace.graph import Analysis, VirtualArray, compile_job
from tailrace.graph.api.reactions import as_reaction
from tailrace.graph.api.sources import sources
from tailrace.graph.ir.fields import Source
from tailrace.graph.ir.moving_windows import sources_behind
from tailrace.protocol.control.jobs import JobSpec
from tailrace.protocol.state import public_calls
from tailrace.protocol.wire.documents import Run

MOST_BYTES = 1 << 20
"""The largest transcript, once it is compressed. Unlike a large program, it goes to every worker."""
MOST_ARGUMENT_BYTES = 8 << 20
"""A call with larger arguments is not noted, since copying and compressing them would slow every submit."""

_Origin: TypeAlias = "str | tuple[_Call, int]"
"""The name of one of the simulation's arrays, or a call and the place of one of its results."""


@dataclass(frozen=True, eq=False)
class _Call:
    module: str
    function: str
    arguments: Copy
    """Its positional and its keyword arguments, with a hole for each virtual array."""
    inputs: list[_Origin]
    """What fills those holes."""
    number: int = field(default_factory=count().__next__)


_origins: dict[int, _Origin] = {}
"""By the `id` of each living array or reaction that can be built again."""


def noted_arrays(run: Run, fixed_axes: set[str] | None = None) -> dict[str, VirtualArray]:
    """The run's arrays. The calls on them are noted, and so are those on the results."""
    public_calls.observe_by_default(_note_call)
    arrays = sources(run.id, run.layouts, fixed_axes)
    for name, array in arrays.items():
        _note_origin(array, name)
    return arrays


def compile_dict(name: str, analyses: Mapping[str, Analysis], deadline_s: float | None) -> JobSpec:
    """Compiles a dict as its transcript will be compiled, so that the next leg finds its lags and windows."""
    return replace(compile_job(name, analyses, deadline_s, is_dict=True), transcript=transcript_of(analyses))


def transcript_of(analyses: Mapping[str, Analysis]) -> bytes:
    """It is empty if some call behind the analyses was not noted, or if it would be too large."""
    if not all(id(analysis) in _origins for analysis in analyses.values()):
        return b""
    results = {name: _origins[id(analysis)] for name, analysis in analyses.items()}
    calls, unvisited = set[_Call](), list(results.values())
    while unvisited:
        if not isinstance(origin := unvisited.pop(), str) and (call := origin[0]) not in calls:
            calls.add(call)
            unvisited += call.inputs
    lines = [
        (call.number, call.module, call.function, call.arguments, [*map(_key, call.inputs)])
        for call in sorted(calls, key=attrgetter("number"))
    ]
    keys = {name: _key(origin) for name, origin in results.items()}
    # Taking `x.coords` is no call, but it decides whether a step with a shift fails.
    fixed = {(read.layout.name, axis) for read in _sources(analyses.values()) for axis in read.fixed_axes}
    pickled = pickle.dumps((lines, keys, sorted(fixed)))
    packed = zlib.compress(pickled, 1) if len(pickled) <= 2 * MOST_ARGUMENT_BYTES else b""
    return packed if len(packed) <= MOST_BYTES else b""


def replay(transcript: bytes, arrays: Mapping[str, VirtualArray]) -> dict[str, Any]:
    """Makes the transcript's calls on these arrays, and returns the analyses."""
    lines, results, fixed = pickle.loads(zlib.decompress(transcript))
    made: dict[Any, Any] = dict(arrays)
    for number, module, name, opened, inputs in lines:
        found = attrgetter(name)(import_module(module))
        function: Any = found.fget if isinstance(found, property) else found
        arguments, keywords = nested.fill(opened.value(0), *(made[key] for key in inputs))
        with opened.entered():
            returned = public_calls.flattened(function(*arguments, **keywords))
        made |= {(number, place): result for place, result in enumerate(returned)}
    analyses = {name: made[key] for name, key in results.items()}
    for read in _sources(analyses.values()):
        read.fixed_axes.update(axis for array, axis in fixed if array == read.layout.name)
    return analyses


def _sources(analyses: Iterable[Analysis]) -> list[Source]:
    return sources_behind(x for analysis in analyses for x in as_reaction(analysis).expressions)


def _key(origin: _Origin) -> str | tuple[int, int]:
    return origin if isinstance(origin, str) else (origin[0].number, origin[1])


def _note_call(name: str, arguments: BoundArguments, call: Callable[[], Any]) -> Any:
    assert isinstance(call, partial)
    noted = None
    with suppress(Exception):  # Copying runs the analyst's code. The call itself says what it cannot take.
        noted = _copy_of(call)
    result = call()
    for place, analysis in enumerate(public_calls.flattened(result)):
        if noted and isinstance(analysis, Analysis):
            _note_origin(analysis, (noted, place))
    return result


def _copy_of(call: "partial[Any]") -> _Call | None:
    with_holes, inputs = nested.split((call.args, call.keywords), VirtualArray)
    constant_bytes = sum(constant.nbytes for constant in nested.split(with_holes, np.ndarray)[1])
    if constant_bytes > MOST_ARGUMENT_BYTES or not all(id(array) in _origins for array in inputs):
        return None
    copy = Copy([with_holes], call.func.__name__, builds_analyses=True)
    if sum(len(table.contents) for table, _ in copy.tables) > MOST_ARGUMENT_BYTES:
        return None
    return _Call(
        call.func.__module__, call.func.__qualname__, copy, [_origins[id(array)] for array in inputs]
    )


def _note_origin(analysis: Analysis, origin: _Origin) -> None:
    if id(analysis) not in _origins:  # A call may return its own argument.
        _origins[id(analysis)] = origin
        finalize(analysis, _origins.pop, id(analysis)).atexit = False
