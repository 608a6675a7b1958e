"""The sums that a rank sends in place of elements. They have the bits that a worker would get from those.

`put` only copies a sum's elements. A native thread then makes the sum from that copy, with the
interpreter of `simd`, so that no compiler enters the simulation's process.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import lru_cache
from typing import NamedTuple, TypeAlias

import numpy as np
from msgspec import msgpack

from tailrace.bridge.arrays.blocks import Arrays, BlockKey, blocks_of, is_fortrans
from tailrace.protocol.arrays import boxes
from tailrace.protocol.arrays.boxes import Box
from tailrace.protocol.arrays.declaration import Block, Declaration
from tailrace.protocol.arrays.sums import BROADCAST, Operand, PackedConstant, SumSpec
from tailrace.protocol.control.jobs import Read
from tailrace.protocol.wire.tiles import ALIGN_BYTES
from tailrace.simd import programs
from tailrace.simd.binding import Bound, OperandLayout, bind
from tailrace.simd.programs import KernelProgram

MOST_FUSED = 6
"""So many sums share one pass over their elements."""

GetStatics: TypeAlias = Callable[[], Arrays | None]
"""It returns the rank's own copy of its static arrays."""


class PlacedSum(NamedTuple):
    """A sum's read, and where its padding and its partial result start in the piece."""

    read: Read
    gap: int
    offset: int
    priority: int
    """That of its tile. A sum shares no pass with one of another priority."""


class Elements(NamedTuple):
    """A box of a block, which lies in memory without gaps."""

    memory: memoryview
    box: Box
    is_fortran: bool


class _View(NamedTuple):
    """An operand in one part of an expression. Sums that have equal ones read them once."""

    source: BlockKey | PackedConstant
    indices: tuple[range, ...]
    axes: tuple[int, ...]


class _Sum(NamedTuple):
    placed: PlacedSum
    spec: SumSpec
    part: tuple[range, ...]
    program: KernelProgram
    views: list[_View]


class _BoundKernel(NamedTuple):
    bound: Bound
    operands: list[int | memoryview]
    """For each: its first element's offset in the `Elements` that hold it, or a constant's memory."""
    is_fortran: bool


def kernels(
    placed: Iterable[PlacedSum], declared: Declaration, packed: Mapping[str, bytes], statics: GetStatics
) -> list["SumKernel"]:
    """As few kernels as can make these sums. `packed` has their programs."""
    blocks = _BlockFinder(declared)
    groups: dict[object, list[list[_Sum]]] = defaultdict(lambda: [[]])
    for own in (_open(one, blocks, packed) for one in placed):
        pacer, can_share = own.views[own.spec.pacer(own.part)], own.program.outputs[0].kind in programs.FOLDS
        alike = groups[(pacer, own.part, own.program.axes, own.placed.priority) if can_share else own.placed]
        if alike[-1] and not _fit_one_loop([*alike[-1], own]):
            alike.append([])
        alike[-1].append(own)
    return [SumKernel(sums, blocks.found, statics) for alike in groups.values() for sums in alike]


class SumKernel:
    """One pass, which makes one sum or several."""

    def __init__(self, sums: Sequence[_Sum], blocks: Mapping[BlockKey, Block], statics: GetStatics) -> None:
        self._sums, self._blocks, self._statics = sums, blocks, statics
        self._program, self._views = sums[0].program, sums[0].views
        if len(sums) > 1:
            self._program, self._views = programs.fused((own.program, own.views) for own in sums)
        self.placed = [own.placed for own in sums]
        self.changing = {
            view: (view.source, tuple(map(boxes.span, view.indices)))
            for view in self._views
            if not (isinstance(view.source, PackedConstant) or blocks[view.source].static)
        }
        """For each operand that `put` has to copy: its block and its box."""
        self._bound: dict[tuple[bool, ...], _BoundKernel] = {}
        """By the orders of the operands."""

    def call(
        self, copied: Callable[[BlockKey, Box], Elements], piece: memoryview
    ) -> tuple[tuple[int, tuple[memoryview, ...], Bound], bool]:
        """Returns a call for `_native.new_task`, and whether the sums follow Fortran's order."""
        held = [
            copied(*self.changing[view]) if view in self.changing else self._unchanging(view.source)
            for view in self._views
        ]
        if (orders := tuple([elements.is_fortran for elements in held])) not in self._bound:
            self._bound[orders] = self._bind(held)
        bound, operands, is_fortran = self._bound[orders]
        arrays = [
            elements.memory[at:] if isinstance(at, int) else at
            for elements, at in zip(held, operands, strict=True)
        ]
        for _, gap, offset, _ in self.placed:
            piece[gap:offset] = bytes(offset - gap)  # The buffer may have held anything before.
            arrays.append(piece[offset:])
        return (bound.address, tuple(arrays), bound), is_fortran

    def _unchanging(self, source: BlockKey | PackedConstant) -> Elements:
        if isinstance(source, PackedConstant):
            return Elements(memoryview(source.contents), tuple([(0, n, 1) for n in source.shape]), False)
        array = (self._statics() or {})[source]
        is_fortran = is_fortrans(array.shape, array.strides)
        memory = array.ravel("F" if is_fortran else "C").view(np.uint8).data
        return Elements(memory, self._blocks[source].box, is_fortran)

    def _bind(self, held: Sequence[Elements]) -> _BoundKernel:
        first = self._sums[0]
        is_fortran = held[self._views.index(first.views[first.spec.pacer(first.part)])].is_fortran
        order = first.spec.order(first.part, is_fortran)
        layouts, operands = [], list[int | memoryview]()
        for view, elements in zip(self._views, held, strict=True):
            if isinstance(view.source, PackedConstant):
                layout, memory = _in_order(view, view.source, order)
                operands.append(memory)
            else:
                layout, offset = _locate(view, self._blocks[view.source].dtype, elements)
                operands.append(offset)
            layouts.append(layout)
        bound = bind(self._program, layouts, order, interpreted=True)
        sizes = [own.spec.size_bytes(own.placed.read.box) for own in self._sums]
        if [output.nbytes for output in bound.outputs] != sizes:
            raise ValueError("a sum's program does not fit its place in the piece")
        return _BoundKernel(bound, operands, is_fortran)


