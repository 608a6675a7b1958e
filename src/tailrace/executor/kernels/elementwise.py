"""The NumPy code of the compiler's own tasks.

A kernel is a whole expression of elementwise operations, perhaps ending in a reduction. If it is all plain
arithmetic, it is one compiled `Chain`. Otherwise it runs over one tile of its inputs at a time, so that
NumPy's intermediate values stay in the processor's cache.
"""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cached_property, reduce
from itertools import islice
from math import prod
from typing import Any, NamedTuple

import numpy as np

from tailrace.executor.kernels.chains import READABLE, Chain, identity
from tailrace.executor.kernels.reducers import Array, Reducer, Variance
from tailrace.executor.kernels.tiles import TILE_ELEMENTS, Index, tiles

MERGE_ELEMENTS = 1 << 10
"""Tiles' partial results pile up to this size, since merging few numbers at a time is all overhead."""

_ALL = slice(None)


class Arrangement(NamedTuple):
    """Turns a chunk into a view's orientation: flips, drops and adds axes, and then permutes them."""

    key: tuple[Any, ...]
    order: tuple[int, ...]

    def __call__(self, chunk: Any) -> Array:
        kept: Array = np.asarray(chunk)[self.key]
        return kept.transpose(self.order)


class Operation(NamedTuple):
    function: Callable[..., Any]
    operands: tuple[int, ...]
    result: int
    """If it is among the operands, the function is a ufunc that overwrites it."""


@dataclass(frozen=True)
class Kernel:
    """Operands and results are numbered registers: the inputs, and then `registers`."""

    arrangements: tuple[Arrangement | None, ...]
    registers: tuple[Any, ...]
    """The constants, and None where a result will go."""
    once: tuple[Operation, ...]
    """Operations on single numbers."""
    tiled: tuple[Operation, ...]
    output: int
    dtype: np.dtype[Any]

    def compute(self, *chunks: Any) -> Array:
        registers, shape = self.prepare(chunks)
        if prod(shape) <= TILE_ELEMENTS or not self.tiled or self.chain:
            return self._run(registers, shape)
        largest = max(registers[: len(chunks)], key=np.size)
        result = np.empty_like(largest, self.dtype, shape=shape)
        for tile, lengths in self._each(registers, tiles(shape, TILE_ELEMENTS, largest.strides)):
            result[tile] = self._run(registers, lengths)
        return result

    def reduce(self, reducer: Reducer, *chunks: Any) -> Array:
        registers, shape = self.prepare(chunks)
        if (self.chain and self.chain[0].reducing(reducer)) or prod(shape) <= TILE_ELEMENTS:
            return self._start(reducer, registers, shape)
        kept = [axis for axis, length in enumerate(shape) if length > 1 and axis not in reducer.axes]
        strides = max(registers[: len(chunks)], key=np.size).strides
        parts = tiles(shape, TILE_ELEMENTS, strides, reducer.axes * isinstance(reducer, Variance))
        groups: dict[tuple[int, ...], list[Index]] = {}
        for tile in parts:
            groups.setdefault(tuple([tile[axis].start for axis in kept]), []).append(tile)

        def merged(group: list[Index]) -> Array:
            partials = []
            for _, lengths in self._each(own := registers.copy(), group):
                partials.append(self._start(reducer, own, lengths))
                if len(partials) * partials[-1].size > MERGE_ELEMENTS:
                    partials = [reducer.merge(*partials)]
            return reducer.merge(*partials)

        first = merged(next(iter(groups.values())))
        if len(groups) == 1:
            return first
        lengths = [length if axis in kept else 1 for axis, length in enumerate(shape)]
        result = np.empty((*first.shape[: -len(shape)], *lengths), first.dtype)
        for number, group in enumerate(groups.values()):
            place: tuple[Any, ...] = (..., *_within(group[0], lengths))
            result[place] = merged(group) if number else first
        return result

    @cached_property
    def chain(self) -> tuple[Chain, tuple[int, ...]] | None:
        """The chain and its operands' registers, if that is all that there is to do for each element."""
        match self.tiled:
            case [Operation(Chain() as chain, operands, _)]:
                return chain, operands
            case [] if self.dtype in READABLE:
                return identity(self.dtype), (self.output,)
        return None

    def prepare(self, chunks: Sequence[Any]) -> tuple[list[Any], tuple[int, ...]]:
        """The registers before the operations on arrays, and the shape of the values."""
        inputs = [
            arrange(chunk) if arrange else np.asarray(chunk)
            for arrange, chunk in zip(self.arrangements, chunks, strict=True)
        ]
        shape = tuple(map(max, zip(*[array.shape for array in inputs], strict=True)))
        registers = [*inputs, *self.registers]
        _perform(self.once, registers)
        return registers, shape

    def _each(self, registers: list[Any], parts: list[Index]) -> Iterator[tuple[Index, tuple[int, ...]]]:
        """Puts each tile's inputs into the registers, and yields it with its shape."""
        arrays = [(n, array) for n, array in enumerate(registers[: len(self.arrangements)]) if array.size > 1]
        for tile in parts:
            for number, array in arrays:
                registers[number] = array[_within(tile, array.shape)]
            yield tile, tuple([axis.stop - axis.start for axis in tile])

    def _start(self, reducer: Reducer, registers: list[Any], shape: tuple[int, ...]) -> Array:
        """The partial result for the registers' inputs. The values of a last chain are never stored."""
        match self.tiled[-1:]:
            case [Operation(Chain() as chain, operands, _)] if chain.reducing(reducer):
                _perform(self.tiled[:-1], registers)
                return chain.reduce(reducer, *[registers[n] for n in operands])
        values = self._run(registers, shape)
        if self.dtype in READABLE and identity(self.dtype).reducing(reducer):
            return identity(self.dtype).reduce(reducer, values)
        return reducer.start(values)

    def _run(self, registers: list[Any], shape: tuple[int, ...]) -> Array:
        _perform(self.tiled, registers)
        values = np.asarray(registers[self.output], self.dtype)
        return values if values.shape == shape else np.broadcast_to(values, shape)


