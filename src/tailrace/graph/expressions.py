"""What a virtual array is at one step: elementwise operations over views of fields.

A field is something that yields chunks: a simulation array, a reduction, the output of Dask code.
Slicing, transposing and lagging an expression rewrite only its views, which is how they pass through
elementwise maths. Compiling asks an expression for one region at a time, each inside one cell of its
grid, so only what is asked for is ever read.
"""

from abc import ABC, abstractmethod
from bisect import bisect_left, bisect_right
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, replace
from functools import cached_property, lru_cache
from itertools import pairwise, product
from math import prod
from typing import Any, TypeAlias

import numpy as np

from tailrace.executor import chains, kernels
from tailrace.executor.chains import Chain
from tailrace.executor.kernels import Arrangement, Kernel, Operation
from tailrace.executor.nested import Leaf
from tailrace.executor.program import CALL
from tailrace.graph.origins import Origin
from tailrace.graph.tasks import Graph, Task

Region: TypeAlias = tuple[range, ...]
Edges: TypeAlias = tuple[tuple[int, ...], ...]
"""A grid: where its cells start on each axis, and then the axis' length."""

LONGEST_CHAIN = 300
"""Expressions are rewritten recursively, within Python's limit of 1,000 frames."""


def cells(edges: Sequence[int]) -> list[range]:
    return [range(start, stop) for start, stop in pairwise(edges)]


def as_slice(indices: range, origin: int = 0) -> slice:
    stop = indices.stop - origin
    return slice(indices.start - origin, stop if stop >= 0 else None, indices.step)


@lru_cache(1 << 12)
def _within(indices: range, positions: range) -> range:
    return indices[as_slice(positions)]


def count(region: Region) -> int:
    return prod(map(len, region))


class Field(ABC):
    edges: Edges
    dtype: np.dtype[Any]
    depth = 0
    """How many earlier steps it takes to have a value."""
    static = False
    weak = False
    """Whether it adopts the precision of the array that it meets, as a Python number does."""
    opaque = False
    """Whether it is any Python object rather than an array."""
    stateful = False
    derived = False
    origin: Origin | None = None

    def chunk(self, graph: Graph, region: Region, lag: int) -> Task:
        """The task for an ascending region within one cell, as it was `lag` used steps ago."""
        key = (self, region, lag)
        task = graph.known.get(key)
        if task is None:
            task = graph.known[key] = self.build(graph, region, lag)
        return task

    @abstractmethod
    def build(self, graph: Graph, region: Region, lag: int) -> Task: ...

    def locate(self, region: Region) -> tuple[int, ...]:
        return tuple(
            [bisect_right(edges, axis.start) - 1 for edges, axis in zip(self.edges, region, strict=True)]
        )

    def cell(self, position: Sequence[int]) -> Region:
        return tuple([range(edges[n], edges[n + 1]) for edges, n in zip(self.edges, position, strict=True)])

    def nbytes(self, region: Region) -> int | None:
        return None if self.opaque else count(region) * self.dtype.itemsize

    def part_of(self, graph: Graph, whole: Region, region: Region, lag: int) -> Task:
        """Cuts `region` out of a chunk that can only be computed whole."""
        index = tuple(
            slice(None) if inner == outer else as_slice(inner, outer.start)
            for inner, outer in zip(region, whole, strict=True)
        )
        return graph.add(CALL, (kernels.pick, index), [self.chunk(graph, whole, lag)], self.nbytes(region))

    def published(self) -> "Field":
        """The same field, for chunks that go to the analyst as they are."""
        return self

    def view(self) -> "View":
        ranges = tuple(range(edges[-1]) for edges in self.edges)
        return View(self, ranges, tuple(range(len(ranges))), 0)


