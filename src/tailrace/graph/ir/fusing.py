"""Turns an expression into a kernel: registers, the order of operations, and chains of arithmetic."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from functools import partial
from math import prod
from typing import Any

import numpy as np

from tailrace.executor.kernels.chains import READABLE, Chain, KernelProgram, identity
from tailrace.executor.kernels.elementwise import Arrangement, Kernel, Operation, broadcasting
from tailrace.executor.kernels.reducers import Reducer
from tailrace.graph.ir.chaining import as_terms, chain_of, fits_a_chain, has_room_for, is_summing, spelt_out
from tailrace.graph.ir.expressions import Elementwise, Expression, Selection, in_order


def kernel(root: Expression, reducer: Reducer | None = None) -> Kernel:
    """Compiles an expression into a kernel, which takes an array for each view, in its field's layout.

    If a `reducer` is given, the kernel serves only that one.
    """
    order = in_order(output := _fused(root, reducer))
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


def as_program(x: Expression, reducer: Reducer) -> tuple[KernelProgram, Sequence[Any]] | None:
    """The program that the reducer's kernel runs, if that is all that it does with arrays, and its operands.

    Those are views, plain numbers, and expressions of one element.
    """
    root = _fused(x, reducer)
    if isinstance(root, Elementwise) and isinstance(root.function, Chain):
        chain, operands = root.function, root.operands
    else:
        chain, operands = identity(root.dtype), [root]
    is_all = not any(isinstance(operand, Elementwise) and prod(operand.shape) > 1 for operand in operands)
    program = chain.reducing(reducer) if is_all and root.dtype in READABLE else None
    return program and (program, operands)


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


def _fused(root: Expression, reducer: Reducer | None) -> Expression:
    """The same values, with each stretch of plain arithmetic as one `Chain`."""
    done: dict[Expression, Expression] = {}
    root = spelt_out(as_terms(root) if is_summing(reducer) else root)
    groups = _groups([*in_order(root)])
    for last, members in groups.items():
        function, operands = last.function, last.operands
        # A single ufunc gains from a chain only at the kernel's end, where a reduction may follow.
        if fits_a_chain(last) and (len(members) > 1 or last is root):
            function, operands = chain_of(members)
        operands = [done.get(x, x) if isinstance(x, Expression) else x for x in operands]
        done[last] = Elementwise(function, operands, last.dtype)
    return done.get(root, root)


def _groups(order: Sequence[Elementwise]) -> dict[Elementwise, list[Elementwise]]:
    """Divides operations into groups that run as one, each under its last member. All stay in order.

    An operation joins a chain if nothing outside the chain uses its value.
    """
    groups: dict[Elementwise, list[Elementwise]] = defaultdict(list)
    using: dict[Expression, set[Elementwise]] = defaultdict(set)
    for x in reversed(order):
        last = x
        if len(using[x]) == 1 and fits_a_chain(x):
            (user,) = using[x]
            members = [x, *groups[user]]
            if fits_a_chain(user) and has_room_for(members):
                last = user
        groups[last].insert(0, x)
        for operand in x.operands:
            if isinstance(operand, Expression):
                using[operand].add(last)
    return dict(reversed(groups.items()))
