"""Finds the scans and lags that take in values of single blocks, although no shape of a state shows that.

An array has values for each block if it has another shape on a single block. What an index picks among those
belongs to one block too. A sum or another reduction over the blocks is trusted to be the same on any blocks.
"""

from collections.abc import Iterable, Mapping
from contextlib import suppress
from inspect import BoundArguments
from math import prod
from typing import Any, NamedTuple, TypeAlias

from tailrace.executor import nested
from tailrace.graph import Analysis, VirtualArray
from tailrace.graph.api.reactions import as_reaction
from tailrace.graph.ir.expressions import Expression

PICKING = {"__getitem__", "isel", "sel", "take"}
ACROSS_BLOCKS = {"sort", "partition", "cumsum", "nancumsum", "cumprod", "accumulate"}
"""An element of what these give belongs to no one block: the last may be the total, or the greatest."""
SUMS = {"sum", "mean"}
LINEAR = {*SUMS, "add", "subtract", "negative", "lag", "derivative", "window"}
"""A sum over the blocks gives the same before these calls as after them."""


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
    _, ufunc, method, first, *others = arguments.args
    if method != "__call__":
        return str(method)
    called = str(getattr(ufunc, "__name__", ""))
    # Neither `1 / x` nor `x * x` is linear, which their inputs would not show.
    is_inverse = called == "divide" and not isinstance(first, VirtualArray)
    return "power" if is_inverse or any(other is first for other in others) else called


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

    def is_for_each_block(self, array: Analysis) -> bool:
        other = self._undivided.get(id(array), array)
        return other is None or _shapes(array) != _shapes(other)

    def uses_single_blocks_of(self, names: Iterable[str], analysis: Analysis) -> bool:
        """Whether a call of these names takes values for each block, of which more counts than their sum."""
        seen, unvisited = set(), [(analysis, False)]
        while unvisited:
            result, is_summed = unvisited.pop()
            if (id(result), is_summed) in seen:
                continue
            seen.add((id(result), is_summed))
            name, inputs = self._call_of(result)
            by_block = [*map(self.is_for_each_block, inputs)]
            if self.is_for_each_block(result):
                is_scaled = sum(by_block) == 1 and (name == "multiply" or (name == "divide" and by_block[0]))
                is_summed &= name in LINEAR or is_scaled
            else:
                is_summed = name in SUMS and by_block == [True]
            if name in names and any(by_block) and not is_summed:
                return True
            unvisited += [(array, is_summed) for array in inputs]
        return False

    def has_picked_blocks(self, arrays: list[Analysis]) -> bool:
        """Whether an index has picked among the blocks, on the way to any of the arrays."""
        return any(map(self._is_picked, self._behind(arrays)))

    def may_pick_blocks(self, arrays: list[Analysis]) -> bool:
        """As `has_picked_blocks`, as far as the names of the calls tell."""
        calls = map(self._call_of, self._behind(arrays))
        indexed = [array for call in calls if call.name in PICKING for array in call.inputs]
        return any(self._call_of(array).name in ("map", "map_blocks") for array in self._behind(indexed))

    def _is_picked(self, array: Analysis) -> bool:
        """An index along any other axis takes the same share of the elements on a single block."""
        if (call := self._call_of(array)).name not in PICKING:
            return False
        both = call.inputs[0], array
        shapes = [_shapes(x) for x in (*both, *(self._undivided.get(id(own)) for own in both))]
        if any(len(shape) != 1 for shape in shapes):
            return False
        whole, part, other_whole, other_part = (prod(shape) for (shape,) in shapes)
        return part * other_whole != other_part * whole and not any(
            self._call_of(earlier).name in ACROSS_BLOCKS and self.is_for_each_block(earlier)
            for earlier in self._behind(call.inputs)
        )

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
