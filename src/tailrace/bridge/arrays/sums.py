"""The sums that `put` makes in place of a copy, with the kernels that a worker would use on the elements.

A kernel's code depends on how its arrays lie in memory, which shows only in `put`, where nothing may be
compiled. So code for the likely layouts is compiled with the contract, and so is a slower one for any layout.
That serves until the background thread has compiled the right one. All give the same bits.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import lru_cache, partial
from itertools import chain
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from msgspec import msgpack
from numpy.typing import NDArray

from tailrace.bridge.arrays.blocks import Arrays, BlockKey, blocks_of, is_fortrans
from tailrace.protocol.arrays import boxes
from tailrace.protocol.arrays.declaration import Block, Declaration
from tailrace.protocol.arrays.sums import BROADCAST, Operand, PackedConstant, SumSpec
from tailrace.protocol.control.jobs import Read
from tailrace.protocol.wire.tiles import ALIGN_BYTES
from tailrace.simd import programs
from tailrace.simd.binding import Bound, OperandLayout, bind
from tailrace.simd.programs import KernelProgram

MOST_FUSED = 6
"""The running results of so many sums still fit in the registers of one loop."""
_IN_PIECE = -1

_Strides: TypeAlias = tuple[tuple[int, ...], ...]
"""Those of each block that a kernel reads."""


class PlacedSum(NamedTuple):
    """A sum's read, and where its padding and its partial result start in the piece."""

    read: Read
    gap: int
    offset: int


class _View(NamedTuple):
    """An operand in one part of an expression. Sums that have equal ones read them once."""

    source: BlockKey | PackedConstant
    indices: tuple[range, ...]
    """They count from the block's start."""
    axes: tuple[int, ...]


class _Sum(NamedTuple):
    placed: PlacedSum
    spec: SumSpec
    part: tuple[range, ...]
    program: KernelProgram
    views: list[_View]


class _BoundKernel(NamedTuple):
    """What `_native.gather` needs to run a kernel on blocks with certain strides."""

    bound: Bound
    constants: list[NDArray[Any]]
    places: bytes
    is_fortran: bool


class Summing:
    """What a rank's kernels share, from one contract to the next."""

    def __init__(self, statics: Callable[[], Arrays | None] = dict) -> None:
        self.statics = statics
        """It returns the rank's own copy of its static arrays."""
        self.strides: dict[BlockKey, tuple[int, ...]] = {}
        """By block: those that it had when they last surprised a kernel."""
        self.uncompiled: list[Callable[[], object]] = []
        """Each compiles the code that a kernel has lacked in a `put`."""

    def compile_missing(self) -> None:
        wanted, self.uncompiled = self.uncompiled, []
        for compile_one in wanted:
            compile_one()

    def kernels(
        self, placed: Iterable[PlacedSum], declared: Declaration, packed: Mapping[str, bytes]
    ) -> list["SumKernel"]:
        """Compiles as few kernels as can make these sums. `packed` has their programs."""
        blocks = _BlockFinder(declared)
        groups: dict[object, list[list[_Sum]]] = defaultdict(lambda: [[]])
        for own in (_open(one, blocks, packed) for one in placed):
            pacer, can_share = (
                own.views[own.spec.pacer(own.part)],
                own.program.outputs[0].kind in programs.FOLDS,
            )
            alike = groups[(pacer, own.part, own.program.axes) if can_share else own.placed]
            if alike[-1] and not _fit_one_loop([*alike[-1], own]):
                alike.append([])
            alike[-1].append(own)
        return [SumKernel(sums, blocks.found, self) for alike in groups.values() for sums in alike]