class Expression(Leaf, ABC):
    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    edges: Edges
    weak: bool
    views: tuple["View", ...]
    height = 0

    @property
    def depth(self) -> int:
        return max(view.field.depth + view.lag for view in self.views)

    @property
    def opaque(self) -> bool:
        return self.views[0].field.opaque

    @property
    def origin(self) -> Origin | None:
        """Of maths between different slices, that of the first. A changing array comes before a mesh."""
        for view in sorted(self.views, key=lambda view: (view.field.static, view.field.derived)):
            if view.field.origin and view.shape == self.shape:
                return view.field.origin.part([*map(as_slice, view.ranges)], view.axes)
        return None

    @abstractmethod
    def rewrite(self, change: Callable[["View"], "View"], done: dict[int, "Expression"]) -> "Expression": ...

    def select(self, region: Region) -> "Expression":
        return self.rewrite(lambda view: replace(view, ranges=view.ranges_of(region)), {})

    def arrange(self, axes: Sequence[int | None]) -> "Expression":
        """Permutes the axes. None adds one, and those that are left out must have length 1."""
        return self.rewrite(
            lambda view: replace(view, axes=tuple(None if n is None else view.axes[n] for n in axes)), {}
        )

    def lagged(self, lag: int) -> "Expression":
        return self.rewrite(lambda view: view if view.field.static else replace(view, lag=view.lag + lag), {})

    def inputs(self, graph: Graph, region: Region, lag: int) -> list[Task]:
        """The chunks that the kernel takes, for a region within one cell."""
        return [view.chunk(graph, region, lag) for view in self.views]

    def compute(self, graph: Graph, region: Region, lag: int) -> Task:
        if isinstance(self, View) and self.arrangement is None:
            return self.chunk(graph, region, lag)
        key = (self, region, lag)
        if key not in graph.known:
            nbytes = count(region) * self.dtype.itemsize
            graph.known[key] = graph.add(CALL, self._call, self.inputs(graph, region, lag), nbytes)
        return graph.known[key]

    def gather(self, graph: Graph, region: Region, lag: int, home: int | None = None, turn: int = 0) -> Task:
        """One array for an ascending region that may span several cells."""
        axes = [
            [(axis[at], at) for at in map(as_slice, cells(_edges_along(axis, edges)))]
            for axis, edges in zip(region, self.edges, strict=True)
        ]
        parts = list(product(*axes))
        chunks = [self.compute(graph, tuple(cell for cell, _ in part), lag) for part in parts]
        if len(chunks) == 1:
            return chunks[0]
        details = (kernels.join, tuple(map(len, region)), [tuple(at for _, at in part) for part in parts])
        return graph.add(CALL, details, chunks, count(region) * self.dtype.itemsize, home, turn)

    @cached_property
    def _call(self) -> tuple[Any, ...]:
        return (self.kernel.compute,)

    @cached_property
    def kernel(self) -> Kernel:
        order = in_order(output := _fused(self))
        users = _users(order)
        numbers: dict[Expression, int] = {view: number for number, view in enumerate(self.views)}
        registers: list[Any] = []
        once: list[Operation] = []
        tiled: list[Operation] = []

        def register(value: Any) -> int:
            registers.append(value)
            return len(self.views) + len(registers) - 1

        for operation in order:
            operands = tuple(
                numbers[x] if isinstance(x, Expression) else register(x) for x in operation.operands
            )
            spent = [x for x in operation.operands if operation.can_overwrite(x) and users[x] == 1]
            numbers[operation] = numbers[spent[0]] if spent else register(None)
            (tiled if prod(operation.shape) > 1 else once).append(
                Operation(operation.function, operands, numbers[operation])
            )
        arrangements = tuple(view.arrangement for view in self.views)
        return Kernel(arrangements, tuple(registers), tuple(once), tuple(tiled), numbers[output], self.dtype)


