"""Finds the one native pass behind a task, so that a scan can run it on many pieces without Python."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial
from math import prod
from typing import Any, NamedTuple

import numpy as np

from tailrace.executor.kernels.chains import READABLE, readable, report
from tailrace.executor.kernels.elementwise import Kernel, reduce_or_widen, same
from tailrace.executor.kernels.reducers import Array
from tailrace.executor.kernels.samples.moments import Moments, group_moments, scatter_kernel
from tailrace.executor.kernels.summaries import unless_summed
from tailrace.simd.binding import (
    GAVE_UP,
    OVERFLOWED,
    UNDERFLOWED,
    Bound,
    Box,
    OperandLayout,
    bind,
    bind_boxes,
    order_of,
)
from tailrace.simd.programs import FOLDS, KernelProgram

MOST_ARRAYS = 90
"""A kernel takes no more than this, and its output."""


@dataclass(frozen=True)
class Scan:
    """It serves all inputs that have the same layouts."""

    bound: Bound
    places: tuple[tuple[int, int] | None, ...]
    """For each operand: the number of its input and its offset there in bytes, or None for one number."""
    operands: Callable[..., Sequence[Array]]
    """Given the task's inputs."""
    value: Callable[[Array], Any] = same
    """Turns the kernel's one output into what the task returns."""
    redo: int = OVERFLOWED | GAVE_UP
    """If the kernel returns one of these flags, the task has to be run as usual."""

    def numbers(self, *inputs: Any) -> list[Array]:
        """The operands without a place. They depend only on the inputs that have one element."""
        return [x for x, place in zip(self.operands(*inputs), self.places, strict=True) if place is None]

    def run(self, *inputs: Any) -> Any:
        """The task's value, or None if it has to be found in another way."""
        (output,) = self.bound.empty()
        if (flags := self.bound.run(*self.operands(*inputs), output)) & self.redo:
            return None
        report(flags)
        return self.value(output)


class Pass(NamedTuple):
    """A function of arrays that only runs a program. The other fields are as in a `Scan`."""

    program: KernelProgram
    operands: Callable[..., Sequence[Array]]
    inputs: Sequence[int | None]
    """For each operand: the number of the input that it is a view of, if it is one."""
    value: Callable[[Array], Any] = same
    redo: int = OVERFLOWED | GAVE_UP

    def scan(self, inputs: Sequence[Any]) -> Scan | None:
        arrays, places = self.operands(*inputs), []
        for array, number in zip(arrays, self.inputs, strict=True):
            if array.size > 1 and (number is None or not np.may_share_memory(array, inputs[number])):
                return None
            places.append(
                None if number is None or array.size <= 1 else (number, _offset(array, inputs[number]))
            )
        return Scan(
            bind(self.program, [*map(OperandLayout.of, arrays)]), (*places,), self.operands, *self[3:]
        )


@dataclass(slots=True)
class Pending:
    """A task may return this for an array that one more native pass will fill, perhaps in place.

    The pass then waits for the scan, in which the kernels that read the array follow right behind it.
    """

    value: Array
    bound: Bound
    arrays: list[Array]
    """The kernel's operands, and then its output, which is the value or a view of all of it."""

    @staticmethod
    def of(value: Array, program: KernelProgram, operands: Sequence[Any], out: Array) -> "Pending":
        arrays = [*map(readable, operands)]
        return Pending(
            value,
            bind(program, [*map(OperandLayout.of, arrays)], None, [OperandLayout.of(out)]),
            [*arrays, out],
        )

    def run(self) -> Array:
        self.bound.run(*self.arrays)
        return self.value

    def can_lead(self, scan: Scan, place: int) -> bool:
        """Whether a kernel that has the value as this input reads it in the order in which it is written."""
        operands = zip(scan.places, scan.bound.operands, strict=False)
        return scan.bound.walk == self.bound.walk and all(
            (found[1], layout) == (0, self.bound.outputs[0])
            for found, layout in operands
            if found and found[0] == place
        )


def as_scan(function: Callable[..., Any], *inputs: Any) -> Scan | None:
    """The scan that gives what `function(*inputs)` does, or None if that is more than one native pass."""
    called, given = _unwrapped(function)
    if called is unless_summed:
        return as_scan(*given, *inputs)
    if called is group_moments and len(given) == 2 and len(inputs) == 1:
        return _scattering(inputs[0], *given)
    if getattr(called, "__name__", "") == "run" and isinstance(
        owner := getattr(called, "__self__", 0), Scannable
    ):
        return owner.scan(*given, *inputs)
    found = as_pass(function)
    return found.scan(inputs) if found and found.program.outputs[0].kind != "values" else None