def broadcasting(function: Callable[..., Any], *operands: Any) -> Array:
    """Gives the result its operands' shape, as a ufunc does. Later operations rely on that."""
    values = np.asarray(function(*operands))
    shape = np.broadcast_shapes(*map(np.shape, operands))
    return values if values.shape == shape else np.broadcast_to(values, shape)


def _perform(operations: Sequence[Operation], registers: list[Any]) -> None:
    for function, operands, result in operations:
        values = [registers[operand] for operand in operands]
        registers[result] = (
            function(*values, out=registers[result]) if result in operands else function(*values)
        )


def _within(tile: Index, shape: Sequence[int]) -> Index:
    return tuple([axis if length > 1 else _ALL for axis, length in zip(tile, shape, strict=True)])


def reduce_or_widen(narrow: Kernel, wide: Kernel, reducer: Reducer, *chunks: Any) -> Array:
    """A partial result in the type of `wide`, which runs only if `narrow` overflows or underflows."""
    try:
        with np.errstate(over="raise", under="raise"):
            return narrow.reduce(reducer, *chunks).astype(wide.dtype)
    except FloatingPointError:
        return wide.reduce(replace(reducer, dtype=wide.dtype), *chunks)


def join(shape: tuple[int, ...], places: Sequence[Index], *chunks: Any) -> Array:
    whole = np.empty(shape, np.result_type(*{np.asarray(chunk).dtype for chunk in chunks}))
    for place, chunk in zip(places, chunks, strict=True):
        whole[place] = chunk
    return whole


def contract(kernels: Sequence[Kernel], axes: tuple[int, ...], dtype: np.dtype[Any], *chunks: Any) -> Array:
    """The sum of the kernels' product over some axes, which stay with length 1. BLAS does the work."""
    unused = iter(chunks)
    factors = [kernel.compute(*islice(unused, len(kernel.arrangements))) for kernel in kernels]
    if any(np.isinf(factor).any() for factor in factors):
        # BLAS may add before it multiplies, which would hide the NaN of infinity minus infinity.
        return _sum_of_products(factors, axes, dtype)
    shape = np.broadcast_shapes(*(factor.shape for factor in factors))
    terms: list[Any] = []
    for factor in factors:
        terms += [
            np.asarray(factor.squeeze(), dtype),
            [n for n, length in enumerate(factor.shape) if length > 1],
        ]
    kept = [1 if n in axes else length for n, length in enumerate(shape)]
    return np.reshape(
        np.einsum(*terms, [n for n, length in enumerate(kept) if length > 1], optimize=True), kept
    )


def _sum_of_products(factors: Sequence[Array], axes: tuple[int, ...], dtype: np.dtype[Any]) -> Array:
    """Multiplies first and adds afterwards, as NumPy would, one tile at a time."""
    spread = np.broadcast_arrays(*factors)
    total = np.zeros([1 if n in axes else length for n, length in enumerate(spread[0].shape)], dtype)
    for tile in tiles(spread[0].shape, TILE_ELEMENTS):
        terms = reduce(np.multiply, [factor[tile].astype(dtype) for factor in spread])
        total[_within(tile, total.shape)] += terms.sum(axes, keepdims=True)
    return total


def pick(index: Index, chunk: Array) -> Array:
    return chunk[index]


def same(value: Any) -> Any:
    return value


def nothing(*_: Any) -> None:
    """Waits for its inputs."""
