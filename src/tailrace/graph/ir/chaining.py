"""Which elementwise operations a compiled `Chain` can do, and its steps for them."""

from collections.abc import Sequence
from functools import partial
from math import prod
from operator import is_not
from typing import Any, cast

import numpy as np

from tailrace.executor import nested
from tailrace.executor.kernels.chains import (
    DTYPES,
    FUNCTIONS,
    MOST_OPERANDS,
    MOST_STEPS,
    READABLE,
    Chain,
    Step,
    exponential,
    hypotenuse,
    logarithm,
    real_power,
    squared_size,
)
from tailrace.executor.kernels.reducers import Fold, Reducer, Variance
from tailrace.graph.ir.expressions import Elementwise, Expression, Selection, in_order
from tailrace.graph.ir.precision import Choice, is_cast, is_item, spread

MOST_EXPONENT = 8
"""The error of `real_power` grows with the exponent."""

_BOOL = np.dtype(bool)
_LOGIC = (np.logical_and, np.logical_or, np.logical_xor, np.logical_not)
_ON_BOOLEANS: dict[Any, Any] = {
    **dict.fromkeys([np.bitwise_and, np.multiply], np.logical_and),
    **dict.fromkeys([np.bitwise_or, np.add], np.logical_or),
    np.bitwise_xor: np.logical_xor,
    np.invert: np.logical_not,
}
_SYNONYMS: dict[Any, Any] = {np.fabs: np.absolute, np.positive: np.astype, spread: np.astype}
_FILLINGS = (np.zeros_like, False), (np.ones_like, True)
_LIMITS: dict[str, Any] = {"a_min": np.maximum, "min": np.maximum, "a_max": np.minimum, "max": np.minimum}
_CONTINUOUS = (np.add, np.subtract, np.multiply, np.divide, np.square, np.negative, np.absolute, np.where)
_CANCELLING = (np.add, np.subtract, np.log)
"""Their result can be 0 for one rounding of an operand, and of either sign for another."""
_ELEMENTARY: dict[Any, Any] = {np.exp: exponential, np.log: logarithm, np.hypot: hypotenuse}
_KINDS = "biufc"


def spelt_out(root: Expression) -> Expression:
    """The same values, with each `np.clip` of floats as the maximum and the minimum that it stands for."""
    done: dict[Expression, Expression] = {}
    for x in in_order(root):
        operands = [
            done.get(given, given) if isinstance(given, Expression) else given for given in x.operands
        ]
        if isinstance(x.function, Choice) and x.function.args[0] is np.clip and x.dtype.kind == "f":
            value, options = nested.fill(x.function.args[1], *operands)
            limits = [(_LIMITS.get(name, 0), limit) for name, limit in options.items() if limit is not None]
            is_plain = limits and all(ufunc and _is_readable(limit) for ufunc, limit in limits)
            if is_plain and isinstance(value, Expression) and value.dtype == x.dtype and not is_item(value):
                for ufunc, limit in sorted(limits, key=lambda pair: pair[0] is np.minimum):
                    value = done[x] = Elementwise(ufunc, [value, limit], x.dtype)
                continue
        if any(map(is_not, operands, x.operands)):
            done[x] = Elementwise(x.function, operands, x.dtype)
    return done.get(root, root)


def is_summing(reducer: Reducer | None) -> bool:
    return isinstance(reducer, Variance) or (isinstance(reducer, Fold) and reducer.ufunc is np.add)


def as_terms(root: Expression) -> Expression:
    """For the terms of a sum: the same arithmetic, with a chain's own `abs(z) ** 2`, `exp`, `log` and so on.

    Those differ from NumPy in the last bit, so a comparison or any other function still gets NumPy's value.
    """
    return cast(Expression, _quickened(root, _needed_exactly(root), {}))


def has_quicker_terms(root: Expression) -> bool:
    """Whether `as_terms` may change it, which then depends on all of its operations."""
    return _quickened(root, set(), {}) is not root