class SumKernel:
    """One loop, which makes one sum or several."""

    def __init__(self, sums: Sequence[_Sum], blocks: Mapping[BlockKey, Block], shared: Summing) -> None:
        self._sums, self._shared, self._first = sums, shared, sums[0]
        self._program, self._views = sums[0].program, sums[0].views
        if len(sums) > 1:
            self._program, self._views = programs.fused((own.program, own.views) for own in sums)
        sources = (view.source for view in self._views)
        self._blocks = {key: blocks[key] for key in sources if not isinstance(key, PackedConstant)}
        self.changing = {key for key, block in self._blocks.items() if not block.static}
        self._shapes = [block.shape for block in self._blocks.values()]
        self.offsets = [own.placed.offset for own in sums]
        self._calls: dict[_Strides, _BoundKernel] = {}
        self._compiled: set[tuple[OperandLayout, ...]] = set()
        for is_fortran in False, True:
            guess = tuple([_dense_strides(block, is_fortran) for block in self._blocks.values()])
            self._bind(guess, any_strides=True)
            self._compile(guess)
        if shared.strides.keys() >= self._blocks.keys():
            self._compile(tuple([shared.strides[key] for key in self._blocks]))

    def call(self, arrays: Arrays) -> tuple[tuple[int, list[NDArray[Any]], bytes, Bound], bool]:
        """Returns an entry for `_native.gather`, and whether the sums follow Fortran's order."""
        statics = self._shared.statics() or {}
        given = [arrays[key] if key in self.changing else statics[key] for key in self._blocks]
        if [array.shape for array in given] != self._shapes:
            raise ValueError("a sum's arrays do not have the shapes of their blocks")
        strides = tuple([array.strides for array in given])
        bound, constants, places, is_fortran = self._calls.get(strides) or self._improvise(strides)
        return (bound.address, given + constants, places, bound), is_fortran

    def _improvise(self, strides: _Strides) -> _BoundKernel:
        self._shared.strides.update(zip(self._blocks, strides, strict=True))
        if not (is_compiled := self._layouts(strides) in self._compiled):
            self._shared.uncompiled.append(partial(self._compile, strides))
        call = self._bind(strides, any_strides=not is_compiled)
        return self._calls.setdefault(strides, call)

    def _compile(self, strides: _Strides) -> None:
        self._calls[strides] = self._bind(strides, any_strides=False)
        self._compiled.add(self._layouts(strides))

    def _layouts(self, strides: _Strides) -> tuple[OperandLayout, ...]:
        """Those of the operands that are the simulation's."""
        by_block = dict(zip(self._blocks, strides, strict=True))
        return tuple(
            _layout(view, self._blocks[view.source].dtype, by_block[view.source])
            for view in self._views
            if not isinstance(view.source, PackedConstant)
        )

    def _bind(self, strides: _Strides, *, any_strides: bool) -> _BoundKernel:
        first, by_block = self._first, dict(zip(self._blocks, strides, strict=True))
        pacer, lead = first.views[first.spec.pacer(first.part)], first.views[first.spec.lead]
        is_fortran = pacer.source in by_block and is_fortrans(
            self._blocks[pacer.source].shape, by_block[pacer.source]
        )
        order, of_blocks = first.spec.order(first.part, is_fortran), iter(self._layouts(strides))
        layouts, constants, rows = [], list[NDArray[Any]](), []
        for view in self._views:
            if isinstance(view.source, PackedConstant):
                rows.append((len(by_block) + len(constants), 0, 0, 0))
                constants.append(_values(view, view.source, order))
                layouts.append(OperandLayout.of(constants[-1]))
            else:
                rows.append(([*by_block].index(view.source), _offset(view, by_block[view.source]), 0, 0))
                layouts.append(next(of_blocks))
        unknown = [n for n, view in enumerate(self._views) if any_strides and view.source in by_block]
        bound = bind(self._program, layouts, order, any_strides=tuple(unknown))
        if [x.nbytes for x in bound.outputs] != [
            own.spec.size_bytes(own.placed.read.box) for own in self._sums
        ]:
            raise ValueError("a sum's program does not fit its place in the piece")
        for own, output in zip(self._sums, bound.outputs, strict=True):
            rows.append((_IN_PIECE, own.placed.offset, own.placed.gap, output.nbytes))
        walked = layouts[number := self._views.index(lead)]
        span_bytes = sum(
            abs(stride) * (n - 1) for n, stride in zip(walked.shape, walked.strides, strict=True)
        )
        places = np.array([number, span_bytes, *chain(*rows)], np.int64).tobytes()
        return _BoundKernel(bound, constants, places, is_fortran)


class _BlockFinder:
    """Finds the block that holds a box, among thousands."""

    def __init__(self, declared: Declaration) -> None:
        self.found: dict[BlockKey, Block] = {}
        self._declared = declared
        self._indexes: dict[str, tuple[boxes.Index, dict[boxes.Box, tuple[BlockKey, Block]]]] = {}

    def view(self, operand: Operand, part: Sequence[range]) -> _View:
        if operand.array not in self._indexes:
            by_box = {
                block.box: (key, block) for key, block in blocks_of(self._declared, operand.array).items()
            }
            self._indexes[operand.array] = boxes.Index(by_box), by_box
        (index, by_box), box = self._indexes[operand.array], operand.box(part)
        key, block = by_box[next(outer for outer in index.near(box) if boxes.intersect(box, outer) == box)]
        self.found[key] = block
        along = zip(operand.indices(part), block.box, strict=True)
        local = [range(x.start - start, x.stop - start, x.step) for x, (start, _, _) in along]
        return _View(key, tuple(local), operand.axes)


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


def _dense_strides(block: Block, is_fortran: bool) -> tuple[int, ...]:
    return OperandLayout.dense(
        block.dtype, block.shape, range(len(block.shape))[:: -1 if is_fortran else 1]
    ).strides


def _layout(view: _View, dtype: str, strides: Sequence[int]) -> OperandLayout:
    """That of the view, with the expression's axes, if its block has these strides."""
    along = [
        (1, 0) if n == BROADCAST else (len(view.indices[n]), view.indices[n].step * strides[n])
        for n in view.axes
    ]
    return OperandLayout(
        np.dtype(dtype), tuple([n for n, _ in along]), tuple([stride * (n > 1) for n, stride in along])
    )


def _offset(view: _View, strides: Sequence[int]) -> int:
    return sum(along.start * stride for along, stride in zip(view.indices, strides, strict=True))


@lru_cache(32)
def _values(view: _View, constant: PackedConstant, order: tuple[int, ...]) -> NDArray[Any]:
    """A copy of the view of a constant, which lies in memory in the order of the walk. Blocks share it."""
    whole = np.frombuffer(constant.contents, constant.dtype).reshape(constant.shape)
    _, shape, strides = _layout(view, constant.dtype, whole.strides)
    taken = np.ndarray(shape, whole.dtype, constant.contents, _offset(view, whole.strides), strides)
    room = np.empty(taken.nbytes + ALIGN_BYTES, np.uint8)  # A vector that spans two cache lines loads slowly.
    copy = np.ndarray(
        shape,
        whole.dtype,
        room,
        -room.ctypes.data % ALIGN_BYTES,
        OperandLayout.dense(whole.dtype, shape, order).strides,
    )
    copy[...] = taken
    return copy
