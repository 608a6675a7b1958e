"""Finds the scans and lags that take in values of single blocks, although no shape of a state shows that.

An array has values for each block if it has another shape on a single block. Whatever is made from those
belongs to the same blocks. Even their sum does, since they may be the blocks' maxima or means.
"""

from collections.abc import Iterable, Mapping
from contextlib import suppress
from inspect import BoundArguments
from math import prod
from typing import Any, NamedTuple, TypeAlias

from tailrace.executor import nested
from tailrace.graph import Analysis
from tailrace.graph.api.reactions import as_reaction
from tailrace.graph.ir.expressions import Expression


class PublicCall(NamedTuple):
    """The public call that has made a virtual array or a reaction."""

    name: str
    inputs: list[Any]
    """The virtual arrays that it was given, each once."""


Calls: TypeAlias = Mapping[int, PublicCall]
"""By the `id` of each result."""
_NO_CALL = PublicCall("", [])


def name_of(name: str, arguments: BoundArguments) -> str:
    """The name of a public call, or of the function or the ufunc that NumPy has passed on to it.

    An `apply` with a state counts as a scan.
    """
    if name == "apply" and "state" in arguments.arguments:
        return "scan"
    if name == "__array_function__":
        return str(arguments.args[1].__name__)
    if name != "__array_ufunc__":
        return name
    _, ufunc, method, *_ = arguments.args
    return str(getattr(ufunc, "__name__", "") if method == "__call__" else method)


class BlockValues:
    def __init__(self, calls: Calls, undivided: Mapping[int, Analysis | None]) -> None:
        """`undivided` has each result on a single block, where that is known. None could not be built."""
        self._calls, self._undivided = calls, undivided

    @classmethod
    def of_two_builds(cls, own: Analysis, calls: Calls, other: Analysis, other_calls: Calls) -> "BlockValues":
        """Pairs the arrays behind an analysis with those on a single block, as far as their calls agree."""
        undivided, pairs = {}, [(own, other)]
        while pairs:
            own, other = pairs.pop()
            if id(own) not in undivided:
                undivided[id(own)] = other
                call, other_call = calls.get(id(own), _NO_CALL), other_calls.get(id(other), _NO_CALL)
                if (call.name, len(call.inputs)) == (other_call.name, len(other_call.inputs)):
                    pairs += zip(call.inputs, other_call.inputs, strict=True)
        return cls(calls, undivided)

    def inputs_of(self, names: Iterable[str], analysis: Analysis) -> list[Analysis]:
        """What the calls with these names were given, on the way to the analysis."""
        calls = map(self._call_of, self._behind([analysis]))
        return [array for call in calls if call.name in names for array in call.inputs]

    def has_block_values(self, arrays: list[Analysis]) -> bool:
        """Whether any of the arrays has values for each block, or is made from one that has."""
        return any(map(self._is_for_each_block, self._behind(arrays)))

    def may_have_block_values(self, arrays: list[Analysis]) -> bool:
        """As `has_block_values`, as far as the calls on these blocks tell."""
        return any(
            _shapes(array) != _shapes(call.inputs[0]) and any(prod(shape) > 1 for shape in _shapes(array))
            for array in self._behind(arrays)
            if (call := self._call_of(array)).name in ("map", "map_blocks") and call.inputs
        )

    def _is_for_each_block(self, array: Analysis) -> bool:
        other = self._undivided.get(id(array), array)
        return other is None or _shapes(array) != _shapes(other)

    def _call_of(self, result: Analysis) -> PublicCall:
        return self._calls.get(id(result), _NO_CALL)

    def _behind(self, results: list[Analysis]) -> Iterable[Analysis]:
        """The results, and all that they were made from."""
        found, unvisited = {}, list(results)
        while unvisited:
            if id(result := unvisited.pop()) not in found:
                found[id(result)] = result
                unvisited += self._call_of(result).inputs
        return found.values()


def _shapes(result: Analysis | None) -> list[tuple[int, ...]]:
    """The shapes of the arrays in one step of the result."""
    with suppress(TypeError):  # Particles have no step of a fixed shape.
        if result is not None:
            return [x.shape for x in nested.split(as_reaction(result).array.step, Expression)[1]]
    return []
