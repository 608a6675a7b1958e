"""Notes the public calls behind each virtual array, so that `transcripts` can repeat them on other blocks.

A call of Tailrace's own is noted with a copy of its arguments, as they are on its line. A call that is given
an analyst's function is noted as what it has made of that function: see `kept_calls`.
"""

from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from functools import partial
from inspect import BoundArguments
from itertools import count
from operator import attrgetter
from typing import Any, TypeAlias
from weakref import finalize

import numpy as np
from dask.base import is_dask_collection

from tailrace.campaign.legs import kept_calls
from tailrace.executor import nested
from tailrace.graph import Analysis, VirtualArray
from tailrace.graph.api.sources import sources
from tailrace.graph.rules import calls as rules
from tailrace.protocol.state import public_calls
from tailrace.protocol.wire.documents import Run

UNNOTED = "it was made by other means than Tailrace's public functions, from the run's own arrays"


@dataclass(frozen=True, eq=False)
class NotedCall:
    again: kept_calls.KeptCall | None
    inputs: "list[Origin]"
    """The virtual arrays that it was given."""
    fault: str = ""
    """Why it cannot be made again, if it cannot."""
    traced_anew: kept_calls.OwnCall | None = None
    """For a `map` or a `scan` that a peek may have to trace on another leg's blocks."""
    number: int = field(default_factory=count().__next__)


Origin: TypeAlias = str | tuple[NotedCall, int]
"""The name of one of the simulation's arrays, or a call and the place of one of its results."""

_origins: dict[int, Origin] = {}
"""By the `id` of each living array or reaction."""


def noted_arrays(run: Run, fixed_axes: set[str] | None = None) -> dict[str, VirtualArray]:
    """The run's arrays. The calls on them are noted, and so are those on the results."""
    public_calls.observe_by_default(partial(_note_call, may_be_peeked_at=True))
    arrays = sources(run.id, run.layouts, fixed_axes)
    _note_arrays(arrays)
    return arrays


def noting_beside(
    observer: public_calls.Observer, arrays: Mapping[str, VirtualArray]
) -> public_calls.Observer:
    """An observer that does what the given one does, and also notes the calls on these arrays."""
    _note_arrays(arrays)
    return lambda name, arguments, call: observer(name, arguments, partial(_note_call, name, arguments, call))


def origin_of(analysis: Analysis) -> Origin:
    return _origins.get(id(analysis)) or (NotedCall(None, [], UNNOTED), 0)


def note_origin(analysis: Analysis, origin: Origin) -> None:
    if id(analysis) not in _origins:  # A call may return its own argument.
        _origins[id(analysis)] = origin
        finalize(analysis, _origins.pop, id(analysis)).atexit = False


def calls_behind(origins: Iterable[Origin]) -> list[NotedCall]:
    """The calls that have led to them, in the order in which they were made."""
    calls, unvisited = set[NotedCall](), list(origins)
    while unvisited:
        if not isinstance(origin := unvisited.pop(), str) and (call := origin[0]) not in calls:
            calls.add(call)
            unvisited += call.inputs
    return sorted(calls, key=attrgetter("number"))


def _note_arrays(arrays: Mapping[str, VirtualArray]) -> None:
    for name, array in arrays.items():
        note_origin(array, name)


def _note_call(
    name: str, arguments: BoundArguments, call: Callable[[], Any], may_be_peeked_at: bool = False
) -> Any:
    assert isinstance(call, partial)
    inputs = nested.split((call.args, call.keywords), VirtualArray)[1]
    if not all(id(array) in _origins for array in inputs):
        return call()
    again: kept_calls.KeptCall | None
    if name == "map" and call.keywords.get("elementwise"):
        result, anew = call(), None
        operands, fault = _own_call(kept_calls.with_type_of(result, call))
        again = operands and kept_calls.KeptElementwise(result, operands)
    elif name in kept_calls.WITH_FUNCTIONS:
        is_in_later_leg = any(x.timeline.run.is_later for x in inputs)
        may_be_traced_anew = may_be_peeked_at and is_in_later_leg and name != "apply"
        anew = _own_call(call, reads=False)[0] if may_be_traced_anew else None
        again, fault = kept_calls.KeptResult(result := call(), inputs), ""
    else:
        result = call()  # An operand that it refuses is not read.
        (again, fault), anew = _own_call(call), None
        if kept_calls.is_traced_from(inputs, result):
            again = kept_calls.KeptResult(result, inputs)
    noted = NotedCall(again, [*map(origin_of, inputs)], fault, anew)
    for place, analysis in enumerate(public_calls.flattened(result)):
        if isinstance(analysis, Analysis):
            note_origin(analysis, (noted, place))
    return result


def _own_call(call: "partial[Any]", reads: bool = True) -> tuple[kept_calls.OwnCall | None, str]:
    """It `reads` the operands that have yet to be read. For a value with no copy, it gives the reason."""
    try:
        arguments, keywords = _in_memory((call.args, call.keywords)) if reads else (call.args, call.keywords)
        return kept_calls.OwnCall(partial(call.func, *arguments, **keywords)), ""
    except Exception as error:  # Copying runs the analyst's code, and a fault must cost only its analyses.
        return None, str(error) or repr(error)


def _in_memory(value: Any) -> Any:
    """Puts values in the place of each stand-in and Dask graph, which a later leg would read anew."""
    if isinstance(value, VirtualArray):
        return value
    if rules.is_stand_in(value):
        if np.ma.is_masked(values := np.asanyarray(value)):
            raise ValueError("a call may have used its missing values in either of two ways")
        return np.asarray(values)
    if hasattr(type(value), "__dask_graph__") and is_dask_collection(value):
        return value.compute()
    if (items := nested.children(value)) is None:
        return value
    return nested.rebuild(value, {key: _in_memory(item) for key, item in items.items()})
