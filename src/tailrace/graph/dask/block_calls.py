"""The calls of `map_blocks` in a recipe, and which other elements of a block each result depends on.

All other Dask code gives the same values on any chunks. A function that mixes the elements of its block does
not, so what it needs of a state changes with the decomposition.
"""

import sys
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import cached_property, wraps
from importlib import import_module
from itertools import accumulate, pairwise
from math import inf, prod
from typing import Any, NamedTuple

import dask.array as da
import numpy as np

TRIAL_ELEMENTS = 1 << 20
"""A trial's block has the shape of a real one, with its longest axes halved until it is no larger."""
_OPTIONS = ("name", "token", "dtype", "chunks", "drop_axis", "new_axis", "enforce_ndim", "meta")
"""The keywords that Dask does not pass on to the function."""
_OWNERS: tuple[Any, ...] = da, da.Array, import_module("dask.array.overlap")


class Spread(NamedTuple):
    """How many of the elements before and after its own a result depends on, along one axis of its block."""

    before: float = 0
    after: float = 0
    resizes: bool = False
    """Whether the block that comes out has another length."""


@dataclass(eq=False)
class BlockCall:
    function: Callable[..., Any]
    args: Sequence[Any]
    options: dict[str, Any]
    name: str = ""
    """Dask's name for its result."""
    has_halo: bool = False
    """Whether `map_overlap` has made it, whose `depth` is the analyst's word on what the function needs."""

    @cached_property
    def spreads(self) -> dict[int, Spread] | None:
        """By axis, counted from the end: how the function mixes elements. It is None if no trial can tell."""
        if self.has_halo:
            return {}
        with suppress(Exception), np.errstate(all="ignore"):  # The function may refuse the trial's numbers.
            if "drop_axis" not in self.options and "new_axis" not in self.options:
                return self._tried()
        return None

    def _tried(self) -> dict[int, Spread] | None:
        widths: Any = (each.chunksize for each in self.args if isinstance(each, da.Array))
        shape = [*np.broadcast_shapes(*widths)]
        while prod(shape) > TRIAL_ELEMENTS:
            shape[shape.index(max(shape))] = max(shape) // 2
        first = self._answer(shape)
        if first.ndim != len(shape) or _differences(first, self._answer(shape)).any():
            return None
        found = {axis: self._spread(shape, first, axis) for axis in range(-len(shape), 0) if shape[axis] > 1}
        return {axis: spread for axis, spread in found.items() if spread.before or spread.after}

    def _spread(self, shape: Sequence[int], first: Any, axis: int) -> Spread:
        """Changes one half of the block, and sees how far into the other half the answer changes."""
        length, half = first.shape[axis], shape[axis] // 2

        def changed(part: slice) -> Any:
            answers = (self._answer(shape, axis, part, factor) for factor in (0, 20, -20))
            differs = np.any([_differences(first, each) for each in answers], axis=0)
            return np.moveaxis(differs, axis, 0).reshape(length, -1).any(axis=1)

        later, earlier = changed(slice(half, None)), changed(slice(half))
        if length != shape[axis]:
            mixes = later[0] or earlier[-1]
            return Spread(inf, inf, True) if mixes else Spread()
        return Spread(_depth(earlier[half:]), _depth(later[:half][::-1]))

    def _answer(self, shape: Sequence[int], axis: int = -1, part: slice = slice(0), factor: int = 1) -> Any:
        """What the function gives for random blocks, a part of which is multiplied by the factor."""
        random = np.random.default_rng(0)

        def block(array: da.Array) -> Any:
            lengths: Any = [*map(min, array.chunksize, shape[len(shape) - array.ndim :])]
            values = np.asarray(random.uniform(1, 5, lengths))
            if array.ndim >= -axis and lengths[axis] > 1:
                np.moveaxis(values, axis, 0)[part] *= factor
            return values.astype(array.dtype)

        keywords = {key: value for key, value in self.options.items() if key not in _OPTIONS}
        return np.array(
            self.function(*(block(x) if isinstance(x, da.Array) else x for x in self.args), **keywords)
        )

    def as_needed(self, args: Sequence[Any]) -> list[Any]:
        """The same arguments in other chunks, each of which now depends on all that it needs in this call."""
        needed = list(args)
        for n, own in enumerate(self.args):
            if isinstance(own, da.Array) and own.shape == args[n].shape:
                for axis, spread in (self.spreads or {}).items():
                    if own.ndim >= -axis:
                        needed[n] = _depending(needed[n], own.ndim + axis, own.chunks[axis], spread)
        return needed


def _differences(one: Any, other: Any) -> Any:
    return (one != other) & ((one == one) | (other == other))


def _depth(is_changed: Any) -> float:
    """How many elements in from the start the changes go. If they go all the way, they may go further."""
    return inf if is_changed[-1] else int(np.flatnonzero(is_changed).max(initial=-1)) + 1


def _depending(array: Any, axis: int, lengths: Sequence[int], spread: Spread) -> Any:
    """The same chunks, each cut out of the elements that it is mixed with in blocks of these lengths."""
    if spread.resizes:
        return array.rechunk({axis: tuple(lengths)})
    edges, before, parts = [0, *accumulate(lengths)], (slice(None),) * axis, []
    for start, stop in pairwise(accumulate(array.chunks[axis], initial=0)):
        low = int(max(start - spread.before, edges[bisect_right(edges, start) - 1]))
        high = int(min(stop + spread.after, edges[bisect_left(edges, stop)]))
        parts.append(array[*before, low:high].rechunk({axis: -1})[*before, start - low : stop - low])
    return da.concatenate(parts, axis)


@contextmanager
def watched(like: Sequence[BlockCall | None] = ()) -> Iterator[list[BlockCall]]:
    """Lists the calls that are made meanwhile, other than those by which libraries do their own work.

    `like` has calls from another run of the recipe. Each of the new ones then needs what its match does.
    """
    calls: list[BlockCall] = []
    dasks, method, for_overlap = (owner.map_blocks for owner in _OWNERS)

    def mapped(caller: str, func: Any, /, *args: Any, **options: Any) -> Any:
        if caller.partition(".")[0] in ("dask", "tailrace") and caller != "tailrace.graph.api.array":
            return dasks(func, *args, **options)
        match = like[len(calls)] if len(calls) < len(like) else None
        calls.append(call := BlockCall(func, args, options))
        result = dasks(func, *(match.as_needed(args) if match else args), **options)
        call.name = result.name
        return result

    @wraps(dasks)
    def as_function(func: Any, *args: Any, **options: Any) -> Any:
        return mapped(_caller(), func, *args, **options)

    @wraps(method)
    def as_method(array: da.Array, func: Any, *args: Any, **options: Any) -> Any:
        return mapped(_caller(), func, array, *args, **options)

    def with_halo(func: Any, *args: Any, **options: Any) -> Any:
        result = for_overlap(func, *args, **options)
        calls.append(BlockCall(func, args, options, result.name, has_halo=True))
        return result

    _replace(as_function, as_method, with_halo)
    try:
        yield calls
    finally:
        _replace(dasks, method, for_overlap)


def _caller() -> str:
    return str(sys._getframe(2).f_globals.get("__name__"))


def _replace(*functions: Any) -> None:
    for owner, function in zip(_OWNERS, functions, strict=True):
        owner.map_blocks = function
