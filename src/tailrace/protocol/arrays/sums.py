"""A reduction along some axes, as data, so that a rank can send its partial result in place of the elements.

They are all called sums here, though a mean, a variance or an extreme goes the same way.
A sum is asked for by a read of its *lead*: the first changing operand that is not broadcast. That read's box
says which part of the expression is meant, and so gives the boxes of the other operands.
"""

from collections.abc import Iterator, Sequence
from hashlib import blake2b
from math import prod

import numpy as np
from msgspec import Struct

from tailrace.protocol.arrays import boxes
from tailrace.protocol.arrays.boxes import Box

BROADCAST = -1


class Operand(Struct, frozen=True, array_like=True, gc=False):
    """A view of one of the simulation's arrays, or of a constant."""

    array: str
    """It is empty for a constant, whose values come with the program."""
    item_bytes: int
    is_changing: bool
    narrowed: str
    """The type in which its elements are sent if the sum is left to the workers, as in `Read`."""
    starts: tuple[int, ...]
    steps: tuple[int, ...]
    """These two are by the array's own axes. A step may be negative."""
    axes: tuple[int, ...]
    """For each axis of the expression: the array's axis that follows it, or `BROADCAST`."""

    def indices(self, part: Sequence[range]) -> list[range]:
        """By the array's own axes: the indices that it has in a part of the expression."""
        indices = [range(start, start + 1) for start in self.starts]
        for axis, along in zip(self.axes, part, strict=True):
            if axis != BROADCAST:
                start, step = self.starts[axis], self.steps[axis]
                indices[axis] = range(
                    start + along.start * step, start + along.stop * step, along.step * step
                )
        return indices

    def box(self, part: Sequence[range]) -> Box:
        return tuple(map(boxes.span, self.indices(part)))

    def fills(self, part: Sequence[range]) -> bool:
        """Whether it has an element of its own for each of the part's."""
        return all(axis != BROADCAST or len(along) == 1 for axis, along in zip(self.axes, part, strict=True))


class PackedConstant(Struct, frozen=True, array_like=True, gc=False, cache_hash=True):
    """An analyst's array or number, in C order. A sum's program travels with a list of these."""

    dtype: str
    shape: tuple[int, ...]
    contents: bytes


class SumSpec(Struct, frozen=True, array_like=True, gc=False, cache_hash=True, tag=1):
    """How a partial result is to be made. Its program is looked up by the `digest`."""

    digest: str
    operands: tuple[Operand, ...]
    lead: int
    axes: tuple[int, ...]
    """The axes of the expression that are reduced."""
    dtype: str
    layers: tuple[int, ...]
    """The partial result has this type. Its first axes have these lengths, and the expression's follow."""
    work_percent: int
    start_percent: int
    """The times for its arithmetic and for starting it, as shares of sending a typical block's elements."""

    def part(self, box: Box) -> tuple[range, ...]:
        """The part of the expression in which the lead has this box."""
        lead, part = self.operands[self.lead], []
        for axis in lead.axes:
            if axis == BROADCAST:
                part.append(range(1))
                continue
            (start, stop, stride), origin, step = box[axis], lead.starts[axis], lead.steps[axis]
            low, high = sorted(((start - origin) // step, (stop - 1 - origin) // step))
            part.append(range(low, high + 1, max(1, stride // abs(step))))
        return tuple(part)

    def kept_axes(self) -> list[int]:
        """The lead's own axes along which the partial result extends."""
        followed = enumerate(self.operands[self.lead].axes)
        return [axis for n, axis in followed if axis != BROADCAST and n not in self.axes]

    def size_bytes(self, box: Box) -> int:
        lengths = *self.layers, *[len(range(*box[axis])) for axis in self.kept_axes()]
        return prod(lengths) * np.dtype(self.dtype).itemsize

    def layout(self, box: Box, is_fortran: bool) -> tuple[list[int], str, list[int]]:
        """The partial result's shape, type and strides. It lies in the order of the walk, without gaps."""
        part, first = self.part(box), len(self.layers)
        shape = [*self.layers, *[1 if n in self.axes else len(along) for n, along in enumerate(part)]]
        strides, stride = [0] * len(shape), np.dtype(self.dtype).itemsize
        for axis in reversed([*range(first), *[first + n for n in self.order(part, is_fortran)]]):
            strides[axis], stride = stride, stride * shape[axis]
        return shape, self.dtype, strides

    def arrays(self, box: Box) -> Iterator[tuple[Operand, Box]]:
        """The operands that are the simulation's, each with its box."""
        part = self.part(box)
        return ((operand, operand.box(part)) for operand in self.operands if operand.array)

    def pacer(self, part: Sequence[range]) -> int:
        """The number of the operand whose order in memory the kernel follows, which decides the last bits."""
        return next(n for n, operand in enumerate(self.operands) if operand.fills(part))

    def order(self, part: Sequence[range], is_fortran: bool) -> tuple[int, ...]:
        """The expression's axes from the slowest to the fastest, given how the pacer lies in memory."""
        own, sign = self.operands[self.pacer(part)].axes, -1 if is_fortran else 1
        return tuple(sorted(range(len(part)), key=lambda n: (len(part[n]) > 1, sign * own[n])))


class OperandOfSum(Struct, frozen=True, array_like=True, gc=False, tag=2):
    """It marks the read of a changing operand other than the lead. Nothing is sent for such a read itself."""


def digest(program: bytes) -> str:
    return blake2b(program, digest_size=12, usedforsecurity=False).hexdigest()