def _needed_exactly(root: Expression) -> set[Any]:
    """The functions whose last bit could decide more than a term's last bit. They stay NumPy's throughout.

    That holds behind a difference with a stored value, which NumPy has rounded, as in `r - r.min()`.
    It also holds behind any difference that feeds a steep function, as in `log(r / r.min()) ** 0.7`.
    """
    behind: dict[Expression, set[Any]] = {}
    cancelled: dict[Expression, set[Any]] = {}
    needed: set[Any] = set()

    def union(table: dict[Expression, set[Any]], operands: Sequence[Any]) -> set[Any]:
        return {function for x in operands if isinstance(x, Elementwise) for function in table[x]}

    for x in in_order(root):
        cancelled[x] = union(behind if x.function in _CANCELLING else cancelled, x.operands)
        behind[x] = union(behind, x.operands) | ({x.function} if _quicker(x)[0] is not x.function else set())
        needed |= union(cancelled, _steep_operands(x))
        is_stored = (isinstance(y, Selection) and not y.field.is_on_ranks for y in x.operands)
        if x.function in _CANCELLING and any(is_stored):
            needed |= cancelled[x]
    return needed


def _steep_operands(x: Elementwise) -> Sequence[Any]:
    """The operands in which a tiny change can make a large one in the result."""
    if x.function is np.divide:
        return x.operands[1:]
    if x.function is np.where:
        return x.operands[:1]
    return () if x.function in _CONTINUOUS or (is_cast(x) and x.dtype.kind in "fc") else x.operands


def _quickened(x: Any, exact: set[Any], done: dict[Expression, Expression]) -> Any:
    if not isinstance(x, Elementwise) or x.dtype.kind not in "fc":
        return x
    if x not in done:
        function, operands = (x.function, x.operands) if x.function in exact else _quicker(x)
        if function is x.function and function not in _CONTINUOUS and not is_cast(x):
            return x
        operands = [_quickened(given, exact, done) for given in operands]
        is_same = function is x.function and not any(map(is_not, operands, x.operands))
        done[x] = x if is_same else Elementwise(function, operands, x.dtype)
    return done[x]


def _quicker(x: Elementwise) -> tuple[Any, Sequence[Any]]:
    """The function and the operands that give an operation's values to within rounding, if there are any."""
    first, last = x.operands[0], x.operands[-1]
    if x.function is np.square and isinstance(first, Elementwise) and first.function is np.absolute:
        if first.operands[0].dtype == np.complex128:
            return squared_size, first.operands
    elif x.dtype in DTYPES and prod(x.shape) > 1 and isinstance(x.function, np.ufunc):
        if x.function is not np.power:
            return _ELEMENTARY.get(x.function, x.function), x.operands
        if type(last) in (int, float) and 0 < abs(last) <= MOST_EXPONENT and first.dtype == x.dtype:
            if last == 0.5:  # NumPy takes the root too, which is NaN for minus infinity.
                return np.sqrt, [first]
            if abs(last) == 1.5:
                return _three_halves(first, is_inverse=last < 0)
            if x.dtype.type(last) % 1:
                return real_power, x.operands
            if last % 2 == 0 and last != 2:
                return real_power, [Elementwise(np.absolute, [first], x.dtype), last]
    return x.function, x.operands


def _three_halves(base: Expression, *, is_inverse: bool) -> tuple[Any, Sequence[Any]]:
    """The commonest power needs no logarithm. NumPy's is infinite for minus infinity too."""
    is_lowest = Elementwise(np.equal, [Elementwise(np.negative, [base], base.dtype), np.inf], _BOOL)
    root = Elementwise(np.sqrt, [Elementwise(np.where, [is_lowest, np.inf, base], base.dtype)], base.dtype)
    square, size = (Elementwise(function, [root], base.dtype) for function in (np.square, np.absolute))
    if is_inverse:  # The cube may overflow where its inverse is still a subnormal number.
        return np.divide, [Elementwise(np.divide, [1.0, size], base.dtype), square]
    return np.multiply, [square, size]


def fits_a_chain(x: Elementwise) -> bool:
    if prod(x.shape) <= 1 or not all(map(_is_readable, [x, *x.operands])):
        return False
    function, dtype, arguments = _step(x)
    if dtype.kind not in FUNCTIONS.get(function, "") or dtype not in READABLE:
        return False
    if x.dtype == _BOOL and dtype.kind == "f" and all(_dtype_of(given).kind in "iu" for given in arguments):
        return False  # NumPy compares int64 with uint64 exactly.
    return dtype == _BOOL or all(_converts(given, dtype) for given in arguments[function is np.where :])


