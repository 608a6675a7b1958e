"""Finds the one native pass behind a task, so that a scan can run it on many pieces without Python."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np

from tailrace.executor.kernels.chains import Program, readable
from tailrace.executor.kernels.elementwise import Kernel, reduce_or_widen, same
from tailrace.executor.kernels.reducers import Array, Reducer
from tailrace.executor.kernels.samples.moments import Moments, group_moments, scatter_kernel
from tailrace.simd.binding import GAVE_UP, OVERFLOWED, UNDERFLOWED, Bound, Layout, bind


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
    def of(value: Array, program: Program, operands: Sequence[Any], out: Array) -> "Pending":
        arrays = [*map(readable, operands)]
        return Pending(
            value, bind(program, [*map(Layout.of, arrays)], None, [Layout.of(out)]), [*arrays, out]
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
    given: tuple[Any, ...] = ()
    while isinstance(function, partial) and not function.keywords:
        given, function = (*function.args, *given), function.func
    if getattr(function, "__func__", None) is Kernel.reduce and len(given) == 1:
        return _reducing(function.__self__, given[0], inputs)  # type: ignore[attr-defined]
    if function is reduce_or_widen and len(given) == 3:
        narrow, wide, reducer = given
        widened = partial(np.asarray, dtype=wide.dtype)
        return _reducing(narrow, reducer, inputs, value=widened, redo=OVERFLOWED | UNDERFLOWED)
    if function is group_moments and len(given) == 2 and len(inputs) == 1:
        return _scattering(inputs[0], *given)
    return None


def _scattering(piece: Array, feature_axes: tuple[int, ...], rank: int | None) -> Scan | None:
    if not (piece.flags.aligned and (bound := scatter_kernel(Layout.of(piece), feature_axes, rank))):
        return None
    samples = piece.size // bound.outputs[0].shape[1]
    return Scan(bound, ((0, 0),), lambda piece: [piece], partial(Moments, samples))


def _reducing(kernel: Kernel, reducer: Reducer, inputs: Sequence[Any], **options: Any) -> Scan | None:
    if not (kernel.chain and (program := kernel.chain[0].reducing(reducer))):
        return None
    registers = kernel.chain[1]

    def operands(*inputs: Any) -> list[Array]:
        values, _ = kernel.prepare(inputs)
        return [readable(values[register]) for register in registers]

    arrays = operands(*inputs)
    sources = [inputs[register] if register < len(inputs) else None for register in registers]
    if any(
        x.size > 1 and not np.may_share_memory(x, source) for x, source in zip(arrays, sources, strict=True)
    ):
        return None
    places = tuple(
        None if x.size <= 1 else (register, x.ctypes.data - inputs[register].ctypes.data)
        for x, register in zip(arrays, registers, strict=True)
    )
    return Scan(bind(program, [*map(Layout.of, arrays)]), places, operands, **options)
