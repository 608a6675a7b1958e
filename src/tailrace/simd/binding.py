"""Binds a program to its operands' shapes and strides, which gives a kernel that `kernel.h` can call.

A result's bits depend on the values, the shape and the order in which the axes are walked. A *line* is the
fastest axes as far as they are all reduced. It is summed in blocks, and each block in 16 lanes. Everything
else is added in the order of the walk. Strides only decide how the elements are fetched.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from functools import lru_cache
from itertools import chain
from math import ceil, prod
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from tailrace.simd import _native, bytecode, loops
from tailrace.simd.compiler import compiled
from tailrace.simd.loops import Access, Nest
from tailrace.simd.programs import DTYPES, KernelProgram, Output, Step, check
from tailrace.simd.vectors import LANES

OVERFLOWED, UNDERFLOWED, GAVE_UP = 1, 2, 4
"""What a kernel may return, as in `kernel.h`."""
BLOCK_ELEMENTS = 4096
MOST_BINS = 1 << 29

_ROUGH_SHARE = 1 / 16
"""The mean of this share of any values is within four standard deviations of the mean of them all.

So squares about it lose at most four bits more than squares about the true mean.
"""
_FEWEST_ROWS, _TILE_ELEMENTS = 4, 1024
"""A vector of results takes this many rows before it is stored, or as many as make up a tile."""
_FEW_LANES = 4
_TURN_ELEMENTS = 1 << 14
_PREFETCH_BYTES = 4096
_ANY_LENGTH = 1 << 40
_SIZE, _FIRST_FIELD, _FIRST_LENGTH = 3, 6, 13
"""Places in the structures of `kernel.h` and `walk.h`."""
_READABLE = frozenset(map(np.dtype, DTYPES))
_DOUBLE = np.dtype(np.float64)

Array: TypeAlias = NDArray[Any]


class OperandLayout(NamedTuple):
    dtype: np.dtype[Any]
    shape: tuple[int, ...]
    strides: tuple[int, ...]

    @staticmethod
    def of(array: Array) -> "OperandLayout":
        return OperandLayout(array.dtype, array.shape, array.strides)

    @staticmethod
    def dense(dtype: Any, shape: Sequence[int], order: Sequence[int]) -> "OperandLayout":
        """`order` has the axes from the slowest to the fastest."""
        strides, stride = [0] * len(shape), np.dtype(dtype).itemsize
        for axis in reversed(order):
            strides[axis], stride = stride, stride * max(1, shape[axis])
        return OperandLayout(np.dtype(dtype), tuple(shape), tuple(strides))

    @property
    def nbytes(self) -> int:
        return prod(self.shape) * self.dtype.itemsize

    def stride(self, axis: int, ndim: int) -> int:
        """Its stride once it is broadcast to so many axes."""
        own = axis - ndim
        return self.strides[own] if len(self.shape) >= -own and self.shape[own] > 1 else 0


@dataclass(frozen=True, eq=False)
class Bound:
    """A kernel. Its `address` is valid for as long as this object lives."""

    address: int
    size: int
    state_bytes: int
    outputs: tuple[OperandLayout, ...]
    operands: tuple[OperandLayout, ...]
    walk: tuple[tuple[int, int], ...]
    """Each axis' number and length, from the slowest to the fastest. A kernel of several boxes has none."""
    plans: tuple[Array, ...]
    order: tuple[int, ...] = ()
    """That of the axes, if it has several boxes."""

    def empty(self) -> list[Array]:
        return [np.ndarray(shape, dtype, None, 0, strides) for dtype, shape, strides in self.outputs]

    def run(self, *arrays: Array) -> int:
        """Takes the operands and then the outputs, which must have the layouts that it was bound to."""
        return _native.run(self.address, arrays)

    def ready(self, operand: int, nbytes: int) -> int:
        """How many elements can be walked once so many bytes from an operand's first element have arrived."""
        layout, end = self.operands[operand], 0
        if not self.walk:
            spans = [(length - 1) * max(0, stride) for length, stride in zip(*layout[1:], strict=True)]
            return self.size * (nbytes >= sum(spans) + layout.dtype.itemsize)
        strides = [max(0, layout.stride(axis, len(self.walk))) for axis, _ in self.walk]
        spans = [(length - 1) * stride for (_, length), stride in zip(self.walk, strides, strict=True)]
        if (room := nbytes - layout.dtype.itemsize) >= sum(spans):
            return self.size
        for n, ((_, length), stride) in enumerate(zip(self.walk, strides, strict=True)):
            index = max(0, (room - sum(spans[n + 1 :])) // stride + 1) if stride else 0
            end, room = end * length + index, room - index * stride
        return end


def order_of(layouts: Sequence[OperandLayout]) -> tuple[int, ...]:
    """Follows the memory of the first of the largest. Axes along which it is broadcast keep their places."""
    ndim, largest = max(len(x.shape) for x in layouts), max(layouts, key=lambda x: prod(x.shape))
    distances = {axis: abs(stride) for axis in range(ndim) if (stride := largest.stride(axis, ndim))}
    slowest_first = iter(sorted(distances, key=lambda axis: -distances[axis]))
    return tuple([next(slowest_first) if axis in distances else axis for axis in range(ndim)])


def bind(
    program: KernelProgram,
    layouts: Sequence[OperandLayout],
    order: Sequence[int] | None = None,
    outputs: Sequence[OperandLayout] | None = None,
    *,
    interpreted: bool = False,
) -> Bound:
    """`order` has the axes from the slowest to the fastest. Only "values" can be given their `outputs`.

    An `interpreted` reduction gives the same bits more slowly, and needs no compiler.
    """
    return _bind(program, tuple(layouts), order and tuple(order), outputs and tuple(outputs), interpreted)


def count_instructions(program: KernelProgram, dtypes: Sequence[np.dtype[Any]]) -> int:
    """How many operations the interpreter does for each element, given the operands' types."""
    if (output := program.outputs[0]).kind == "variance":
        program, dtypes = _distances(program), [*dtypes, np.dtype(output.dtype)]
    code = bytecode.translate(program, tuple(dtypes), fuses=False)
    return len(code.instructions) + sum(1 + (np.dtype(own.dtype).kind == "c") for own in program.outputs)


def run(
    program: KernelProgram, operands: Sequence[Array], out: Array | None = None
) -> tuple[list[Array], int]:
    """Returns the outputs and the kernel's flags. It walks in the order of `out`, or else of the operands."""
    shapes = {x.shape for x in operands[: program.operands - program.edges]} - {(), (1,)}
    is_mapping = out is None and all(x.kind in ("values", "histogram") for x in program.outputs)
    if is_mapping and len(shapes) == 1 and len(shape := shapes.pop()) == 1:
        return _run_flat(program, operands, shape[0])
    layouts = tuple([(array.dtype, array.shape, array.strides) for array in operands])
    bound = _bind(program, layouts, None, None if out is None else (OperandLayout.of(out),))
    outputs = bound.empty() if out is None else [out]
    return outputs, _native.run(bound.address, (*operands, *outputs))


def _run_flat(program: KernelProgram, operands: Sequence[Array], length: int) -> tuple[list[Array], int]:
    """The columns of particles have another length each time, so they are bound once and the plan is cut."""
    count = program.operands - program.edges
    layouts = [
        (x.dtype, (_ANY_LENGTH,) if n < count and x.size != 1 else x.shape, x.strides)
        for n, x in enumerate(operands)
    ]
    bound = _bind(program, tuple(layouts), None, None)
    kernel = walk = bound.plans[-1].copy()
    if is_counted := len(bound.plans) > 1:
        kernel = bound.plans[0].copy()
        kernel[_FIRST_FIELD] = walk.ctypes.data
    kernel[_SIZE] = walk[_SIZE] = walk[_FIRST_LENGTH] = length
    outputs = bound.empty() if is_counted else [np.empty(length, x.dtype) for x in bound.outputs]
    return outputs, _native.run(kernel.ctypes.data, (*operands, *outputs))


@lru_cache(4096)
def _bind(program: KernelProgram, given: Any, order: Any, outputs: Any, interpreted: bool = False) -> Bound:
    check(program)
    layouts = [
        OperandLayout(np.dtype(dtype), tuple(shape), tuple(strides)) for dtype, shape, strides in given
    ]
    if len(layouts) != program.operands or not all(map(_is_readable, [*layouts, *(outputs or ())])):
        raise ValueError(f"a kernel takes {program.operands} arrays of numbers in this machine's byte order")
    operands = layouts[: program.operands - program.edges]
    shape = np.broadcast_shapes(*[x.shape for x in (*(outputs or ()), *operands)])
    order = order or order_of([*(outputs or ()), *operands])
    if sorted(order) != [*range(len(shape))] or not set(program.axes) <= set(order):
        raise ValueError(f"a kernel's axes must be those of the shape {shape}")
    if outputs and [("values", x.dtype.name, x.shape) for x in outputs] != [
        (kind, dtype, shape) for kind, _, dtype in program.outputs
    ]:
        raise ValueError("a kernel's outputs must have its values' shape and types")
    kept = [1 if axis in program.axes else length for axis, length in enumerate(shape)]
    outputs = outputs or [OperandLayout.dense(output.dtype, kept, order) for output in program.outputs]
    walk = _interpreted_walk if interpreted else _walk
    if program.outputs[0].kind in ("histogram", "bincount") and not interpreted:
        plans, outputs = _histogram(program, layouts, shape, order)
    elif program.outputs[0].kind == "variance":
        plans = _variance(program, operands, outputs[0], shape, order, walk)
        outputs = [OperandLayout.dense(outputs[0].dtype, [3, *kept], [0, *[axis + 1 for axis in order]])]
    else:
        plans = [walk(program, [*operands, *outputs], shape, order)]
    return bound_by(plans, layouts, outputs, [(axis, shape[axis]) for axis in order])


class Box(NamedTuple):
    """A part of a kernel's work, in which each of a program's operands lies within one array."""

    program: KernelProgram
    shape: tuple[int, ...]
    operands: tuple[OperandLayout, ...]
    """Each has the shape that the operand has over all boxes, and the strides that it has in this one."""
    places: tuple[tuple[int, int], ...]
    """For each operand: the number of its array, and the offset there in bytes."""
    start: tuple[int, ...]


def bind_boxes(
    boxes: Sequence[Box], arrays: Sequence[OperandLayout], shape: Sequence[int], order: Sequence[int]
) -> Bound:
    """One kernel for boxes that cover a shape, and store or fold into one output. The largest goes first."""
    boxes = sorted(boxes, key=lambda box: -prod(box.shape))
    (kind, _, dtype), axes = boxes[0].program.outputs[0], boxes[0].program.axes
    output = OperandLayout.dense(
        dtype, [1 if axis in axes else length for axis, length in enumerate(shape)], order
    )
    walks, table = [], []
    fastest = next((axis for axis in reversed(order) if shape[axis] > 1), None)
    for program, lengths, operands, places, start in boxes:
        own = order
        if fastest is not None and lengths[fastest] == 1:
            # Each element of such a rim would take a whole vector, so those lie along another axis.
            if along := [axis for axis in order if lengths[axis] >= LANES][-1:]:
                own = sorted(order, key=lambda axis: (axis != fastest) + (axis in along))
                operands = tuple([_within(x, lengths) for x in operands])
            else:  # Any stride will do, and the usual one saves compiling.
                operands = tuple([_with_stride(x, fastest - len(shape), x.dtype.itemsize) for x in operands])
        walks.append(_walk(program, [*operands, output], lengths, own, shape))
        offset = sum(index * output.stride(axis, len(shape)) for axis, index in enumerate(start))
        table += [walks[-1].ctypes.data, *chain(*places), len(arrays), offset]
    head = plan(
        "boxes",
        prod(shape),
        len(arrays) + 1,
        *_filling(kind, output),
        ceil(prod(shape) / _TURN_ELEMENTS),
        len(boxes),
        *table,
    )
    return replace(bound_by([head, *walks], arrays, [output], ()), order=tuple(order))


def _within(layout: OperandLayout, lengths: Sequence[int]) -> OperandLayout:
    """Its part in a box, which is too small to be fetched ahead. Two elements still tell it from a number."""
    own = lengths[len(lengths) - len(layout.shape) :]
    return layout._replace(
        shape=tuple([min(whole, max(2, part)) for whole, part in zip(layout.shape, own, strict=True)])
    )


def _with_stride(layout: OperandLayout, axis: int, stride: int) -> OperandLayout:
    strides = [stride if n == axis else own for n, own in enumerate(layout.strides, -len(layout.strides))]
    return layout._replace(strides=tuple(strides))


def bound_by(
    plans: Sequence[Array],
    operands: Sequence[OperandLayout],
    outputs: Sequence[OperandLayout],
    walk: Sequence[tuple[int, int]],
) -> Bound:
    """The first of the plans is the kernel, and it points to the others."""
    size, state_bytes = plans[0][_SIZE : _SIZE + 2].tolist()
    return Bound(plans[0].ctypes.data, size, state_bytes, (*outputs,), (*operands,), (*walk,), (*plans,))


def plan(kind: str, size: int, arrays: int, *fields: int) -> Array:
    """The memory of one of the structures that begin with a `Kernel`."""
    table = np.array([0, 0, 0, size, 0, arrays, *fields], np.int64)
    _native.complete(kind, table)
    return table


def _is_readable(layout: OperandLayout) -> bool:
    return layout.dtype in _READABLE and len(layout.shape) == len(layout.strides)


def _walk(
    program: KernelProgram,
    arrays: Sequence[OperandLayout],
    shape: Sequence[int],
    order: Sequence[int],
    whole: Sequence[int] = (),
) -> Array:
    """The `Walk` of `walk.h`. Axes that continue each other in all arrays become one.

    A box of a `whole` keeps the axes of that, so that all boxes share their code. It adds to its outputs.
    """
    lengths: list[int] = []
    strides: list[list[int]] = []
    reduced: list[bool] = []
    for axis in reversed([axis for axis in order if (whole or shape)[axis] != 1]):
        own, is_reduced = [x.stride(axis, len(shape)) for x in arrays], axis in program.axes
        if (
            lengths
            and not whole
            and is_reduced == reduced[-1]
            and own == [lengths[-1] * stride for stride in strides[-1]]
        ):
            lengths[-1] *= shape[axis]
        else:
            lengths, strides, reduced = [*lengths, shape[axis]], [*strides, own], [*reduced, is_reduced]
    line_axes, takes_rows = [*reduced, False].index(False), reduced[:2] == [False, True]
    if line_axes == 1:  # Lines of one row and of several share their code.
        line_axes, lengths, strides = 2, [lengths[0], 1, *lengths[1:]], [strides[0], *strides]
    fastest = strides[0] if strides else [x.dtype.itemsize for x in arrays]
    size, line = prod(shape), prod(lengths[:line_axes])
    accesses = [_access(x, stride, prod(whole or shape)) for x, stride in zip(arrays, fastest, strict=True)]
    operands = len(arrays) - len(program.outputs)
    for n in range(operands, len(arrays)):
        spacing = 0 if line_axes else 1 if fastest[n] == arrays[n].dtype.itemsize else loops.SCATTERED
        accesses[n] = Access(arrays[n].dtype.char, spacing)
    is_short = 0 < (line if line_axes else lengths[0] if lengths else 1) <= _FEW_LANES and not whole
    lanes = _FEW_LANES if is_short else LANES
    nest = Nest(program.steps, program.outputs, tuple(accesses), line_axes, takes_rows, bool(whole), lanes)
    while len(lengths) < nest.depth:
        lengths, strides = [*lengths, 1], [*strides, fastest]
    block = _block_elements(program, shape, order)
    most_rows = max(_FEWEST_ROWS, _TILE_ELEMENTS // max(1, lengths[0])) if takes_rows else lengths[1]
    aheads = [_PREFETCH_BYTES] * len(arrays)
    if takes_rows:
        is_short = lengths[0] <= _TILE_ELEMENTS
        aheads = [most_rows * stride if is_short else _PREFETCH_BYTES // 2 for stride in strides[1]]
    fills: list[int] = []
    for output, layout in zip(program.outputs, arrays[operands:], strict=True):
        fills += (0, 0) if whole else _filling(output.kind, layout)
    head = compiled(nest) if size else 0, len(program.outputs), len(lengths), nest.depth
    table = [*lengths, *aheads, *[stride for row in strides for stride in row], *fills]
    return plan("walk", size, len(arrays), *head, line * bool(line_axes), block, most_rows, *table)


def _interpreted_walk(
    program: KernelProgram, arrays: Sequence[OperandLayout], shape: Sequence[int], order: Sequence[int]
) -> Array:
    """The `Interpreted` of `interpreter.h`. An output's axes leave out those of a line."""
    code = bytecode.translate(program, tuple([x.dtype for x in arrays[: program.operands]]))
    axes = [axis for axis in reversed(order) if shape[axis] != 1]
    line_axes = [*[axis in program.axes for axis in axes], False].index(False)
    depth, table = max(1, len(axes)), []
    for n, layout in enumerate(arrays):
        merged: list[list[int]] = []
        for axis in axes if n < program.operands else axes[line_axes:]:
            if merged and layout.stride(axis, len(shape)) == prod(merged[-1]):
                merged[-1][0] *= shape[axis]
            else:
                merged.append([shape[axis], layout.stride(axis, len(shape))])
        table += [layout.dtype.itemsize, *chain(*merged), *(1, 0) * (depth - len(merged))]
    for ending, output, layout in zip(code.endings, program.outputs, arrays[program.operands :], strict=True):
        table += [*ending, *_filling(output.kind, layout)]
    line = prod(shape[axis] for axis in axes[:line_axes]) * bool(line_axes)
    head = len(program.outputs), depth, line, _block_elements(program, shape, order)
    counts = len(code.constants), len(code.instructions), code.registers
    table += [*code.constants, *chain(*code.instructions)]
    return plan("interpreted", prod(shape), len(arrays), *head, *counts, *table)


def _block_elements(program: KernelProgram, shape: Sequence[int], order: Sequence[int]) -> int:
    """A block is whole rows or planes where that can be, so that it takes one call."""
    layer = 1
    for axis in reversed(order):
        if (axis not in program.axes and shape[axis] > 1) or not 0 < layer * shape[axis] <= BLOCK_ELEMENTS:
            break
        layer *= shape[axis]
    return BLOCK_ELEMENTS // layer * layer


def _filling(kind: str, output: OperandLayout) -> tuple[int, int]:
    """How many of an output's bytes are filled before a walk, and the eight that they repeat."""
    pattern = np.full(8, loops.neutral(kind, output.dtype), output.dtype).view(np.int64)[0]
    return 0 if kind == "values" else output.nbytes, int(pattern)


def _access(layout: OperandLayout, stride: int, size: int) -> Access:
    dtype = layout.dtype
    spacing, rest = divmod(stride, dtype.itemsize)
    if prod(layout.shape) == 1:
        spacing = loops.NUMBER
    elif rest or not 0 <= spacing * (1 + (dtype.kind == "c")) <= loops.WIDEST_SPACING:
        spacing = loops.SCATTERED
    needs_fetching = abs(stride) >= loops.CACHE_LINE_BYTES if spacing == loops.SCATTERED else spacing > 0
    return Access(dtype.char, spacing, needs_fetching and prod(layout.shape) == size)


def _variance(
    program: KernelProgram,
    operands: Sequence[OperandLayout],
    layer: OperandLayout,
    shape: Sequence[int],
    order: Sequence[int],
    walk: Callable[..., Array],
) -> list[Array]:
    """The `Variance` of `walk.h`: one walk finds a rough mean, and one sums the distances from that."""
    (_, (slot,), dtype), count = program.outputs[0], program.operands
    cut = next((n for n, axis in enumerate(order) if axis in program.axes and shape[axis] > 1), len(order))
    first = list(shape)
    for axis in order[cut : cut + 1]:
        first[axis] = ceil(shape[axis] * _ROUGH_SHARE)
    rough = walk(
        program._replace(outputs=(Output("sum", (slot,), dtype),)),
        [*operands, layer],
        first,
        order,
    )
    exact = walk(_distances(program), [*operands, *[layer] * 3], shape, order)
    spans, counts = (
        prod(shape[axis] for axis in order[:cut]),
        [prod(x[n] for n in program.axes) for x in (first, shape)],
    )
    parts = layer.dtype.itemsize // _DOUBLE.itemsize
    fields = rough.ctypes.data, exact.ctypes.data, spans, prod(layer.shape), parts, *counts
    return [plan("variance", prod(shape), count + 1, *fields), rough, exact]


def _distances(program: KernelProgram) -> KernelProgram:
    """For a variance: it sums the distances from a further operand, and their squares."""
    (_, (slot,), dtype), count = program.outputs[0], program.operands
    moved = [n + (n >= count) for n in range(count + len(program.steps))]
    steps = [step._replace(arguments=tuple(moved[n] for n in step.arguments)) for step in program.steps]
    distance = len(moved) + 1
    steps.append(Step("subtract", dtype, (moved[slot], count)))
    if np.dtype(dtype).kind == "c":
        steps += [Step(part, dtype, (distance,)) for part in ("real", "imag")]
        steps += [Step("square", "float64", (distance + n,)) for n in (1, 2)]
        steps.append(Step("add", "float64", (distance + 3, distance + 4)))
    else:
        steps.append(Step("square", dtype, (distance,)))
    sums = Output("sum", (distance,), dtype), Output("sum", (count + len(steps),), dtype)
    return KernelProgram(count + 1, tuple(steps), sums, program.axes)


def _histogram(
    program: KernelProgram,
    layouts: Sequence[OperandLayout],
    shape: Sequence[int],
    order: Sequence[int],
) -> tuple[list[Array], list[OperandLayout]]:
    """The `Histogram` of `histogram.h`, whose walk stores the samples a batch at a time."""
    count, slots = program.operands - program.edges, program.outputs[0].slots
    bins = [prod(edges.shape) - 1 for edges in layouts[count:]] or [program.groups]
    if any(x != OperandLayout.dense(_DOUBLE, x.shape[:1], [0]) for x in layouts[count:]) or min(bins) < 1:
        raise ValueError("a histogram's edges are contiguous float64, with two or more on each axis")
    if prod(bins) > MOST_BINS:
        raise ValueError(f"a histogram has at most {MOST_BINS:,} bins")
    moved = [n - program.edges * (n >= count) for n in range(program.operands + len(program.steps))]
    steps = tuple(step._replace(arguments=tuple(moved[n] for n in step.arguments)) for step in program.steps)
    outputs = [Output("values", (moved[slot],), "float64") for slot in slots]
    if not program.edges:
        outputs[0] = outputs[0]._replace(dtype="int64")
    samples = KernelProgram(count, steps, tuple(outputs))
    walk = _walk(
        samples,
        [*layouts[:count], *[OperandLayout.dense(x.dtype, shape, order) for x in outputs]],
        shape,
        order,
    )
    histogram = plan(
        "histogram", prod(shape), len(layouts) + 1, walk.ctypes.data, prod(bins), program.edges, *bins
    )
    return [histogram, walk], [OperandLayout.dense(_DOUBLE, [1, *bins], range(len(bins) + 1))]