class Scannable(ABC):
    """Its method `run` is a task."""

    @abstractmethod
    def scan(self, *arguments: Any) -> Scan | None:
        """The scan that gives what `run` does with these arguments."""


def as_pass(function: Callable[..., Any]) -> Pass | None:
    """For the tasks that a `Kernel` does."""
    called, given = _unwrapped(function)
    method = getattr(called, "__func__", None)
    ending: tuple[Any, ...] = ()
    if called is reduce_or_widen and len(given) == 3:
        kernel, ending = given[0], (partial(np.asarray, dtype=given[1].dtype), OVERFLOWED | UNDERFLOWED)
    elif (method, len(given)) in ((Kernel.reduce, 1), (Kernel.compute, 0)):
        kernel = called.__self__  # type: ignore[attr-defined]
    else:
        return None
    if not kernel.chain:
        return None
    chain, registers = kernel.chain
    program = chain.reducing(given[-1]) if given else chain.program()
    inputs = [register if register < len(kernel.arrangements) else None for register in registers]
    return program and Pass(program, partial(_operands, kernel), inputs, *ending)


def in_boxes(
    found: Pass,
    chunks: Sequence[Array],
    shapes: Sequence[tuple[int, ...]],
    boxes: Sequence[tuple[Sequence[range], Sequence[tuple[int, Array]]]],
) -> Scan | None:
    """The scan of a pass whose inputs come in several chunks each. Joined, they would have these shapes.

    A box has its range on each axis, and for each input the number of a chunk and the part that it reads.
    """
    numbers = [n for n, number in enumerate(found.inputs) if number is None]
    if found.program.outputs[0].kind not in ("values", *FOLDS) or len(chunks) + len(numbers) > MOST_ARRAYS:
        return None
    if not all(chunk.dtype in READABLE and chunk.size for chunk in chunks):
        return None
    firsts = [number for number, _ in boxes[0][1]]

    def operands(*chunks: Any) -> list[Array]:
        own = found.operands(*[chunks[n] for n in firsts]) if numbers else ()
        return [*map(np.asarray, chunks), *[own[n] for n in numbers]]

    described = []
    for spans, parts in boxes:
        layouts, places = [], []
        for n, (view, x) in enumerate(
            zip(found.operands(*[part for _, part in parts]), found.inputs, strict=True)
        ):
            layouts.append(
                OperandLayout.of(view) if x is None else OperandLayout(view.dtype, shapes[x], view.strides)
            )
            source = len(chunks) + numbers.index(n) if x is None else parts[x][0]
            places.append(
                (source, 0 if x is None or chunks[source].size == 1 else _offset(view, chunks[source]))
            )
        start = tuple([span.start for span in spans])
        described.append(Box(found.program, (*map(len, spans),), (*layouts,), (*places,), start))
    order = order_of(max(described, key=lambda box: prod(box.shape)).operands)
    bound = bind_boxes(
        described, [*map(OperandLayout.of, operands(*chunks))], np.broadcast_shapes(*shapes), order
    )
    return Scan(bound, (*[(n, 0) for n in range(len(chunks))], *[None] * len(numbers)), operands, *found[3:])


def _scattering(piece: Array, feature_axes: tuple[int, ...], rank: int | None) -> Scan | None:
    if not (piece.flags.aligned and (bound := scatter_kernel(OperandLayout.of(piece), feature_axes, rank))):
        return None
    samples = piece.size // bound.outputs[0].shape[1]
    return Scan(bound, ((0, 0),), lambda piece: [piece], partial(Moments, samples))


def _unwrapped(function: Callable[..., Any]) -> tuple[Callable[..., Any], tuple[Any, ...]]:
    given: tuple[Any, ...] = ()
    while isinstance(function, partial) and not function.keywords:
        given, function = (*function.args, *given), function.func
    return function, given


def _operands(kernel: Kernel, *inputs: Any) -> list[Array]:
    assert kernel.chain
    values, _ = kernel.prepare(inputs)
    return [readable(values[register]) for register in kernel.chain[1]]


def _offset(view: Array, array: Array) -> int:
    return int(view.__array_interface__["data"][0] - array.__array_interface__["data"][0])
