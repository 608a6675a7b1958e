"""Turns an expression into a kernel: registers, the order of operations, and chains of float arithmetic."""

from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from math import prod
from typing import Any

import numpy as np

from tailrace.executor.kernels import chains
from tailrace.executor.kernels.chains import Chain
from tailrace.executor.kernels.elementwise import Arrangement, Kernel, Operation, broadcasting
from tailrace.graph.ir.expressions import Elementwise, Expression, Selection, in_order


def kernel(root: Expression) -> Kernel:
    """Compiles an expression into a kernel, which takes an array for each view, in its field's layout."""
    order = in_order(output := _fused(root))
    users = _users(order)
    numbers: dict[Expression, int] = {view: number for number, view in enumerate(root.views)}
    registers: list[Any] = []
    once: list[Operation] = []
    tiled: list[Operation] = []

    def register(value: Any) -> int:
        registers.append(value)
        return len(root.views) + len(registers) - 1

    for operation in order:
        operands = tuple(numbers[x] if isinstance(x, Expression) else register(x) for x in operation.operands)
        spent = [x for x in operation.operands if _can_overwrite(operation, x) and users[x] == 1]
        numbers[operation] = numbers[spent[0]] if spent else register(None)
        function, is_tiled = operation.function, prod(operation.shape) > 1
        if is_tiled and not isinstance(function, np.ufunc | Chain):
            function = partial(broadcasting, function)
        (tiled if is_tiled else once).append(Operation(function, operands, numbers[operation]))
    arrangements = tuple(None if view.plain else _arrangement(view) for view in root.views)
    return Kernel(arrangements, tuple(registers), tuple(once), tuple(tiled), numbers[output], root.dtype)


def _arrangement(view: Selection) -> Arrangement:
    key = [
        slice(None, None, 1 if indices.step > 0 else -1) if axis in view.axes else 0
        for axis, indices in enumerate(view.ranges)
    ]
    kept = sorted(axis for axis in view.axes if axis is not None)
    added = iter(range(len(kept), len(view.axes)))
    order = tuple(next(added) if axis is None else kept.index(axis) for axis in view.axes)
    return Arrangement((*key, ..., *[None] * (len(view.axes) - len(kept))), order)


def _can_overwrite(x: Elementwise, operand: Any) -> bool:
    """Whether the operand is a temporary array that could take the operation's result."""
    return (
        isinstance(operand, Elementwise)
        and isinstance(x.function, np.ufunc)
        and isinstance(operand.function, np.ufunc | Chain)
        and (operand.shape, operand.dtype) == (x.shape, x.dtype)
        and prod(x.shape) > 1
    )


def _users(operations: Iterable[Elementwise]) -> Counter[Expression]:
    return Counter(x for operation in operations for x in operation.operands if isinstance(x, Expression))


def _fused(root: Expression) -> Expression:
    """The same values, with each tree of float arithmetic as one `Chain`."""
    order = in_order(root)
    users = _users(order)
    slots: dict[Expression, int] = {}
    inner: set[Expression] = set()
    for x in filter(_fits_a_chain, order):
        slots[x] = 1 + len(x.operands)
        for operand in x.operands:
            chained = isinstance(operand, Elementwise) and operand in slots and users[operand] == 1
            if chained and slots[x] + slots[operand] - 1 <= chains.SLOTS:
                slots[x] += slots[operand] - 1
                inner.add(operand)
    done: dict[Expression, Expression] = {}
    for x in order:
        if x in inner:
            continue
        function, operands = x.function, x.operands
        # A single ufunc gains from a chain only if it is all that stands before a `min` or `max`.
        alone = x is root and all(isinstance(each, Selection) or _is_number(each) for each in x.operands)
        if x in slots and (slots[x] > 1 + len(x.operands) or alone):
            function, operands = _chain(x, inner)
        operands = [done.get(each, each) if isinstance(each, Expression) else each for each in operands]
        done[x] = Elementwise(function, operands, x.dtype)
    return done.get(root, root)


def _is_number(x: Any) -> bool:
    if isinstance(x, Expression):
        return prod(x.shape) == 1 and x.dtype.kind == "f"
    return isinstance(x, int | float | np.floating)


def _fits_a_chain(x: Elementwise) -> bool:
    return (
        x.function in (*chains.UFUNCS, np.positive)
        and x.dtype in chains.DTYPES
        and prod(x.shape) > 1
        and all(
            _is_number(each)
            or (isinstance(each, Expression) and (each.shape, each.dtype) == (x.shape, x.dtype))
            for each in x.operands
        )
    )


def _chain(root: Elementwise, inner: set[Expression]) -> tuple[Callable[..., Any], Sequence[Any]]:
    operands: list[Any] = []
    steps: list[tuple[Any, list[int]]] = []

    def visit(x: Any) -> int:
        """An operand's number, or the complement of a step's."""
        if x is not root and not (isinstance(x, Elementwise) and x in inner):
            operands.append(x)
            return len(operands) - 1
        if x.function is np.positive:
            return visit(x.operands[0])
        steps.append((x.function, [visit(each) for each in x.operands]))
        return ~(len(steps) - 1)

    if visit(root) >= 0:
        return np.positive, operands
    numbered = [
        (ufunc, tuple(n if n >= 0 else len(operands) + ~n for n in places)) for ufunc, places in steps
    ]
    return Chain(tuple(numbered), tuple(map(_is_number, operands))), operands