@dataclass(unsafe_hash=True)
class View(Expression):
    field: Field
    ranges: Region
    """The indices taken, on each of the field's axes."""
    axes: tuple[int | None, ...]
    """The field's axis behind each of the view's."""
    lag: int

    def __post_init__(self) -> None:
        self.shape = tuple(1 if axis is None else len(self.ranges[axis]) for axis in self.axes)
        self.dtype, self.weak, self.views = self.field.dtype, self.field.weak, (self,)
        self.edges = tuple(
            (0, 1) if axis is None else _edges_along(self.ranges[axis], self.field.edges[axis])
            for axis in self.axes
        )
        self._varying = [
            (n, axis) for n, axis in enumerate(self.axes) if axis is not None and self.shape[n] > 1
        ]

    def rewrite(self, change: Callable[["View"], "View"], done: dict[int, Expression]) -> Expression:
        return change(self)

    def ranges_of(self, region: Region) -> Region:
        """An axis of length 1 is broadcast, so the region has no say there."""
        ranges = list(self.ranges)
        for n, axis in self._varying:
            ranges[axis] = _within(ranges[axis], region[n])
        return tuple(ranges)

    def chunk(self, graph: Graph, region: Region, lag: int) -> Task:
        ascending = tuple([axis if axis.step > 0 else axis[::-1] for axis in self.ranges_of(region)])
        return self.field.chunk(graph, ascending, 0 if self.field.static else self.lag + lag)

    @cached_property
    def arrangement(self) -> Arrangement | None:
        if self.axes == tuple(range(len(self.ranges))) and all(axis.step > 0 for axis in self.ranges):
            return None
        key = [
            slice(None, None, 1 if indices.step > 0 else -1) if axis in self.axes else 0
            for axis, indices in enumerate(self.ranges)
        ]
        kept = sorted(axis for axis in self.axes if axis is not None)
        added = iter(range(len(kept), len(self.axes)))
        order = tuple(next(added) if axis is None else kept.index(axis) for axis in self.axes)
        return Arrangement((*key, ..., *[None] * (len(self.axes) - len(kept))), order)


def _edges_along(indices: range, edges: Sequence[int]) -> tuple[int, ...]:
    """The grid that `edges` makes of the indices' own positions."""
    if indices.step < 0:
        return tuple(len(indices) - edge for edge in reversed(_edges_along(indices[::-1], edges)))
    inner = edges[bisect_right(edges, indices[0]) : bisect_right(edges, indices[-1])]
    return (0, *sorted({bisect_left(indices, edge) for edge in inner}), len(indices))


class Elementwise(Expression):
    """The operands are scalars, and expressions with equal numbers of axes."""

    def __init__(
        self, function: Callable[..., Any], operands: Sequence[Any], dtype: np.dtype[Any], weak: bool = False
    ) -> None:
        self.function, self.operands, self.dtype, self.weak = function, operands, dtype, weak
        arrays = [operand for operand in operands if isinstance(operand, Expression)]
        self.height = 1 + max(array.height for array in arrays)
        if self.height > LONGEST_CHAIN:
            raise ValueError(
                f"more than {LONGEST_CHAIN} elementwise operations in a row: put the loop in a function for "
                "x.map(f, *others, elementwise=True), or keep a running value with tailrace.scan"
            )
        self.views = tuple(dict.fromkeys(view for array in arrays for view in array.views))
        self.shape = np.broadcast_shapes(*(array.shape for array in arrays))
        self.edges = tuple(
            tuple(sorted({edge for array in arrays if array.shape[n] == length for edge in array.edges[n]}))
            for n, length in enumerate(self.shape)
        )

    def rewrite(self, change: Callable[[View], View], done: dict[int, Expression]) -> Expression:
        if id(self) not in done:
            operands = [x.rewrite(change, done) if isinstance(x, Expression) else x for x in self.operands]
            done[id(self)] = Elementwise(self.function, operands, self.dtype, self.weak)
        return done[id(self)]

    def can_overwrite(self, operand: Any) -> bool:
        """Whether the operand is a temporary array that could take this operation's result."""
        return (
            isinstance(operand, Elementwise)
            and isinstance(self.function, np.ufunc)
            and isinstance(operand.function, np.ufunc | Chain)
            and (operand.shape, operand.dtype) == (self.shape, self.dtype)
            and prod(self.shape) > 1
        )


def in_order(x: Any, found: dict[Elementwise, None] | None = None) -> dict[Elementwise, None]:
    """The operations of an expression, each after its operands."""
    found = {} if found is None else found
    if isinstance(x, Elementwise) and x not in found:
        for operand in x.operands:
            in_order(operand, found)
        found[x] = None
    return found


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
        alone = x is root and all(isinstance(each, View) or _is_number(each) for each in x.operands)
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
