"""Holding an analyst to the claim that a function is elementwise."""

from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from typing import Any

import numpy as np

from tailrace.executor.kernels import guards
from tailrace.graph.ir.expressions import Elementwise, Expression
from tailrace.graph.ir.fields import Drawn
from tailrace.graph.rules.operations import samples

TRIAL_LENGTH = 4
REPEATS = 20
"""A difference counts only if it recurs this many times. Otherwise the function is taken to be random."""


def checked(x: Expression, is_analysts: bool) -> Expression:
    """Raises if a trial shows that an analyst's function is not elementwise.

    It returns the same call with a check of the result's type, which may depend on the data in ways that no
    trial can show. A function that does not repeat its answers becomes a field, whose lags are carried.
    """
    assert isinstance(x, Elementwise)
    if isinstance(x.function, np.ufunc):
        return x
    # The function may raise for numbers below zero, or look at other elements only for them.
    if _depends_on_cuts(x, lowest=-4) or _depends_on_cuts(x, lowest=1):
        raise ValueError(guards.NOT_ELEMENTWISE)
    is_drawn = is_analysts and any(_varies(x, *ends) for ends in ((0, 0), (-4, 5), (1, 5)))
    function = partial(guards.call_checked, x.function, x.dtype)
    if is_analysts and not is_drawn:
        function = partial(guards.call_elementwise, function)
    call = Elementwise(function, x.operands, x.dtype, x.weak)
    return Drawn(call).view() if is_drawn else call


def _blocks(x: Elementwise, lowest: float, highest: float) -> list[Any]:
    """The operands for a trial, with a small random block for each array."""
    random = np.random.default_rng(0)

    def block(operand: Expression) -> Any:
        shape = [min(n, TRIAL_LENGTH) for n in operand.shape]
        return random.uniform(lowest, highest, shape).astype(operand.dtype)

    return samples(x.operands, block)


def _varies(x: Elementwise, lowest: float, highest: float) -> bool:
    """Whether the function gives different answers for the same block."""
    with suppress(Exception), np.errstate(all="ignore"):
        operands = _blocks(x, lowest, highest)
        first = np.array(x.function(*operands))
        return not all(np.array_equal(x.function(*operands), first, equal_nan=True) for _ in range(REPEATS))
    return False


def _depends_on_cuts(x: Elementwise, lowest: float) -> bool:
    """Whether cutting a small random block in two, on any axis, changes the result."""
    with suppress(Exception), np.errstate(all="ignore"):
        operands = _blocks(x, lowest, 5)
        for axis in np.flatnonzero(np.greater(x.shape, 1)):
            both = whole, cut = _whole_and_cut(x, operands, axis)
            scale = abs(np.nan_to_num(whole.astype(complex), posinf=0, neginf=0)).max()
            if not np.allclose(cut, whole, 1e-3, 1e-6 * scale, equal_nan=True):
                again = (_whole_and_cut(x, operands, axis) for _ in range(REPEATS))
                return all(np.array_equal(result, both, equal_nan=True) for result in again)
    return False


def _whole_and_cut(x: Elementwise, operands: Sequence[Any], axis: Any) -> tuple[Any, Any]:
    def answer(parts: Sequence[Any]) -> Any:
        return np.broadcast_to(x.function(*parts), np.broadcast_shapes(*map(np.shape, parts)))

    halves = [
        np.array_split(operand, 2, axis) if np.ndim(operand) and operand.shape[axis] > 1 else [operand] * 2
        for operand in operands
    ]
    return answer(operands), np.concatenate([*map(answer, zip(*halves, strict=True))], axis)
