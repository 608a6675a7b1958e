"""Float arithmetic and comparisons, and perhaps a reduction of their values, in one native pass."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cached_property, lru_cache
from math import ceil, prod
from typing import Any, NamedTuple, TypeAlias

import numpy as np

from tailrace.executor.kernels.reducers import Array, Reducer, Variance
from tailrace.simd import _native

COMPARISONS = (np.less, np.less_equal, np.greater, np.greater_equal, np.equal, np.not_equal)
FUNCTIONS: tuple[Callable[..., Any], ...] = (
    *(np.add, np.subtract, np.multiply, np.divide, np.minimum, np.maximum, *COMPARISONS, np.where),
    *(np.square, np.negative, np.absolute, np.sqrt, np.logical_not, np.isnan, np.isfinite, np.float32),
)
"""What a step can do, in the order of the native loop's codes. `np.float32` rounds a value to that type."""
DTYPES = SINGLE, DOUBLE = np.dtype(np.float32), np.dtype(np.float64)
SLOTS = 38
"""The most operands and operations in a chain. The native loop has room for roundings and a variance too."""

_ROUGH_SHARE = 1 / 16
"""The mean of this share of any values is within four standard deviations of the mean of them all.

So squares about it lose at most four bits more than squares about the true mean.
"""
_STORE, _LOAD, _SAVE = -1, 0, len(FUNCTIONS) + 1
_READABLE = (*DTYPES, np.dtype(bool))
_CODES = {function: code for code, function in enumerate(FUNCTIONS, 1)}
_NEUTRAL: dict[np.ufunc, float] = {np.add: 0.0, np.minimum: np.inf, np.maximum: -np.inf}
_BOOLEAN_FOLDS: dict[np.ufunc, np.ufunc] = {np.logical_and: np.minimum, np.logical_or: np.maximum}
_SWAPPED: dict[Any, Any] = {
    **{ufunc: ufunc for ufunc in (np.add, np.multiply, np.equal, np.not_equal)},
    np.less: np.greater,
    np.less_equal: np.greater_equal,
    np.greater: np.less,
    np.greater_equal: np.less_equal,
}
"""What gives the same value if the two arguments change places."""

Step: TypeAlias = tuple[Callable[..., Any], tuple[int, ...]]


