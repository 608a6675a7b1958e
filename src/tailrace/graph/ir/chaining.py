"""Which elementwise operations a native `Chain` can do, and its steps for them.

A chain computes in one type: the widest that NumPy would use for any of its operations. In a float64 chain, a
float32 operation has its arguments and its result rounded to float32. That gives NumPy's very bits, since
float64 has over twice the digits, so that rounding twice is the same as rounding once.
"""

from collections.abc import Sequence
from math import prod
from typing import Any

import numpy as np

from tailrace.executor.kernels.chains import DOUBLE, DTYPES, FUNCTIONS, SINGLE, SLOTS, Chain, Step
from tailrace.graph.ir.expressions import Elementwise, Expression
from tailrace.graph.ir.precision import is_cast, is_item

_LOGIC: dict[Any, np.ufunc] = {
    **dict.fromkeys([np.logical_and, np.bitwise_and], np.multiply),
    **dict.fromkeys([np.logical_or, np.bitwise_or], np.maximum),
    **dict.fromkeys([np.logical_xor, np.bitwise_xor], np.not_equal),
    **dict.fromkeys([np.logical_not, np.invert], np.logical_not),
}
"""For each operation on booleans: what does the same to the numbers 1 and 0."""
_INEXACT = (np.add, np.subtract, np.multiply, np.divide, np.square, np.sqrt)
_SINGLE_RANGE = float(np.finfo(SINGLE).tiny), float(np.finfo(SINGLE).max)


def fits_a_chain(x: Elementwise) -> bool:
    if prod(x.shape) <= 1 or not all(map(_is_readable, [x, *x.operands])):
        return False
    if x.function in _LOGIC:
        return _computed_in(x).kind == "b"
    return (x.function in FUNCTIONS or _only_converts(x)) and _computed_in(x) in DTYPES


def has_room_for(members: Sequence[Elementwise]) -> bool:
    return len(members) + len(_outside_operands(members)) <= SLOTS


def chain_of(members: Sequence[Elementwise]) -> tuple[Chain, Sequence[Any]]:
    """Returns the chain for these operations, of which the last gives the values, and its operands."""
    dtype = DOUBLE if DOUBLE in map(_computed_in, members) else SINGLE
    operands = _outside_operands(members)
    slots = {_key(operand): slot for slot, operand in enumerate(operands)}
    steps: list[Step] = []

    def step(function: Any, *arguments: int) -> int:
        steps.append((function, arguments))
        return len(operands) + len(steps) - 1

    for x in members:
        is_narrow = _computed_in(x) == SINGLE != dtype
        arguments = [
            step(np.float32, slots[_key(given)]) if is_narrow and _is_wide(given) else slots[_key(given)]
            for given in _arguments(x)
        ]
        if not _only_converts(x):
            slots[x] = step(_LOGIC.get(x.function, x.function), *arguments)
        elif x.dtype == bool:
            slots[x] = step(np.logical_not, step(np.logical_not, *arguments))
        else:
            slots[x] = arguments[0]
        if is_narrow and x.function in _INEXACT:
            slots[x] = step(np.float32, slots[x])
    return Chain(len(operands), tuple(steps), dtype, members[-1].dtype), operands


def _is_readable(x: Any) -> bool:
    if isinstance(x, Expression):
        return x.dtype in DTYPES or (x.dtype == bool and not is_item(x))
    return isinstance(x, int | float | np.floating | np.bool_)


def _only_converts(x: Elementwise) -> bool:
    return x.function is np.positive or is_cast(x)


def _computed_in(x: Elementwise) -> np.dtype[Any]:
    """The type that NumPy converts the operands to. A time counts as the Python number that it will be."""
    if x.dtype != bool:
        return x.dtype
    return np.result_type(
        *[0.0 if is_item(given) else getattr(given, "dtype", given) for given in x.operands]
    )


def _arguments(x: Elementwise) -> Sequence[Any]:
    """The operands. Numbers are rounded here, unless the chain has to report that they are out of range."""
    least, most = _SINGLE_RANGE
    if _computed_in(x) != SINGLE:
        return x.operands
    return [
        given
        if isinstance(given, Expression) or (given and not least <= abs(float(given)) <= most)
        else np.float32(float(given))
        for given in x.operands
    ]


def _is_wide(argument: Any) -> bool:
    return bool(getattr(argument, "dtype", DOUBLE) == DOUBLE)


def _key(operand: Any) -> Any:
    """Tells operands apart. Equal numbers may differ, as 0.0 and -0.0 do."""
    return operand if isinstance(operand, Expression) else float(operand).hex()


def _outside_operands(members: Sequence[Elementwise]) -> list[Any]:
    operands = {_key(operand): operand for x in members for operand in _arguments(x)}
    inside = set(members)
    return [operand for key, operand in operands.items() if key not in inside]