def has_room_for(members: Sequence[Elementwise]) -> bool:
    return len(members) <= MOST_STEPS and len(_outside_operands(members)) <= MOST_OPERANDS


def chain_of(members: Sequence[Elementwise]) -> tuple[Chain, Sequence[Any]]:
    """Returns the chain for these operations, of which the last gives the values, and its operands."""
    # A kernel follows the memory of the first of its largest operands, which should be the simulation's.
    operands = sorted(
        _outside_operands(members), key=lambda x: isinstance(x, Selection) and x.field.constant is not None
    )
    slots = {_key(operand): slot for slot, operand in enumerate([*operands, *members])}
    steps: list[Step] = []
    for function, dtype, arguments in (found := [*map(_step, members)]):
        steps.append((function, tuple(slots[_key(_operand(given, dtype))] for given in arguments)))
    return Chain(len(operands), tuple(steps), members[-1].dtype, tuple(own for _, own, _ in found)), operands


def _step(x: Elementwise) -> tuple[Any, np.dtype[Any], Sequence[Any]]:
    """The function that a chain has for an operation, the type that NumPy does it in, and its arguments."""
    function, operands = x.function, x.operands
    if (
        function is np.power
        and x.dtype.kind == "f"
        and type(operands[1]) in (int, float)
        and operands[1] == 2
    ):
        return np.square, x.dtype, operands[:1]
    if isinstance(function, partial) and len(operands) == 1 and function.args:
        for filling, number in _FILLINGS:
            if function.args[0] is filling:
                return np.astype, x.dtype, [number]
    if function is np.reciprocal and x.dtype.kind == "f":
        return np.divide, x.dtype, [1.0, *operands]
    if is_cast(x) or _SYNONYMS.get(function) is np.astype:
        return np.astype, x.dtype, operands[:1]
    if function in _LOGIC or (function in _ON_BOOLEANS and x.dtype == _BOOL):
        return _ON_BOOLEANS.get(function, function), _BOOL, operands
    if function is np.where:
        return function, x.dtype, operands
    # A time counts as the Python number that it will be.
    types = [
        given.dtype.type().item() if is_item(given) else getattr(given, "dtype", given) for given in operands
    ]
    dtype = np.result_type(*types)
    return (
        _SYNONYMS.get(function, function),
        dtype if dtype.kind == "c" or x.dtype == _BOOL else x.dtype,
        operands,
    )


def _is_readable(x: Any) -> bool:
    if isinstance(x, Expression | np.generic):
        return x.dtype in READABLE
    return type(x) in (bool, float, complex) or (type(x) is int and abs(x) < 1 << 63)


def _converts(given: Any, dtype: np.dtype[Any]) -> bool:
    """Whether a chain converts an argument as NumPy does. It leaves to NumPy what may wrap or cut off."""
    if dtype.kind in "iu":
        limits = np.iinfo(dtype)
        return (
            limits.min <= given <= limits.max if type(given) is int else np.can_cast(_dtype_of(given), dtype)
        )
    return _KINDS.index(_dtype_of(given).kind) <= _KINDS.index(dtype.kind)


def _dtype_of(given: Any) -> np.dtype[Any]:
    return given.dtype if isinstance(given, Expression) else np.asarray(given).dtype


def _operand(given: Any, dtype: np.dtype[Any]) -> Any:
    """A Python integer stays one only among integers."""
    if type(given) is int:
        return np.int64(given) if dtype.kind in "iu" else float(given)
    return given


def _key(operand: Any) -> Any:
    """Tells operands apart. Equal numbers may differ, as 0.0 and -0.0 do."""
    return operand if isinstance(operand, Expression) else (_dtype_of(operand), np.asarray(operand).tobytes())


def _outside_operands(members: Sequence[Elementwise]) -> list[Any]:
    """They include the arrays that give only their shapes, as to `np.ones_like`."""
    operands, inside = {}, set(members)
    for x in members:
        _, dtype, arguments = _step(x)
        for given in (*arguments, *[other for other in x.operands if isinstance(other, Expression)]):
            operand = _operand(given, dtype)
            operands[_key(operand)] = operand
    return [operand for key, operand in operands.items() if key not in inside]