@dataclass(frozen=True)
class Chain:
    """Steps name their arguments by slot: the operands, and then the steps' results. The last is the value.

    Operands are numbers, and arrays of floats or booleans with any strides. They are broadcast against each
    other, and converted to `dtype` as they are read. True and false are 1 and 0 in that type.
    """

    operands: int
    steps: tuple[Step, ...]
    dtype: np.dtype[Any]
    value_dtype: np.dtype[Any] | None = None
    """The type of the values, if they are exact in a narrower one than `dtype`, as a comparison's are."""

    def __call__(self, *operands: Any) -> Array:
        arrays, walk = _prepare(operands)
        return self._run(arrays, walk, _STORE, walk.empty(self._stored_dtype))

    def fill(self, out: Array, *operands: Any) -> None:
        """Stores the values in an array of either type. It may be one of the operands."""
        arrays, walk = _prepare([out, *operands])
        self._run(arrays[1:], walk, _STORE, out.view(out.dtype.type))

    def can_reduce(self, reducer: Reducer) -> bool:
        if isinstance(reducer, Variance):
            return reducer.dtype == self.dtype == DOUBLE
        is_boolean = self._stored_dtype.kind == "b"
        if reducer.ufunc is np.add:
            return reducer.dtype == DOUBLE or (is_boolean and reducer.dtype == np.int64)
        return reducer.ufunc in _NEUTRAL | _BOOLEAN_FOLDS and reducer.dtype == self._stored_dtype

    def reduce(self, reducer: Reducer, *operands: Any) -> Array:
        """Returns the reducer's partial result for the chain's values, without storing those."""
        arrays, walk = _prepare(operands)
        if isinstance(reducer, Variance):
            return self._variance(arrays, walk, reducer.axes)
        ufunc = _BOOLEAN_FOLDS.get(reducer.ufunc, reducer.ufunc)
        return self._fold(arrays, walk, ufunc, reducer.axes).astype(reducer.dtype, copy=False)

    def _fold(self, arrays: tuple[Array, ...], walk: "_Walk", ufunc: np.ufunc, axes: Sequence[int]) -> Array:
        out = walk.empty(DOUBLE if ufunc is np.add else self.dtype, axes)
        out.fill(_NEUTRAL[ufunc])
        return self._run(arrays, walk, _CODES[ufunc], out)

    def _variance(self, arrays: tuple[Array, ...], walk: "_Walk", axes: Sequence[int]) -> Array:
        """Adds up the values' distances from a rough mean, and their squares, in one pass."""
        count, origin = prod(walk.shape[axis] for axis in axes), self._rough_mean(arrays, walk, axes)
        total, squares = walk.empty(DOUBLE, axes), walk.empty(DOUBLE, axes)
        total[...] = squares[...] = 0
        self._deviations._run((origin, *arrays), walk, _CODES[np.add], total, squares)
        # Finite values whose squares overflow have an infinite variance, and not a NaN.
        shift, overflows = total / count, np.isinf(squares) & np.isfinite(total)
        with np.errstate(invalid="ignore"):  # It works in place, since each array may be as large as a piece.
            origin += shift
            squares -= np.multiply(total, shift, out=total)
            np.maximum(squares, 0, out=squares)
        np.copyto(squares, np.inf, where=overflows)
        del total, shift, overflows
        partial = np.empty((3, *origin.shape))
        partial[0], partial[1], partial[2] = count, origin, squares
        return partial

    def _rough_mean(self, arrays: tuple[Array, ...], walk: "_Walk", axes: Sequence[int]) -> Array:
        """The mean of the first values along the slowest of these axes."""
        cut = next((axis for axis in walk.order if axis in axes and walk.shape[axis] > 1), None)
        if cut is not None:
            first = (*[slice(None)] * cut, slice(ceil(walk.shape[cut] * _ROUGH_SHARE)))
            added = [(None,) * (len(walk.shape) - array.ndim) for array in arrays]
            arrays, walk = _prepare([array[new][first] for array, new in zip(arrays, added, strict=True)])
        mean = self._fold(arrays, walk, np.add, axes)
        mean /= prod(walk.shape[axis] for axis in axes)
        return mean

    def _run(
        self, arrays: tuple[Array, ...], walk: "_Walk", ending: int, out: Array, *squares: Array
    ) -> Array:
        overflows, underflows = _native.chain(
            self._code, self.dtype == SINGLE, arrays, walk.code, ending, out, *squares
        )
        # NumPy meets the same trouble here, and reports it as `np.errstate` says.
        if overflows:
            np.square(1e300)
        if underflows:
            np.square(1e-300)
        return out

    @property
    def _stored_dtype(self) -> np.dtype[Any]:
        return self.dtype if self.value_dtype is None else self.value_dtype

    @cached_property
    def _code(self) -> bytes:
        """The steps as instructions for the native loop, which keeps the latest value in an accumulator.

        An instruction is a code, the slot of its other argument, and the slot of a condition.
        """
        code: list[tuple[int, int, int]] = [] if self.steps else [(_LOAD, self.operands - 1, 0)]
        held = None
        for result, (function, slots) in enumerate(self.steps, self.operands):
            condition = 0
            if function is np.where:
                condition, slots = slots[0], slots[1:]
                if condition < self.operands:  # A condition is read only from among the saved values.
                    code += [(_LOAD, condition, 0), (_SAVE, condition, 0)]
                    held = condition
            if function is np.multiply and slots[0] == slots[1]:
                function, slots = np.square, slots[:1]
            if slots[-1] == held and function in _SWAPPED:
                function, slots = _SWAPPED[function], slots[::-1]
            if slots[0] != held:
                code.append((_LOAD, slots[0], 0))
            code += [(_CODES[function], slots[1] if len(slots) > 1 else 0, condition), (_SAVE, result, 0)]
            held = result
        read = {slot for operation, *slots in code if operation != _SAVE for slot in slots}
        return b"".join(bytes(line) for line in code if line[0] != _SAVE or line[1] in read)

    @cached_property
    def _deviations(self) -> "Chain":
        """The chain for the distance of this one's values from a new first operand."""
        moved = [(ufunc, tuple(slot + 1 for slot in slots)) for ufunc, slots in self.steps]
        value = self.operands + len(self.steps)
        return Chain(self.operands + 1, (*moved, (np.subtract, (value, 0))), self.dtype)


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
    if isinstance(operand, np.ndarray) and operand.dtype in _READABLE and operand.flags.aligned:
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
