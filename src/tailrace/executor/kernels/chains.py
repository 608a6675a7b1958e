"""Float arithmetic, and perhaps a reduction of its values, in one native pass over the operands."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property, lru_cache
from math import prod
from typing import Any, NamedTuple, TypeAlias

import numpy as np

from tailrace.executor.kernels.reducers import Array, Reducer, Variance
from tailrace.simd import _native

UFUNCS = (
    *(np.add, np.subtract, np.multiply, np.divide, np.square),
    *(np.negative, np.absolute, np.minimum, np.maximum, np.sqrt),
)
"""The operations that a chain can hold, in the order of the native loop's codes."""
DTYPES = SINGLE, DOUBLE = np.dtype(np.float32), np.dtype(np.float64)
SLOTS = 38
"""The most operands and steps in a chain. The native loop has two more slots, which a variance needs."""

_STORE = -1
_NEUTRAL: dict[np.ufunc, float] = {np.add: 0.0, np.minimum: np.inf, np.maximum: -np.inf}

Step: TypeAlias = tuple[np.ufunc, tuple[int, ...]]


@dataclass(frozen=True)
class Chain:
    """Steps name their arguments by slot: the operands, and then the steps' results. The last is the value.

    Operands are numbers and arrays of floats, with any strides. They are broadcast against each other, and
    converted to `dtype` as they are read.
    """

    operands: int
    steps: tuple[Step, ...]
    dtype: np.dtype[Any]

    def __call__(self, *operands: Any) -> Array:
        arrays, walk = _prepare(operands)
        return self._run(arrays, walk, _STORE, walk.empty(self.dtype))

    def fill(self, out: Array, *operands: Any) -> None:
        """Stores the values in an array of either type, which must be contiguous along its fastest axis."""
        arrays, walk = _prepare([out, *operands])
        self._run(arrays[1:], walk, _STORE, out.view(out.dtype.type))

    def can_reduce(self, reducer: Reducer) -> bool:
        if isinstance(reducer, Variance):
            return reducer.dtype == self.dtype == DOUBLE
        if reducer.ufunc is np.add:
            return reducer.dtype == DOUBLE
        return reducer.ufunc in _NEUTRAL and reducer.dtype == self.dtype

    def reduce(self, reducer: Reducer, *operands: Any) -> Array:
        """Returns the reducer's partial result for the chain's values, without storing those."""
        arrays, walk = _prepare(operands)
        if not isinstance(reducer, Variance):
            return self._fold(arrays, walk, reducer.ufunc, reducer)
        count = prod(walk.shape[axis] for axis in reducer.axes)
        mean = self._fold(arrays, walk, np.add, reducer)
        mean /= count
        partial = np.empty((3, *mean.shape))
        partial[0], partial[1] = count, mean
        partial[2] = self._squared_deviations._fold((mean, *arrays), walk, np.add, reducer)
        return partial

    def _fold(self, arrays: tuple[Array, ...], walk: "_Walk", ufunc: np.ufunc, reducer: Reducer) -> Array:
        out = walk.empty(reducer.dtype, reducer.axes)
        out.fill(_NEUTRAL[ufunc])
        return self._run(arrays, walk, UFUNCS.index(ufunc), out)

    def _run(self, arrays: tuple[Array, ...], walk: "_Walk", ending: int, out: Array) -> Array:
        overflows, underflows = _native.chain(
            self._code, self.dtype == SINGLE, arrays, walk.code, ending, out
        )
        # NumPy meets the same trouble here, and reports it as `np.errstate` says.
        if overflows:
            np.square(1e300)
        if underflows:
            np.square(1e-300)
        return out

    @cached_property
    def _code(self) -> bytes:
        return bytes(n for ufunc, slots in self.steps for n in (UFUNCS.index(ufunc), slots[0], slots[-1]))

    @cached_property
    def _squared_deviations(self) -> "Chain":
        """The chain for the squared distance of this one's values from a new first operand."""
        moved = [(ufunc, tuple(slot + 1 for slot in slots)) for ufunc, slots in self.steps]
        value = self.operands + len(self.steps)
        return Chain(
            self.operands + 1, (*moved, (np.subtract, (value, 0)), (np.square, (value + 1,))), self.dtype
        )


IDENTITIES: dict[np.dtype[Any], Chain] = {dtype: Chain(1, (), dtype) for dtype in DTYPES}


def identity_for(reducer: Reducer, dtype: np.dtype[Any]) -> Chain | None:
    """Returns the chain that reduces an array of this type as it is, or None if NumPy has to."""
    if dtype not in DTYPES:
        return None
    return next((IDENTITIES[own] for own in (dtype, DOUBLE) if IDENTITIES[own].can_reduce(reducer)), None)


class _Walk(NamedTuple):
    """The order in which a chain visits the elements."""

    shape: tuple[int, ...]
    order: list[int]
    """The axes from the slowest to the fastest."""
    positions: list[int]
    """Where each axis stands in that order."""
    code: bytes

    def empty(self, dtype: np.dtype[Any], reduced: Sequence[int] = ()) -> Array:
        """Returns an array for a result, which lies in memory in the order of the walk."""
        lengths = [1 if axis in reduced else self.shape[axis] for axis in self.order]
        return np.empty(lengths, dtype).transpose(self.positions)


def _prepare(operands: Sequence[Any]) -> tuple[tuple[Array, ...], _Walk]:
    arrays = tuple(map(_as_native, operands))
    return arrays, _walk(*[(array.shape, array.strides) for array in arrays])


def _as_native(operand: Any) -> Array:
    if isinstance(operand, np.ndarray) and operand.dtype in DTYPES and operand.flags.aligned:
        # The types of ctypes and h5py spell out the machine's own byte order, which the native loop refuses.
        return np.asarray(operand.view(operand.dtype.type))
    return np.array(operand, DOUBLE)


@lru_cache(1024)
def _walk(*layouts: tuple[tuple[int, ...], tuple[int, ...]]) -> _Walk:
    """Follows the memory of the largest operand. Axes along which it is broadcast keep their places."""
    shape = np.broadcast_shapes(*[lengths for lengths, _ in layouts])
    lengths, strides = max(layouts, key=lambda layout: prod(layout[0]))
    added = len(shape) - len(lengths)
    distances = {added + n: abs(stride) for n, stride in enumerate(strides) if stride and lengths[n] > 1}
    slowest_first = iter(sorted(distances, key=lambda axis: -distances[axis]))
    order = [next(slowest_first) if axis in distances else axis for axis in range(len(shape))]
    code = np.array([(axis, shape[axis]) for axis in reversed(order)], np.int64).tobytes()
    return _Walk(shape, order, [*map(order.index, range(len(shape)))], code)