class _BlockFinder:
    """Finds the block that holds a box, among thousands."""

    def __init__(self, declared: Declaration) -> None:
        self.found: dict[BlockKey, Block] = {}
        self._declared = declared
        self._indexes: dict[str, tuple[boxes.Index, dict[Box, tuple[BlockKey, Block]]]] = {}

    def view(self, operand: Operand, part: Sequence[range]) -> _View:
        if operand.array not in self._indexes:
            by_box = {
                block.box: (key, block) for key, block in blocks_of(self._declared, operand.array).items()
            }
            self._indexes[operand.array] = boxes.Index(by_box), by_box
        (index, by_box), box = self._indexes[operand.array], operand.box(part)
        key, block = by_box[next(outer for outer in index.near(box) if boxes.intersect(box, outer) == box)]
        self.found[key] = block
        return _View(key, tuple(operand.indices(part)), operand.axes)


def _open(placed: PlacedSum, blocks: _BlockFinder, packed: Mapping[str, bytes]) -> _Sum:
    spec = placed.read.summary
    assert isinstance(spec, SumSpec)
    program, constants = _unpacked(packed[spec.digest])
    part, unused = spec.part(placed.read.box), iter(constants)
    views = [
        blocks.view(x, part) if x.array else _View(next(unused), tuple(x.indices(part)), x.axes)
        for x in spec.operands
    ]
    return _Sum(placed, spec, part, program, views)


@lru_cache(64)
def _unpacked(packed: bytes) -> tuple[KernelProgram, list[PackedConstant]]:
    return msgpack.decode(packed, type=tuple[KernelProgram, list[PackedConstant]])


def _fit_one_loop(sums: Sequence[_Sum]) -> bool:
    return (
        len(sums) <= MOST_FUSED
        and sum(own.program.operands for own in sums) <= programs.MOST_OPERANDS
        and sum(len(own.program.steps) for own in sums) <= programs.MOST_STEPS
    )


def _locate(view: _View, dtype: str, held: Elements) -> tuple[OperandLayout, int]:
    """The view's layout, with the expression's axes, and the offset of its first element."""
    order = range(len(held.box))[:: -1 if held.is_fortran else 1]
    strides, steps, offset = OperandLayout.dense(dtype, boxes.shape(held.box), order).strides, [], 0
    for indices, (origin, _, unit), stride in zip(view.indices, held.box, strides, strict=True):
        offset += (indices.start - origin) // unit * stride
        steps.append(indices.step // unit * stride if len(indices) > 1 else 0)
    shape = tuple([1 if n == BROADCAST else len(view.indices[n]) for n in view.axes])
    along = tuple([0 if n == BROADCAST else steps[n] for n in view.axes])
    return OperandLayout(np.dtype(dtype), shape, along), offset


@lru_cache(32)
def _in_order(
    view: _View, constant: PackedConstant, order: tuple[int, ...]
) -> tuple[OperandLayout, memoryview]:
    """A copy of the view of a constant, which lies in memory in the order of the walk. Blocks share it."""
    whole = Elements(memoryview(constant.contents), tuple([(0, n, 1) for n in constant.shape]), False)
    (dtype, shape, strides), offset = _locate(view, constant.dtype, whole)
    taken = np.ndarray(shape, dtype, constant.contents, offset, strides)
    room = np.empty(taken.nbytes + ALIGN_BYTES, np.uint8)  # A vector that spans two cache lines is two loads.
    copy = room[-room.ctypes.data % ALIGN_BYTES :][: taken.nbytes]
    copy.view(dtype)[:] = taken.transpose(order).ravel()
    return OperandLayout.dense(dtype, shape, order), copy.data
